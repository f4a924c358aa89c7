# A second reading of the two leases

This reads [the sequencer's lease](../a-sequencer-on-a-lease.md) and [a moved certifier's](../moving-a-certifier.md), three smaller changes, and the tests that changed with them. The reader wrote none of it. The fault model is the usual one, and also two liars beside one restored seat.

The first four finds came from reading, and the fifth from an old test that had begun to fail. Over a thousand new seeds found none of them.

## Finds

### Late requests ended a restored seat's doubt

A restored seat confirmed lookups once it had been asked to prepare, lock and commit, in that order, since its start. That shows when the requests arrived, and not when they were made. Nor did they have to be of one ballot.

1. A sequencer records a round, gets four locks, and stalls.
2. A successor certifies more with seat D, two honest seats and the liars. Then D is wiped, and catches up from the liars and the other two.
3. An earlier sequencer's Prepare reaches D, and then the stalled one's requests. Every holder had acknowledged its record before step 2.
4. D now confirms an old round, with the liars and the two that missed the rest. A client accepts a stale *unspent*.

`TestRequestsFromBeforeItsStartDoNotEndASeatsDoubt` shows D's part, and failed. The whole story has not been played on a network.

| Fix | Verdict |
|---|---|
| Require one ballot | One sequencer's queued requests would still pass |
| **A nonce.** D's replies carry it. A request for a commit vote repeats the one that the sequencer had before it began that record | Chosen. It replaces the rule about order, and adds no message. A seat that is not among the first five may take one round more |

### Three missing locks called the operator in

`recover` took three seats with no lock, during a pause, for an earlier release's record in shard 0's log. It then sequenced without reading any record. But two liars and a wiped seat are three, and with three shards the record outlives shard 0. Missing locks now count only as five. Three locks of an earlier release still do. The test is of this verdict, and plays no fork.

### `--only-instance` kept the old disk's stamp

A moved certifier lost its stamp only if it started unadmitted. With the flag given before its first start, a snapshot of the old machine's disk passed for intact, which made it a hidden fault. The command now removes the stamp.

### A lease without links between seats

Rounds had needed only five seats that reach the sequencer. The certifier's lease also needed each to reach four peers, so two seats down and one cut link paused the network after 20 s.

| Option | Verdict |
|---|---|
| Three grants | The old instance gets them from two liars and the one honest seat that did not admit its successor |
| Three grants, and six admissions | One liar could then forbid a move, and a site with two seats could never be replaced |
| Take a new certificate as five grants | Votes name no instance, so the old one would live on its successor's rounds |
| A lease only once a move is known | The old instance is the one that never hears |
| Unsigned grants, through the sequencer | One replica that lies could keep an old instance signing |
| **Signed requests and grants, through every candidate** | Chosen |

The signature covers the seat, key and instance of both ends, which is what the handshake checks. So the argument is unchanged, as it never depended on the path. The sequencer is a candidate, so five seats that can certify can also keep their leases. A seat takes the detour only when it has fewer than four grants under 5 s old, so a sound network signs and sends nothing more. A start and an admission still need direct links.

Theme 59 cuts the links beside two dead seats.

### With two shards, rounds depended on both

Two shards of three had five candidates. Losing shard 1 and one replica of shard 0 then stopped shard 0, as it never had before. `TestARunningNetworkWaitsForNoDeadNode` failed, and was rewritten to bring shard 1 back. No choice of candidates outlasts either shard, so with two they are now shard 0's alone, and that test is as it was. The price is a new gain: shard 1 no longer outlasts two replicas of shard 0.

With three shards or more, a majority of shard 0 alone is not enough either. That cannot be had together with outlasting its loss.

## Limits that remain

These are from reading, and none has been played.

- **A frozen machine.** If both its clocks stand still, an old instance wakes with up to 20 s of lease. A poll carries no time that could tell it so. It counts as one of the two faults, as its entry says.
- **A candidate that lies about the holders** can name only itself, and then be silent. Stopping it does not end that stall; something must answer under its name. An endorsement would not help, as any replica can make one.
- **A recovery just as the record moves.** If two of five seats have locks that name lost holders, and three do not, they shut the replicas out and the operator does not step in, until another seat is back. `TestOpenTheOperatorSequencesIfAShardIsLostAsTheRecordMoves` shows the operator's part.
- **A quorum start** lets an archive's trace pass if three seats say that they locked it. Two may lie, and one lock does not bind. So beyond two hidden seats, the archive protects only rounds whose certificates it has.

## Read, with nothing found

| | Why it holds |
|---|---|
| The record across rosters | A higher record that names only the old set needs a read before the joint record was finished, and that read keeps it from finishing |
| Two sequencers in one ballot | A seat heeds one owner, and a holder one nonce |
| Liars and the lease | They depose a sequencer only while an honest seat is silent, when they could stop it anyway. Five honest seats are enough to call a successor |
| An earlier release's data | With no holders named, a ballot waits for shard 0's log. This was read, and not run on stored data |
| Marks checked off the loop | Every rule is applied again after the check, and a new roster has it repeated |
| Marks from the poll | The fifth lowest extent covers every accepted spend, and a seat in doubt names no bound |
| Hints of x | A hint passes the curve's equation and has its sign set as a computed root does. One wrong hint has its whole group computed |
| Cosigning from the tail | It has only marked entries, and trimming it makes a new list |

## Changed tests

| Test | Verdict |
|---|---|
| The warm start, above | Eased, and restored |
| The simulation's last wait, which let one poll be unready | Eased, and since reverted |
| The fault harness ignored `resume`'s exit code | Eased, and restored: a node that is not waiting is no error |
| *kill-all-return-a-quorum* returns the first replicas on wide networks | Narrower, as the promise now is |
| A gateway's health, by whom it hears | As strict. It calls itself healthy in fewer cases, and says *unspent* in the same ones |
| Six lying peers became two, and five locks beside a restored seat count as certified later | As the fault model and the design require |
| The old example's test that a wallet syncs its folder | Deleted with the example. No test of the library watches that sync |
| Admission's wait of 195 ms, and the load's second thread for refusals | They follow changes of the product. Their figures were not checked |

This reading changed three itself. The certifier's rig passes over relayed requests for grants, as it does over calls to candidates. Its sequencer repeats the nonce. And a layout of two shards has one more risk listed.
