# The wait across sites, and through the loss of one

**The problem.** The aims are a p99 of 1.35 s with sites 30 ms apart, and 3 s through the loss of one. One run on 56 machines, with 12 shards and 150,000 spends a second, gave 1.68 s, and 1.39 s in its quietest 20 s. It gave 3.7 s as a site was cut off, and about 2.1 s for as long as that lasted. The changes below have not been run on such a layout. Unless they say otherwise, figures are from the simulated load, one run each.

## Where the time goes

The unluckiest spend just misses a round's last step, and so waits a round and the whole path. At 15 ms a hop, the floor for the p99 was 990 + 240 ms.

| Part | Hops | On the 56 machines, ms |
|---|---|---|
| To the leader | 1 | Not measured |
| Replicate and mark | 4 | 70 |
| Build, check and attest a step | 2 | 70 |
| Offer, and wait for the slowest shard | 1 | About 40, by estimate |
| Prepare, lock and commit | 6 | 101 |
| Announce, and send the proof | 2 | Not measured |

Only the step was far from its floor. So a busy shard's last step now takes entries whose marks are about to come, and seats check them meanwhile. What follows the mark is then only the cosignature: two hops, where there were three and all that work.

| p99 with 12 shards | Before | After |
|---|---|---|
| Seats as quick as the model has them | 1.278 s | 1.266 s |
| Attestations 35 ms later, as on the machines | 1.337 s | 1.285 s |

**Why it is safe.** An attestation is a fact and not a vote. A cut counts only with the leader's and a follower's signatures, and the leader gives or asks for neither until the mark. An unmarked entry may be replaced, so a seat uses it only for slices of the term that sent it. The simulation's theme 66 loses leaders at just that moment.

**What it costs.** A mark that is late loses the round that step. A quiet shard has no earlier step to fall back on, so it takes only marked entries.

| Not built | Why |
|---|---|
| Seats send attestations straight to the sequencer | It saves the same hop, and hides no work |
| Seats send commit votes to the leaders | 15 ms, but a certificate must wait for a handover's record, and for its parent to be on five disks |
| A follower cosigns before the mark | 15 ms, but a lying leader could then have a cut certified that the log loses |
| One copy of a step for each site | It adds a hop and a forwarder to wait for. Leaders sent 87 MB/s, and links pass over 450 |

## Machines that are often paused

The lasting 2.1 s was mostly not the two missing seats. The lease had passed to a machine whose host kept taking its cores, and the votes took 130 to 220 ms in place of 101. A leader on another such machine kept losing its last steps. Both rules of health ignore single slow answers, so neither moved for minutes.

A sequencer now also yields if its *average* round trip to the seats is 10 ms and a quarter above another candidate's. A replica's cost as leader counts its jitter eight times. With one leader of four frozen half of the time, in spells of 20 to 60 ms, the p99 of eight cases was 1.36 to 1.69 s without that, and 1.27 to 1.37 s with it. A sequencer in spells of 30 ms gave 1.47 s, and 1.42 s with its rule alone.

Two of the eight gateways were on such machines too, and their mean waits were up to 100 ms longer. Nothing here helps their clients, or a shard whose only follower is slow.

## A site that turns a little slow

The tests slowed a site by 600 ms, which looks like silence. A sweep over delays and moments found that less is worse. Each cell is the longest wait in seconds, over three moments, when the sequencer's site fails. Each row adds to those above.

| | 250 ms slow | 400 ms slow |
|---|---|---|
| Before | 3.44 | 4.39 |
| A leader's own slow links are no outage, so they do not excuse it | 2.57 | 4.06 |
| Leaders forget the distance to a replaced sequencer, and skip no round for it | 2.57 | 3.01 |
| A sequencer that is 200 ms slower yields at once | 2.35 | 2.74 |
| The lease lasts 0.4 s, not 0.7 | 2.21 | 3.55 |
| A new leader gets an extra round, in its first form | 2.21 | 3.33 |
| All else below, and the overlapping steps | 2.37 | 2.33 |

The shorter lease is for silence: 2.31 s became 1.99 at the worst moment, and 2.12 in the end. It made 400 ms worse, as the new sequencer's two quick rounds then passed before the shard had a leader.

- **The extra round.** A shard that missed a close by 2 ms waited a second. To wait for it would cost all the others. An extra round costs one of a spend's ten, once in ten. Closed at the new leader's first pulse, it starved a shard whose steps take 1.2 s, so it now follows the first offer.
- **Late messages spoiled elections.** A heartbeat won the followers back. With that mended, late entries made one log longer than the candidate's. For 200 ms after losing a leader to silence, a follower now takes neither.
- **Followers looked as bad as their slow leader,** as they counted its site's gateways as out of reach. Those now only offset gateways that the leader has lost.
- **The first round without a site waited 100 ms for its votes.** For a seat that has not answered the Prepare, the wait now counts from that.

In the end the longest waits were 1.73 s for a crash, 2.13 s for freezing, 2.20 s for a cut, and 2.53 s at 600 ms. **There is little margin at 340 ms,** just short of silence, where one moment of those tried gave 2.97 s. At 1 s one gave 2.93 s, since the slow site's gateways keep their clients.

## What real processes showed

Two networks shared three cores of a crowded machine, at 300 spends a second. Their first faults came four seconds after they had started, and **missed**, with a p99.9 of 3.9 and 3.8 s. The next two gave 1.5 and 1.6 s. The logs showed two mistakes that the simulation had not:

- Candidates that were usually slow left three turns to the others. There, each lagged behind some one, so a takeover began 0.36 s late. They now do so only if the sequencer is yielding for that reason.
- Jitter of 15 ms on every replica seems to have moved two leads by chance. A follower's now counts twice.

With both mended, the same seed gave 1.49 s for freezing, 1.52 s for a crash and 2.32 s for silence. **The slow site still missed, with 3.39 s.** The first election failed, probably because both followers claimed the term, and the deposed leader's late heartbeats then held them for a second. A follower that has claimed a term now ignores that leader for a second more. A third run then gave 1.48, 1.64 and 2.97 s, and **3.59 s for the slow site,** which [a later entry](trimming-the-calm-wait.md#two-followers-that-stand-together) takes up. Both of the worse figures are again for faults in the first seconds of a network.

## A leader that returns on an old disk

*leader-on-old-disk* missed its p99 of 1.5 s on one seed of 30 before these changes, and on about four in one sweep with them. A later sweep of seeds 1 to 30 missed only seed 15, with 1.56 s. The next worst was 1.41 s, and the median 1.06 s.

There the leader, which also sequences, dies 127 ms before a close. Its successor leads 50 ms later, and needs 430 ms to build the round's 178,000 spends again. The old leader restarts meanwhile, and loads its tree on the same cores while those are proved. We suspected the extra round, which follows to no purpose, but without it the figure is 1.55 s.
