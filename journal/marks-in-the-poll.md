# The gateway's poll carries the marks

**Problem.** An *unspent* waited for two questions to the seats: the gateway's [poll](confirmed-lookups.md) for the round, and then the replica's [survey](pending-from-the-marks.md)
for the marks. Every replica that served lookups sent up to 50 surveys a second. On four shards and three gateways, at 2,000 spends a second, surveys were 22% of all messages.

**Design.** The poll names its lookups' shards, and each seat answers with its highest mark and last deadline for those. A replica answers at once, and says how far it had read the log.
The gateway passes on "not pending" once five seats name nothing beyond that. The argument is the survey's: the poll left after the lookup came, and any five seats include an honest one that noted the mark.

This was rejected before, because under load the marks are nearly always ahead of a follower, and each *unspent* would be proved twice. [Nine entries a round](timed-batches.md) change that for all but
the busiest shards. There a second proof takes a few microseconds and one round trip, where the survey took up to 20 ms and a round trip.

| The replica had read | The gateway |
|---|---|
| Enough for five seats | Answers |
| Too little, whatever the seats that have yet to answer say | Asks again, with the least index that could do. The replica waits for that entry, or for a new round, which may have decided it |
| Too little for one or two seats, while others have not answered | Waits for those, and after 50 ms asks again with no higher index |
| Anything, while three seats doubt their own marks | Polls again, and refuses after 4 s |

The third row matters because liars answer first. Taking the fifth lowest of the first five answers would let them park every lookup at an index that never comes. A lookup keeps all its polls,
and takes each seat's lowest answer, or two quick liars could outrun two slow honest seats for ever.

A replica that gets rounds and no log answers only once a round. The gateway avoids it for 10 s after the first such answer.

**Gathering.** A busy dispatcher takes its lookups 2 ms before each poll, so that all of a gateway's dispatchers are in it, and each shard gets one message. A *spent* then waits up to 20 ms too, where
it waited 6. An idle gateway still waits 2 ms.

**Measured** on those four shards, on four crowded cores, in two alternating runs each:

| | Surveys | Marks in the poll |
|---|---|---|
| Messages a spend | 5.6 | 4.4 |
| µs a spend | 1,004, 963 | 988, 806 |
| Lookups' median, ms | 15, 15 | 14, 12 |
| Their p99 | 51, 42 | 48, 34 |

About 3% of lookups were asked twice there, and 7% on one shard at 12,000 spends a second with 16 entries a second. With 78 entries it was 29%, so expect that much at the peak.

**Tests.** The simulation checked each replica's "not pending". It now checks a replica up to the index that it names, and the gateway's answer against every spend accepted before the client asked. Three planted
bugs are for theme 47: no check of the marks, two seats in place of five, and a replica that overstates its log. The tests of lying and silent seats moved from the replica to `internal/gateway/marks_test.go`.
