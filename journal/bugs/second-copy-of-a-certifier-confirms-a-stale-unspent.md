# A certifier's earlier process confirms that a spent state is unspent

**Found by** the tester of outcomes, a model, on real processes. A review of the chain had listed it as a lead.

**How it showed.** A certifier hung on its disk, and was started again elsewhere with an empty folder. Two others lied. A partition then put the first process with the liars, two honest seats and a gateway. The other side certified a spend, and a lookup after that got a confirmed *unspent*, in five runs of five.

**Cause.** Confirmations named no generation, as they were taken for facts. But "I have locked nothing later" is true only of a process, and a client counts it for a seat. Leases kept two instances of a moved seat apart, but an admission changes no instance, so both processes held one.

## The fix

A seat signs the gateway's root joined to a leaf that holds its generation. A client already requires five signatures of one root, so those are of one generation, whatever the gateway does. To the client the leaf is one more sibling in its path, so released clients verify it unchanged. Once a successor has been briefed, at most four can still sign in the earlier generation.

| Option | Verdict |
|---|---|
| The newcomer waits out the earlier lease, as after a move | Not built. Each rejoin would take 25 s in place of one, with the rounds paused if it is needed. It also rests on the clock of a machine that has hung |
| A generation in the signed message | Not built. No released client could verify it |
| Only the gateway counts by generation | Not enough, as gateways may lie |
| **The generation in the root** | Chosen. No clock, no wait, and no change for clients |

## Every other statement

| Statement | Could an earlier process's count? |
|---|---|
| The marks that come with a confirmation, which say that a state is not pending | Yes. The gateway now counts them by generation |
| `Heard`, from which a leader knows that it was not given up, and so may say *refused* | Yes, with one liar. Four now count only within a generation |
| Leases | Yes: a process that could not store its successor's entry was renewed for ever. Peers that have the entry now refuse it, and ignore its grants |
| Statuses, prepare and lock votes, grants, notes, suspensions | No. They name a generation, and the model already let replaced processes run on |
| Votes on the chain, and installations | No. An entry lists one process for each seat. The same model covers it |
| Briefings | Only from a process that the newcomer's own entry lists, which has all that any earlier quorum relies on |
| Commit votes, attestations, licences | They count, and are true whoever signs them |
| Receipts and stored slices | They count, as they would if the disk were wiped just afterwards. A newcomer inherits neither, so a wipe costs one of the five copies either way |
| The gateway's `InTouch`, a replica's poll for the newest round, a leader's `Witnessed` | They count, for as long as the process is heard. They decide whether to serve, and no *unspent*, *expired* or acceptance rests on them |

## What it costs

A nonce's path has 32 more bytes. A seat and a gateway take one more hash for each signature. A poll that meets a change of generation may get no five of either, and its lookups then join another after 250 ms.

An earlier process that runs an earlier release signs whatever root a lying gateway gives it. Only its lease stops that, so for 20 s after an upgrade the old hole can still be open.

**Tests.** `TestNoGatewayCanJoinAReplacedProcessesConfirmationToItsPeers`, `TestAReplacedProcessCompletesNoPoll` and `TestALeaderIsIrreplaceableOnlyOnAnswersOfOneGeneration`. The model's `readings` finds the stale answer without the rule, and none with it. The simulation's theme 176 plays the story, and `test/planted/second_copies.go` puts each part back.
