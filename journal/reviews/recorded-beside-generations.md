# Recorded load, beside generations and reserves

A tester who wrote none of the code recorded what clients sent and got back while nodes failed, and checked the record against each promise. No run showed a lost spend or a wrong answer.

The recorder and its checker are not the product's. They verify certificates, state proofs and consistency proofs with code of their own, written from the formats. Load goes over raw streams and calls that never retry, and over the Go SDK on every carrier, with rivals, repeats, polls, last rounds and forgeries. At the end every state and round is read back, and compared with the answers, with each round's count of leaves, and with a mirror's export of the archive.

Each network and its load shared four cores, often with other tests, on a machine whose load average was 30 to 520. So this says nothing of speed.

## The promises

| From | Promise | The check |
|---|---|---|
| The five | An accepted spend survives, and within ten rounds is certified or expired | It is bound by its deadline unless its shard was down, and no rival is bound before then |
| | A state binds to one payload | Every answer agrees with the final tree. Every leaf was signed and sent, and is no later than its last round |
| | One root a round, chained, with consistency proofs | One header for each round at all gateways; the chain; proofs between random pairs |
| | Every proof verifies, and none is speculative | Each is verified, and compared with the final tree |
| | Three certifiers down pause the rounds, and spends are refused | No round and no acceptance in such a span |
| Further guarantees | *Unspent* is current, and says `pending` | It is from the newest round that any client held, and is pending after any acceptance |
| | The archive has all that was certified | The export equals the read-back |
| This release | The seats choose one entry at each height | Every node's `chain.json` is read four times a second. All end at one height |
| | A wiped or restored seat signs nothing until five have briefed it, and then returns unasked | Two dead seats and a wiped one, or three wiped, count as three down. Every node is ready at the end |
| | A change is made once, also if it is killed and run again | It ends with 0. Only the committee that was asked for signs after a handover |
| | Five checking seats lose nothing when they fail | The five promises, at over 3,000 spends a second on one shard, with the seats chosen by their counts of checked spends |
| | A dead shard's accepted spend gets a proof, whatever restarts | Its client asks again until it has one. That must come within three rounds and 2 s of the deadline |
| | A wallet whose record vouches for its key is told *refused* or *expired* only of a spend that is not certified | Such wallets have keys of their own, and three clients to a record. Only a later send may get the spend bound |
| | A surge is refused or served in turn | The rules above, with phones that wait for turns |

## Runs

A seat *loses its data* in one of four ways: an empty folder, an old copy of `data/`, the same with its old `chain.json`, or `restore` from a backup.

| Commit | Shards, and spends a second | Faults | States | Result |
|---|---|---|---|---|
| a55e643a | 1; 4,400 | Three seats killed; the leader killed | 150,861 | Clean |
| 7451d136 | 1; 4,300 | Eleven losses of a seat's data, also beside one and two dead seats; checking seats cut off, wiped, restored and on slow disks | 628,568 | Clean |
| 7451d136 | 3; 300 | A shard dies for 19 s, and all seats, all gateways or both restart | 20,991 | Clean |
| 7451d136 | 2; 110 | `move`, `operator rotate`, `grow`, `gateway add`, `certifier replace` and `split`, while seats lose their data | 4,062 | Clean |
| 7451d136 | 1; surges | Two surges, one at a starved gateway; all gateways dead for 18 s | 141,275 | Clean |
| 13021416 | 3; 2,200 | A shard dies as all seats lose power and the gateways die; the same beside two dead seats; every node loses power | 185,668 | Two rules broken: see below |
| 13021416 | 1; surges | Surges at a starved gateway and a starved leader, with phones that take turns | 157,446 | Clean |
| 13021416 | 1; 4,300 | Checking seats killed, cut off and wiped; two seats that sign anything, beside wipes, dead leaders and a sequencer with two roots; two dead seats and a wiped one | 215,072 | Clean |
| 13021416 | 2; 130 | Four changes, two of them killed, each beside a dead seat while others lose their data; crashes during a rejoin; three wiped at once, and `resume`; replicas and a gateway wiped and restored | 6,963 | Clean |
| 13021416 | 1; 4,300 | The only shard loses its majority as the gateways die; every node loses power | 140,338 | Clean |
| 13021416 | 3; 190 | 24 random faults on every kind of node, which break quorums | 13,587 | Clean |

In all: 1.66 million states, 1.57 million acceptances, 1.76 million proofs and 47 rejoins of seats. Wallets whose records vouch were told *refused* 7,898 times: 2,751 as `overloaded`, 231 as `unreachable`, 538 as `no_quorum`, and the rest as `too_late`. None of those was certified without a later send.

## What was seen

- **A repeat near its deadline loses its proof.** After a shard died with all seats and gateways, 90 accepted spends had no proof until the shard was back. Their first requests had waited nine seconds to be accepted, and so timed out. The repeats began about six rounds before the deadline, and the SDK called their expiry *unknown*. That is the known issue `repeat-unproven`. Repeats after the deadline were refused, and the recorder did not yet try a lookup. All other accepted spends of dead shards had their proofs in time.
- **SDK requests outlasted their timeout** in the same run: 1,240 took over 16 s against 15, and the longest about 19 s. Nearly all ended in a few bursts just after the shard returned, on every carrier, while raw streams also reported silence. So the recorder was probably starved. This is not traced.
- **Rounds stood for 5 to 6 s with every quorum up,** three times in two runs, while other tests shared the cores and the disk. In the one whose logs were read, the leader fell silent and two sequencers in turn heard under five seats. Nothing was lost.
- **A dead seat, a vacant one and a restored one pause the rounds,** as documented. They resumed when the dead one returned. Meanwhile `status` said that 0 of 7 seats worked, and that the four intact ones were out of each other's reach or had an old roster, which misleads.

## Changes to the checker

One rule was wrong for the documented design. It took any *unknown* that came with a proof for a false label. But an expiry that the wallet's record cannot vouch for is *unknown*, marked unproven, and keeps its proof. The rule now allows just that, from an SDK, with a proof of absence. The recorder also had to learn the refusal `unreachable`, and handovers. Every other change adds a rule.

## Not reached

- The peak, large trees, memory caps, and more than three shards.
- The TypeScript SDK, TLS, S3, lying gateways, and a waiting room's second address.
- A surge that makes phones wait long, as the recorder shares the nodes' cores.
- Snapshots that look intact, a thief of the operator's key, `recover` and `upgrade`.
- A true power cut. The fault control undoes unsynced writes, but not names or sizes.
- Liars that choose their moment. The forks that generations prevent need exact timing, which only the simulation and the model give.

## Later runs

Up to 56eea306 there were 24 judged runs in all, with 2.68 million acceptances and about 120 rejoins. None showed a lost spend, a fork or a bad proof.

In a surge, 2 of 7,450 spends that were refused as overloaded were later certified, each through another client on the same record, whose call had begun 18 or 360 ms earlier. Its entry was probably not yet written, and so not yet sent. That is not proved. Two of the checker's rules were changed: a forgery may get a true *conflict*, and a wallet with one gateway is excused while that is cut off.
