# How long to wait for a shard

**Decision.** Wait briefly for a shard that does not answer, normally for one that is building, and long, but rarely, for
one that was late (`internal/sequencer/pace.go`).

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

## What is left

A live shard that is slower than a round still delays the others in two rounds of four, by 0.5 s and by its build time, so it
shows in their p99. The alternative is to let its spends expire. Only slices that do not depend on their round would avoid
both, and that would change the leaf hash.
