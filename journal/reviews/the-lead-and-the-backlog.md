# Review of the lead, the backlog and batched reads

A second reader tried to break three changes: [the lead's one policy](../one-policy-for-the-lead.md), the smaller forms of pending spends,
overlays and the tree, and the batched reads of old states. No wrong answer or lost spend was found. Two faults of liveness were, and are fixed.
All times below are on the simulated clock, with one seed, unless they say otherwise.

## Faults

**A full leader kept the lead while both followers rested.** Being full counted as doubtful, and a resting follower gets the lead only for a certain reason.
After two unrelated moves, a leader with a full disk refused every spend for 20.6 s, and rests grow to four minutes. One lying gateway keeps the followers resting for good.

The worry had been that leading takes memory, so that each successor would fill up in turn. But the room counts only the tree, the store and the disk, which a
follower reports too, at its worst of two seconds. The one measure that only a leader takes must last 10 s in each term. So a move for being full always leaves
a replica that refuses everything for one that had room. Being full is now certain, which removes a rule, and the lead moves within 3 s.
Keeping the leader's own measure doubtful would have needed a second flag, to save at most one move in 10 s on a shard that serves nobody.

**Disks that counted as fit could elect nobody.** A replica is fit until a sync takes 2 s, but a candidate waited 1.5 s for votes, and each vote waits for a sync.
With every job at 1.6 s the leader yielded, and the shard had no leader for the remaining minute. The older policy did the same. The wait now follows from the 2 s.
Adding the candidate's own sync time to the wait also passed, but would not help a quick candidate among slow voters.

## What held

| Tried | Result |
|---|---|
| A gateway that ignores only the leader's probes, with or without a dead one beside it | 10 moves in five minutes, ever further apart |
| Two seats that ignore only the leader, while two honest ones are 0.7 s away | 6 moves in five minutes, and 7 with the lying gateway too |
| Every replica's jobs take 0.15, 0.6 or 1.1 s | 1, 3 and 2 moves in a minute, where the older policy made 1, 4 and 4. Nothing expired |
| Every replica's disk is full | No move in a minute |
| The least room for overlays, certification that takes 3 s, and 6,000 spends a second | 45% refused, none expired, no move, and the longest wait was 4.2 s |
| A bit flipped in each page in turn, under a batch of reads on a real disk | Right leaves, or an error that names the damaged subtree. This had no test |
| A batch opened in one round and used in another | It is refused. This had no test |

These were checked by reading:

- The pending index compares the whole ID on every hit, and a state whose four bytes are taken goes to a second map. Grinding can only bring back the old cost.
- A voter cannot name another seat's checker, so a liar cannot take the credit for an honest seat's answers.
- A step now writes over its draft's records, but only once the witness is written and the two are joined in scratch memory.
- A read holds its runs until its batch ends, and a range that a split took is not dropped while an older job runs.
- A node that keeps no hash exists only in memory. Outlines never stored nodes' hashes, and no stored format changed.

Two guesses were wrong. Spends that wait in the log for want of room did not make a follower take over. And a batch cannot pass over a bucket that its proof
then needs: the errors for which it does so last as long as the snapshot.

## Tests that had changed

| Test | Verdict |
|---|---|
| Screening in time, moved to a single replica (879d17a) | Weaker, and no longer needed. It runs on three again |
| The policy's table lost the cases of one and two missed rounds | Neither change to that limit failed a test of the lead. A new test catches both |
| It also lost short memory and late neighbours | Taking either rule out still fails a test |
| The log's storm yielded only to followers that were fit | Weaker, since the log now trusts its host. It yields to any |
| A lasting shortage of memory, moved to a single replica | As strict, with the new test that such a leader yields |
| The bound on unanswered spends, from a cap of 60 MiB to 4 | The same room of 46,000 |
| The slow committee's spare memory, from 400 to 730 MiB | An easier run, but it is the room that 330M leaves leave of 2 GiB |
| Reads in parallel, and the queue of lookups in a flood | Their rules are gone, and the new tests are as strict for the new ones |

## Left as it is

- A leader that stays unready, while its log is fit and both followers rest, keeps the lead until a rest ends or a logged spend has used seven rounds.
  Making that certain could keep any leader from finishing a slow start.
- A new leader counts as unready from its election. With every job at 0.3 s, one yielded before its term had started, so the rule against a second move does not hold there.
- With a single gateway, that gateway can move the lead without limit. It can also simply serve nobody.
- A seat that asks again for a step that was dropped sits the slice out. Two liars can then stop that slice at its last attested step, which costs the rest a round.

## A second reading of this review's tests

| Test | Verdict |
|---|---|
| Screening on three replicas, the storm's yields, the slowest fit disks, and both tests of a full leader | As strict as before, or new and sound |
| The policy's row for a full leader whose followers rest | It follows the changed rule, and now also holds in a surge |
| Two missed rounds move the lead | It tried one and three. It now tries two as well |
| A leader whose memory stays short, dropped as a repeat | The test that stayed also passed with no leader at all. It now needs a successor that certifies |
| The bound on unanswered spends | As strict, but it would have passed with a room that its spends only just fill. It now checks that they overfill it |
