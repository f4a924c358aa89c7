# Switches, prunes and forgetful seats, on real processes

A model that wrote none of the code recorded what clients sent and got while real nodes failed, and checked the record against [the promises](../../docs/guarantees.md). It aimed at what is new since the seventh release. **No run showed a bad proof, a fork, a rebound state, a lost certified leaf, an accepted entry skipped by a shard that kept a disk, or a false *refused* or *expired* from an SDK.** One raw retry was refused that the manual says would be answered.

## Method

The recorder, the checker and their verifier are from outside the repository, and use nothing of package `proof` to judge. Each network had 13 to 25 nodes, and took 25 to 150 new states a second, in bursts and lulls. With them came rivals, retries, replays, forgeries, last rounds and lookups, over raw calls and every carrier of the Go SDK, and in some runs the TypeScript SDK. Afterwards every state was read back, and compared with a mirror's export. `archive check` had to pass.

Two networks ran at once on four cores of a crowded machine. So these runs say nothing about speed, or about faults near the peak.

The checker gained four rules:

- A wallet hears *refused* or *expired* only if its record saw the key made, the spend is forged, or its last round is near.
- A spend that its only wallet heard *refused* or *expired*, and never sent again, is not certified.
- No index of a log is accepted in two terms.
- No accepted entry is skipped: if a later one is certified by its deadline, so is it.

Three errors were planted in a record: a lost spend, a false refusal and a second header. The checker caught each.

## What was done

The last set ran on the servers of "Name the script that the rule of five peers overrules". It had every kind of run but four: S3, TLS, checkers, and seats that sign anything beside cuts.

| | All runs | The last set |
|---|---|---|
| Runs | 34 | 9 |
| Rounds | 8,716 | 884 |
| Spends sent | 730,782 | 132,612 |
| Acceptances | 327,253 | 51,910 |
| Lookups | 546,313 | 97,604 |
| Proofs checked | 1,013,366 | 170,119 |
| Of those, absences | 197,666 | 34,107 |
| *Refused* or *expired* told to a wallet | 27,418 | 6,706 |
| Kills and stops, of one node or many | 318 | 51 |
| Power losses | 106 | 21 |
| Pauses, with the brief ones for taking a copy | 319 | 77 |
| Cuts | 213 | 31 |
| Slow disks and starved nodes | 33 | 7 |
| Wipes | 59 | 19 |
| Returns to a copy | 66 | 12 |
| Seats put back on a snapshot | 56 | 20 |
| Shards destroyed and recovered | 24 | 4 |
| Switches, and finishes | 29 | 6 |
| Moves of replicas | 73 | 21 |
| `split --to` | 9 | 2 |
| Cancels | 6 | 2 |
| Prunes that ended | 800 | 176 |
| Of those, or of killed ones, that deleted something | 103 | 25 |
| Commands killed, mostly prunes | 643 | 35 |

## Verdicts

| Promise | Tried with | Verdict |
|---|---|---|
| One payload a state; one chained root a round; every proof verifies, and none is speculative | Every run | Kept |
| An accepted spend is certified or expired within ten rounds | Every run | Kept. Each one that missed its deadline had its shard down or lost |
| Without five certifiers, rounds pause and spends are refused | Random kills, pauses and cuts of three or more | Kept |
| *Unspent* is fresh, and says `pending` | Every run | Kept |
| *Refused* and *expired* are final for a wallet whose record saw its key made, and no other wallet hears them without a near last round | Both SDKs | Kept |
| A switch loses nothing | Killed commands and nodes, a full stop, a dead or cut site, a restored or wiped seat; back and forth, then `finish` | Kept. The length of its pause was not judged |
| A prune loses nothing beside kills and `recover` | Two prunes at once, half of them killed, in a folder and on MinIO. To get several bases, some runs had a program that renews them after 512 leaves | Kept |
| `split --to` and `--cancel` lose nothing | Killed commands, a cancel that came too late, a moved seat, a wiped or restored seat afterwards | Kept |
| A seat on other data loses no accepted spend beside two liars | The liars sign anything, or go back to snapshots. The leader and the two other seats with its marks are away, and the one follower with its entries is wiped or restored | Kept. The seat waits for a fifth peer |
| A dead shard's accepted spends get proofs though seats and gateways restart | Two, three or all seats lose power, together or in turn | Kept for the SDKs, within their timeouts and the known issues. See below for raw callers |
| A replica can be moved any number of times | Up to 26 moves of one name, beside two liars and a wiped seat. A gateway missed ten, and the first machine came back | Kept |

Marks that bind entries ran under all the later faults, but no replica lied about its entries, so their defence was not tried.

## Lesser things that were seen

- **A gateway once refused the retry of a spend that it held as accepted,** as *no quorum*, while the shard and the committee were down. [The API](../../docs/reference/api.md#asking-again) says that it joins the first. The refusal did not say `not_logged`, so an SDK would have said *unknown*, and the spend was certified. Another client had just sent the same payload under another signature. By reading, the gateway keeps one spend a state for others to join, so that one may have displaced the first (`putFirst` in `internal/gateway/dispatch/join.go`). This is open, and has no test yet.
- If a shard is dead and three seats restart, a gateway ends its accepted spends as *unknown* at once, though the seats are back in a second. That is meant, as another gateway may know more. The SDKs send again, and a raw caller must.
- A full stop cut `upgrade finish` short, and it said to run it again. The old program, which had begun it, then refused and asked for the new one. [The manual](../../docs/tasks/upgrade.md) does say to use that from the switch on.
- While its peers wait for `resume`, a certifier that kept running says that they are out of its reach or its roster is out of date. Neither is so. `status` names the true cause first.

## Alarms that were not bugs

Three rules of the checker were older than the product, and were changed:

| The rule | Why it was wrong | Now |
|---|---|---|
| *Unknown* never has a proof | An expiry that another try may undo is now *unknown*, with its proof of absence | Allowed if it is marked `unproven`, and the proof is from the deadline or later |
| A forgery never gets a proof | One arrived after its state was bound, and got that binding as *conflict*, which is true | Only that is allowed |
| *Unspent* says `pending` of every accepted spend | Two entries were lost with all their shard's disks, so nothing awaited a round | Allowed only then, and only if the state was not bound by the deadline |

Calls of the TypeScript SDK ended up to 5 s past their timeout in two runs. They ended in clumps, and in the run that measured it the recorder's whole process had stood still just then.

Two more rules are too wide, and were left as they are. Their alarms were read one by one:

- Two spends were accepted just before their shard lost every disk. Sent again after the recovery, they joined the lost acceptance and ended *unknown*. The rules excuse a lost shard only if the request itself overlaps the loss.
- A wallet heard *refused* after an earlier send had been accepted. That send had expired with a proof, and its last round had passed. The state was never spent.

Three runs stayed paused, each rightly. Five seats and most candidates had restarted, which is a full stop, and a seat's disk was empty. In one, two snapshots were also recognised as copies. That takes `resume` on each node that asks, sometimes twice, and the driver gave too few. Two were played again from their seeds with a driver that does as `status` says, and both resumed with nothing lost.

## Not tried

Lying gateways, lying leaders, wrong clocks, replacing a certifier's key, rotation, vouchers, data of earlier releases, and any load above a few hundred spends a second. A power loss here undoes unsynced writes, but not names or sizes.
