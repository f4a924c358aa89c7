# Uneven traffic in bench

The network held bench's steady mix at 150,000 spends a second, and refused 5% once short bursts and more old states were added. It had been tuned to the only traffic that bench could make.

## Three flags

`--burst`, `--upload` and `--reads` take settings, and a setting of the first two may be a range. A flag for each case would have needed a dozen, and invited tuning to their defaults. The benchmark step `mix` draws all three from a seed.

A burst is not a second generator. The run is cut into stretches of constant rate, and each lane draws uniform points of their summed weight. So the count is still exact, and retries, rivals and shares of reads rise with the spends.

**A generated leaf cannot be replayed.** Its ID is random bytes, so no owner and source hash to it. Deriving the IDs from keys would change every generated genesis. So a replay is one of the run's own spends, 10 s later, and each is of another state. The hostile kind `replayed` cycles through at most 65,536 a lane, which a cache could hold. For the first 10 s, lookups of generated leaves take the replays' place. The limit: a replayed leaf is never older than the run.

To the network a replay is a retry, so the history calls it one, and the report's list of kinds keeps its format.

## A late bench never caught up

In a surge of four times 150,000 a second, on a machine that gave it six cores, bench sent 35 s late and the network refused three spends. The surge never reached it. A quarter of the time went on `write`: with 4,000 connections picked at random, a late sender still made nearly one write for each request.

Now each lane has its own part of the connections, and sends all that is due connection by connection. On time, that changes nothing. Late, requests share writes.

All figures are from a machine with a load average of 30 to 60 on 32 cores, so they compare processor time and counts, and not waits.

| 150,000 a second, and four times that for 2 s; one run each | Writes a request | µs a request | Send lag, p50 |
|---|---|---|---|
| Before | 0.76 | 48 | 7.0 s |
| With this and the change below | 0.34 | 37 | 3.2 s |

That is not yet keeping up: bench got about five cores, and 780,000 requests a second at 37 µs need 29. Refused spends skip the proof's check, which is only a tenth. **A surge of this size needs bench on other machines.** A bench that is late also hides the overload, since it then sends only as fast as it reads the answers. Look at the send lag before any other figure.

A smaller model of it, 30,000 a second on one thread and 200 connections, showed no gain at all (24 µs either way). There the sender was seldom late, and the writers already shared their writes.

## The stream client's cost

| 28,000 a second for 7 s; two runs each, alternately | µs a request | Of that, outside the kernel |
|---|---|---|
| 117731d | 35.9, 37.8 | 21.3, 21.0 |
| With one machine for every request | 43.1, 42.4 | 26.5, 26.2 |
| Its first try and actions inline, and 8-byte keys for requests under way | 41.4, 39.4 | 25.5, 24.5 |

The two changes were measured only together. At 20,000 a second for 4 s, three runs each, their gain was within the noise. The guess that one function was to blame was wrong. The cost is spread over the first touches of a request's memory, which is cold again when its answer comes a second later. The largest single part left is the table of spends under way, at 3.5%, and it is what keeps an accepted spend from being reported as refused.

## An old disk needs a copy

Hard links cannot hold a replica's old disk, since its leaves are overwritten in place. The step `leader-old-disk` uses a reflink where the file system has them, and otherwise copies one replica's data.
