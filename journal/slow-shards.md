# How long to wait for a shard

**Decision.** Wait briefly for a shard that does not answer, normally for one that is building, and long, but rarely, for
one that was late. Book one that keeps coming in slowly for a later round (`internal/sequencer/pace.go`).

## The problem

A leaf's hash holds its round, so a slice that misses its round is wasted. The next one is larger and slower. A short wait
therefore starves a shard that returns with a backlog, and a long one lets a dead shard slow everyone.

## Options

Measured in simulation, with real certifiers: two shards, 60 one-second rounds. Shard 0 builds in 20 ms. Each cell is the
mean time from close to certificate, which is what the healthy shard pays, and how many rounds shard 1 got into.

| Shard 1 is | Fixed 300 ms | Fixed 2 s | First adaptive rule (b7d66b7) | Chosen |
|---|---|---|---|---|
| Dead | 310 ms | 2,010 ms | 110 ms | 110 ms |
| Stuck: it answers, and never finishes | 310 ms | 2,010 ms | 592 ms | 275 ms |
| Slow: always 1.2 s | 310 ms, 0 | 1,216 ms, 60 | 1,104 ms, 30 | 493 ms, 15 |
| Back after four rounds down, with a build time in proportion to its backlog | 310 ms, 0 | 2,010 ms, 0 | 266 ms, 59 | 266 ms, 59 |

The fixed waits were one-line changes to `patience`, and were not committed.

I expected the long fixed wait at least to rescue the backlog. It did not: waiting for the dead shard halved the rate of
rounds, so four rounds down was twice the backlog, and that was too much even for 2 s. Nothing then cut its cap.

Telling dead from slow needs a message of its own. The leader acknowledges a request before it builds. Without that, a shard
that returns is late once before anyone knows that it is back, which adds a round to every failover.

The first adaptive rule gave a long wait after every first miss, and every fourth after that. A stuck shard then held up 8
rounds of 29, and a slow one nearly all. The chosen rule rests a shard for three rounds after a long wait, and for fifteen
once a quarter of the cap has failed too.

## Booking a later round

With those rules, a live shard slower than a round still delayed the others in two rounds of four, by 0.5 s and by its build
time, so it showed in their p99. I thought that only slices independent of their round could avoid that, which would change the
leaf hash. That was wrong. A slice depends on its round's *number* and on the shard's own previous roots, and the sequencer
controls both: it can ask now for round r+2, and leave the shard out of r+1. The request lists r+1 with the shard's cut
unchanged, so neither replicas nor certifiers needed a change.

| When to book | Slow shard | Whole-system simulation |
|---|---|---|
| After any miss, up to four rounds ahead (not committed) | Holds up one round | Failed seed 35 of the quick set: a spend expired though its shard had recovered |
| The same, up to three ahead, and asking a new leader afresh (not committed) | Holds up one round | 7 of 5,000 seeds failed. Two of the first 4,000 were new, and four failed without booking too |
| **After two slices in a row came in slowly** | Holds up three of the first nine rounds, then none | 6 of 4,000 failed, against 5 without booking |

A miss usually means a fault, not slowness, and a booking then makes the recovered shard sit out rounds that its spends cannot
spare. A slice that came in proves that the shard works, and has just cleared its backlog. (The simulation's other failures at
that time had causes of their own.)

Seed 35 also showed an older flaw. Once a leader had answered, the sequencer asked only the certifiers about that slice. If the
leader then died, its successor was never asked for that round. The request is now repeated until the slice is in.

In the two-shard simulation, shard 1 building in 0.6, 1.2 or 1.9 s gets into every round, every second or every third, and no
round after the ninth takes over 130 ms.

On twelve real shards near capacity, that rule left out healthy ones, and probably booked them, since *slow* was measured against the first slice in. It is now
measured against the median ([scale-out.md](scale-out.md)).

## A stuck shard

A shard that never finished was never booked, and held up one round in sixteen by 2 s. It is now booked after its one long wait has failed, and the
later long waits are gone: none of rounds 3 to 60 takes over 130 ms.

I considered dropping the first long wait too, since a leader now [sizes its own slice](overload.md). Then a shard that needs 1.9 s whatever its load
is first in at round 5, not 2, which is half its spends' deadline. It stays, except for a leader that says that it is overloaded.

## What is left

A stuck shard still costs the others 0.5 s and 2 s once, and then, like a dead one, 100 ms a round. That 100 ms used to be hidden by the others' own slices.
