# A sequencer on a lease

**The problem.** The leader of shard 0 was the sequencer, and kept its records in that shard's log. So shard 0 without a majority stopped every shard, a change of its leader paused them all, and each round waited for a Raft commit and a mark (four hops and two syncs) between Prepare and Lock.

The log gave the sequencer four things. Each needed a replacement with the same outcome.

| The log gave | Now |
|---|---|
| One sequencer at a time | A lease from each seat. Safety does not rest on it |
| The newest prepare certificate, when two liars and a restored seat deny it | A record on most *holders*, written beside the Lock phase |
| Proof to a restored seat that a sequencer still led | The request for a commit vote, which follows the record |
| A history with no holes | Each record and each `Commit` carries the last three certificates, and seats now sync those before they lock, with or without an archive |

## Why it is safe

The quorums, and the rules for holders that forget and for a recovery, [have since changed](the-records-quorums.md).

With at most two faulty seats, the argument of package `ballot` needs nothing of the sequencer, so duels cost only time. The rest is about a third seat D, which has lost its data and knows it, beside two liars. Replicas only crash, but any may be back on an old disk without knowing.

**The record is one Paxos register.** For each ballot the sequencer has most holders promise it, and builds on nothing lower than the highest record that they return. It asks for no commit vote until most holders have synced that round's record under that promise. Two majorities meet, so a round with even one commit vote is known to every later ballot, and a deposed sequencer gets no commit vote for anything new. A round that five have locked but most holders lack can now be abandoned, if D forgets it. No client can tell: only a ballot's owner can ask for commit votes, and it has not.

**Holders that forget.** A majority that includes a wiped holder may miss the record. So each reply of a seat says whether it is *unsure* of its lock. Five seats that are sure include an honest one of any five that locked or promised, so the record adds nothing to them. A sequencer that needs an unsure seat among its five statuses must hear *every* holder, and one that needs it among its five locks must have the record on every holder. One surviving copy is then enough. That is the rule of `fence/doubt.go` for a log, at the same price. A holder needs no stamp, and counts from the moment that it starts on an empty disk.

A candidate that has opened a ballot holds D's promise before any holder has heard of it. So, for as long as it stands, it stores no record of a lower ballot.

**A restored seat confirms lookups** once it has locked a header, and the request for its commit vote repeats a nonce that it sent before the record was begun. (The order of the requests alone [was not enough](reviews/leases.md).) Between the nonce and that request, either five sure seats locked in that ballot or every holder stored its record. So no higher ballot had certified anything when D started.

**Changes of roster.** Each record names its holders, and a lock does too, under the sequencer's signature. A successor must hear most of each set that the highest one that it finds names. To move to the roster's candidates, a sequencer names both sets, and drops the old only when most of both have that record. So the first finished record above any other shares a set with it, and a reader of the lower is led to it. This is Raft's joint consensus. The move waits until the new set has as many members to spare as the old, so the replicas of a split that nobody has started yet cost nothing.

**Earlier releases** named no holders. A sequencer that finds none named waits for the leader of shard 0, which reads its log as the sequencer used to. That also happens before a network's first round.

**Recovery.** If the lost shards have most candidates, the operator sequences, [with the holders that are left](a-recovery-keeps-the-record.md). Seats that have suspended those shards heed no replica, so none can certify a round whose leaves the operator found to be lost.

## Who takes over

| Option | Verdict |
|---|---|
| Certifiers take turns | Two may lie, so a lying sequencer would become an ordinary case |
| Candidates watch the sequencer, and ask the seats for pre-votes | A round trip more, and a candidate that hears nothing asks for ever |
| **Seats with no sequencer tell the candidates** | Chosen. Only the sequencer has a heartbeat, of 70 messages a second. Five calls are the pre-vote, so two liars can neither cause it nor prevent it |
| Read the holders beside the `Open` | Saves a round trip at a takeover, but a candidate that lost at the seats would still have shut the winner out of the holders |
| A sequencer that fails stops | With three seats down there would be none, and no log of why. So it *yields*: it frees the seats, and works on until one is taken |

A seat sees only silence. Slowness and cut links are judged by the sequencer, against the delays that holders report with each record.

## Figures

In simulated time. Hops and bytes are exact.

| | Before | Now |
|---|---|---|
| Header to certificate | 10 hops, 4 syncs | 6 hops, 2 syncs, also beside two dead seats |
| Sent to a seat for its lock and commit vote | 74,715 bytes | 10,361: the second request has only headers, and neither repeats a certificate that the seat has |
| A pulse, with 8 and 256 shards (processor time, one run each) | 1.0 and 39 µs | 0.8 and 1.2 µs |
| A successor sequences, after a crash | | Under 0.3 s |
| The same, after its site goes silent, with sites 30 ms apart | | 0.74 s, and [less since](the-wait-across-sites.md) |

Two more hops could go if seats sent their prepare and lock votes to each other. Then anyone could have a locked round committed, and seats would have to judge the holders themselves. That is 30 ms across sites for a second safety argument, and was not built.

## Wrong guesses

- **Five seats must sync a certificate before the next is announced, archive or not.** That makes overlapping rounds wait a round trip each: with votes 1.4 s late, 5 rounds of 9 were certified. It is kept only with an archive, as before. Without one, a candidate may stand while it lacks up to three rounds, since it may have to certify them again.
- **A renewal always counts.** When the sequencer's site turned 600 ms slow, its lease lapsed, a late renewal revived it, and three candidates lost in turn: p99.9 was 4.4 s. A lease that has lapsed now stays vacant for 2 s, which gives 2.5 to 2.6 s.
- **The record can move with the rounds.** It took three, so `grow` had ended while two losses could still stop the network. It now moves as soon as the newcomers answer.
- **A seat that restarts should keep its last sequencer's lease.** It only made a rightful successor step down.
- **Two scripted forks proved their rules.** Planted bugs showed that they did not: a replica that restarted in the test was handed the hidden round.
- **A record that fits a full disk is a gain.** Rounds then went on while the only replica could store none, and its clients waited past their deadlines. A holder with no room for rounds now takes no record.
- **Any sequencer that is slow should yield.** With five networks on four cores, each was slow in turn, and the lease moved every three seconds. A successor now has 10 s first, and a replica gives the lease up for this once in 30 s. [Cut links have a rest of their own](reviews/the-lease-and-sites-on-real-processes.md#what-was-found).
- **The roster shows whether a recovery has lost most candidates.** A split in mid-recovery changed them, the seats heeded a replica again, and it certified a locked round whose leaves were lost (seed 13000000002). Seats now go by their lock's holders and the certified cut too.
- Six tests of other things had leant on the records, which kept shard 0's log growing while it was idle.
