# A second reading of the quorum start, the lease fixes and the signature tables

This reads [the quorum start](../starting-on-a-quorum.md), the fixes from [the reading of the leases](leases.md), the tables for keys that sign often, and some smaller changes. The reader wrote none of it. The fault model is the usual one, and also two liars beside one restored seat.

## One find: five missing locks could still hide a round

`recover` sequenced without reading any record once five seats showed no lock. But a handover drops every lock.

1. In a new epoch, two liars, seat D and two honest seats certify a round. The other two seats miss it.
2. Shard 0 is lost, of three or more. D is wiped, and the two honest seats with the lock fall silent.
3. D is needed to make five, so the replicas wait for every holder, and rounds pause.
4. The liars, D and the two that missed the round show no lock. The operator sequences, though the record survives in the other shards.

The five must now be intact, so they include an honest seat that locked. The new case in `TestTwoLiarsAndAWipedSeatCannotMakeTheOperatorSequence` failed before. It tests the verdict, and plays no fork. The price is that such a recovery waits for a fifth intact seat.

**What remains**, from reading: three locks that name lost holders still call the operator in. They could be two liars' and that of one honest seat which has locked nothing since the record moved, or since the upgrade. A fork then also needs a restored seat, and the silence of every node that has the round or its lock. The cure is for the operator to read the surviving holders, which was [built later](../a-recovery-keeps-the-record.md).

## Read, with nothing found

| | Why it holds |
|---|---|
| The default start | A seat's own approval, or five seats' for a replica, guards every new path. A seat now counts its own lock, but by default only replicas ask about locks |
| Who turns a quorum start on | The file counts only under the seat's key, for this network, and any error means *all*. `init` signs only with keys that it made |
| A quorum start beside a restored seat | That seat is not among the five, so three of the other four honest seats are, and one has the lock |
| Relayed grants | Both instances are signed, and a grant needs the asker's nonce. A node never uses a roster that lists its successor, so an old instance cannot sign as the new |
| The restored seat's nonce | It is copied before the record gets its serial, and only acknowledgements from that serial on count. Admission draws a new one |
| Two shards' candidates | They are shard 0's, as `MostCandidatesIn` assumes |
| The operator's handover | It is written before the announcement is scheduled, and a failed write ends the loop first |
| A restarted leader | Only admission changes, and that still needs a witnessed log. Readiness is as before |
| Seats that ask new replicas | Their rounds are judged as any announcement is |
| Bad sectors over a small file | The node goes on in more cases, with bytes that fail every checksum |
| A base's parts | An existing part must equal the writer's, and no end is written after a failed scan |
| The wait of 1.2 s for a shard that stands still | It changes only when an unproven answer is given |
| [First sends](../first-sends.md) | The inquiry that they skip could always fail, so *refused* never rested on it. But the mark goes by the client's memory, and not its stored record. So a restarted wallet's retry carries it, and a busy gateway turns that away |
| Signature tables | Each signature has its own cofactored equation. S must be canonical, R on the curve, and the key not of small order. The hash takes the bytes as sent, and unused lanes are masked. The comparison with the library passes on a processor with IFMA |

One sentence of the quorum start's entry is too strong. Approvals are counted among the roster's seats, so a roster with made-up seats can free a seat that has approved, and not only replicas.

## Changed tests

| Test | Verdict |
|---|---|
| The warm start | Eased, and then restored to the byte |
| The certifier's rig passes over relayed requests | As strict: they answer nothing that it asks |
| The simulation's *left-waiting* | Looser in one case: the spend made its deadline, every honest seat has since stopped, and its shard is advancing. The release already promised that wait, so the old check was wrong. The new one still fails seed 13000000040, where the gateway waits 0.75 s after an advance. That spend's state belongs to a split's new shard, which the exception seems to miss |
| Small damage, a base from damaged leaves, the last wait, `resume`'s exit code | Stricter |
| Four tests of lost signed spends, now without small parts | As strict: they damage spends, and no base |

Only skimmed: the commands' text, the simulation's wiring for theme 56, and the new fault scenarios. Not read: that theme's faults, the planted bugs, and the assembly under the tables.
