# Locks from peers, ballots that cannot be outbid, and wrong clocks

A review of c481835 stopped the network in four ways with no forged signature. `TestExplore` offers every certificate to
`Adopt` and found nothing, because it looks for forks and these are stalls.

## A lock from a peer

A Prepare carries its base without ancestors, before the base is marked. A liar kept back its start-up answer and later gave
that base as its lock. Six certifiers took it. When shard 0 crashed, the round under it existed nowhere, and every ballot ended
in `no_base`. The votes cover the header alone, so "every part is verified" was true and not enough.

| Option | Verdict |
|---|---|
| Ignore answers once caught up | Not tried. The liar can still be one of the first four at a later start |
| The sequencer signs each Commit, with the count of ancestors | Taken. One more signature a round, and one more check by each certifier |
| Adopt only a lock that reaches the newest certified round | Taken as well, later. Alone it admits an unmarked lock that reaches the certifier's newest round and not the next sequencer's |

I first thought the endorsement was enough, if only present keys counted. But a roster can be seconds out of date, and then a
moved replica's key endorses anything. That was found by reading, while the simulation's new liar was being written.

A Commit with no endorsement is refused, not merely left unshared. Otherwise a lying sequencer could make a lock that looks
like an old one, and have the next start release it.

## Freeing a network that is already stuck

I looked for a way with no new assumption, and there is none. The disk of a certifier that adopted a stripped lock is the same
as that of one that signed a stripped Commit for a lying sequencer, which may have shown the certificate to someone. Going on
from the lock needs the lost header, of which only the hash is left. So the lock is released, as narrowly as I could: only with
no endorsement, only if it does not reach the newest round that four peers know, and with a floor at that round's certificate.
Past that round, shard 0's marked log is the only guard.

Checked on real processes: the released binary was stalled by both of the review's scripts, at rounds 6 and 9, and stayed so
through a full restart. The new binary on the same folders certified a spend in rounds 12 and 17.
`internal/sequencer/testdata/stranded-v2.zip` was written by c481835's code, in the simulated network of that package's tests.

The third release did that at every start, unasked. So a network that was never stuck also took on the assumption, if a lying
sequencer had left it such a lock. Now `keelstone resume --release-lock` leaves a file that one start uses up, and without it the
certifier only warns. A flag of `node` would have been less code, but it stays in a unit file. Editing the ballot file offline
cannot work: the floor needs the newest round that four peers know. The rule in `Voter.Release` is unchanged. The test on the
stored files now first requires 20 s with no round.

## Attempts

| Option | Verdict |
|---|---|
| A limit on each step | Not built. A liar walks three certifiers up step by step, and the other four then refuse the ballot that outbids them |
| A fixed limit, and the leader resigns at it | Not built. It needs one more way to change leader |
| The terms' ceiling, which is the clock | Taken. Honest attempts stay far below its least value, so they never depend on a clock |

A peer's promise now counts only once its claim is confirmed, and that would have lost the peer's lock too, since `Adopt` wanted
the promise first. Five votes prove a ballot better than an Open does, so the lock now brings its own promise. A certifier that
lost its disk can still miss a promise in a term that has no lock and that under three peers show. It counts as a fault anyway.

With the terms' fix alone, 63 of 800 seeds of the replaying liar failed, all `outbid` for ever. With this, none of 500.

## Clocks

With five certifiers up and one 30 s slow, rounds stopped. The obvious fix is to let a certifier accept a date that three
signed clock readings support. I did not build it, because of what the slow certifier can see:

| It sees three clocks an hour ahead of its own | The truth |
|---|---|
| Case 1 | Its clock and another are slow, and two certifiers are down |
| Case 2 | Its clock is right; two lie, and one is fast |

A vote in case 1 is a vote in case 2, which dates rounds an hour ahead for good and makes an old *unspent* look fresh. The manual
allows two liars and two wrong clocks together. But case 1 needs only a round, not a true date. So the certifier's rule is
unchanged, and the sequencer lets the date lag. The price is that clients refuse *unspent* while it lags by over 30 s.

The fifth-fastest clock is not enough by itself: two liars can show right clocks and not vote. So after a header fails for its
date, the slowest clock rules for 20 s. I dropped the idea of ending such an attempt early, since a liar could then cut short
every slow round by complaining of the date.
