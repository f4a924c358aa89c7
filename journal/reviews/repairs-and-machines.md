# Repairs, machines and the operator's commands: a second reading

A model read [unattended repair](../unattended-repair.md), [the desired state](../a-desired-state.md) and [joining](../joining.md). It found no way to lose a spend, fork a log or pass off a roster. It found four ways to stop a repair for good, two to delete data, and two to bring back a revoked token. Each was shown by a test, and is fixed.

## Repairs that never ended

The rules were written for seats that see the same, and the simulation's thief told every seat the same lie. Its checks also come after the storm, so they miss a stall that lasts as long as its cause.

| What stopped it | The fix |
|---|---|
| A spare offered a key that the roster already had. The offer verified, the step did not, and every planner chose that machine again. So one stolen spare stopped all repairs | `CheckOffer` refuses a key that is known. A seat checks an offer again under each roster, as two spares can offer one key |
| Four seats heard a learner, and three did not, as behind one wrong firewall. Four would close its place and three would drop it, and each takes five | Time in which a seat asks in vain for a learner's step counts against that learner, as lagging does |
| A seat backs four requests at most. Steps that only four seats agree to never pass, and kept those places. A stolen spare needs only to offer four seats four keys. A machine with four shards that three seats still hear does the same to every later shard | Each seat *urges* its own steps in turn, and any seat that agrees backs each seat's urged step too. A liar thus takes one place, its own |
| A growth tried the same broken machine for ever, as the rule for passing one over looked only at places with a holder | The planner says which place it asks about |

For the third, a larger limit would only have asked for more keys. An order that changes with the clock needs seats to agree on the time, and a thief could search for keys that come first.

Theme 132 now divides the seats, and three planted bugs undo the first three fixes.

## What held

Most were checked by reading, beside 75 fresh seeds of themes 127 to 129.

- **The closing.** A note of a mark that was being verified when the closing came is verified again. A step names its roster's hash, so no promotion outlasts a reopening.
- **Rosters with no signature.** `Open` refuses one. Nodes, machines and commands take one only by an entry's hash, and a signed one may not say that it was derived.
- **A learner's disk.** It counts for a seat only after a sync, and with no damaged entry. One that goes back afterwards is a restored replica, and the seats' marks cover that.
- **`recover`.** In four runs that are not kept, a shard was lost while it had a learner. It was recovered without that, and then repaired again.
- **`mayHaveRun` and `carryKey`.** The first is false only before entry 1 or for a vacant seat, whose holder has promised nothing that counts. The second copies a key only to a later instance.

## Deleting data

- A folder of another network, put on a machine by mistake, was set aside and deleted after four days. If this network had no such shard, "every replica has caught up" was true of none. The service now deletes only its own network's.
- A thief's roster could list a promoted key as a dropped learner's. A service that had missed the promotion then deleted that replica at once. The folder's own last roster must now agree.

## Tokens

The design said that a backup has no tokens. That was so only of a gateway's. The test restored a backup whose tokens were the newest, so it could not tell.

- A restored folder that rotated signed its old file under the new key, which replaces any edition. Now `restore` drops the file, and a folder that has never signed or taken an edition replaces none of a former key.
- A restored folder that reached only a machine which had missed a revocation took that edition, and its own later ones overtook the revocation. It now takes one only if every gateway's machine answers.

**What stays.** An old *copy* of the folder, with an edition of its own, is to a rotation just what the true folder is after a theft. We considered signing only the tokens that both editions have. But a thief who revoked them all would then outlast the rotation. So it signs its own, and says that it has replaced another's. Such a copy can also overtake an edition that only silent machines have. Editions that named their ancestors would close that. [Counts of revocations](../revocations-add-up.md) later did.

The operator's transport read the folder's roster while a command stored the next. It now reads an atomic copy.

## The commands

No flag of the seventh release is gone. That release's program was killed at four steps of `move`, `grow`, `split` and `gateway add`, and this one finished each change once, with the documented keys and exit code.

The changed tests ask what they did, of `move --at-once`. Two ask less, by design: `grow` goes from three to seven at once, and an earlier release's change that no node took is called off, not finished. A plain `move` on many machines now writes `learner-S-I`, so a script that assumes the replica's name must read `folder`.

## Not reached

- An offer does not prove that its machine has the key. A stolen spare that learns a waiting certifier's public key can have it listed first, and that certifier then needs another.
- Repairs beside an upgrade, and the learner's loader and splits.
