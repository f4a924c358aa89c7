# The collapse, traced on real processes

**Problem.** When capacity falls under a steady load, proofs stop and spends end *unknown*. A simulation blamed two things: the leader's excuse for an outage, and changes of leader. Nobody had looked at real processes. This entry is that trace, of d27be63c. It changes nothing.

## Method

One shard of three replicas on 20M leaves, seven certifiers and three gateways ran on 16 cores of an EPYC with IFMA. `bench` offered 65,000 spends and 19,500 lookups a second on streams, from 16 other cores. At 25 s the servers were confined to 3 cores for 30 s. At 85 s six `dd` processes wrote to the same disk for 30 s. Every node's metrics, processor time and writes were read each 2 s, and each was profiled for 10 s when calm and 14 s when confined.

The host took time away: in the calm, 6, 15 and 3 cores of 32 in the three runs. In the second, `bench` fell behind, so it is void but for its profiles. The tables have the first and the third. They show shapes and proportions, and are no measure of capacity.

| | Three cores | Full disk |
|---|---|---|
| *Unknown*, as % of the spell's spends, with those just before and after it | 105, 56 | 27, 17 |
| Proofs a second | 920, 1,320 | 39,000, 40,400 |
| Longest time with next to no proofs | 11 s, 15 s | 1 s, 1 s |
| Changes of leader | 5, 2 | 1, 2 |

## Three cores: the time goes to repeated work

When calm, a spend costs about 0.14 ms of the servers' time, so three cores could certify about 21,000 a second. That is the limit. The clients got a twentieth of it.

| Cores in use, 5 to 25 s into the spell | Calm | Confined | On what |
|---|--:|--:|---|
| Certifiers | 2.7 | 1.4 | **67 to 82% in `answerCarries`**, making proofs for a shard that is alive. When calm, none |
| Gateways | 2.1 | 0.9 | Over half on reading and writing streams. Those tripled, from 1,750 to 5,200, as each client added the other gateways |
| Replicas | 4.1 | 0.7 | The leader had 0.2 to 0.3. Up to a fifth went to proofs from disk |

1. The first round is seconds late. Within 5 s the sequencer's lease moves once, and the lead twice. In the first run, two elections followed, for a leader that only seemed silent.
2. The gateways take the shard for stopped, and ask the certifiers for proofs. A certifier replays all its stored witnesses for each batch of questions, so that takes a third of all the cores, and makes the shard slower still.
3. The gateways' pending requests grow from 50,000 to between 800,000 and a million. They go on admitting 35,000 to 130,000 a second, while 3,000 get through.
4. Requests then outlive their clients in those queues. From 15 s into the spell the leader made 2,700 to 5,900 proofs a second, and for 10 s or more clients got under ten. So the proofs that "stopped" were made, and came after the timeout.
5. The leader's own limit stayed at 43,000 throughout, over ten times what got through.

Reserves were called four times in one run and never in the other, so they are not a cause.

### Taking one loop away

A trial build's gateways never asked the certifiers for proofs. It is not a fix, since a dead shard needs them. It ran alternately with d27be63c on another machine of 32 cores, with the same spell, three times each. That host also took time away, most in the first pair and the second run of d27be63c, so only the last pair is fair.

| | d27be63c | No proofs from certifiers |
|---|---|---|
| *Unknown*, % of the spell's spends | 81, 75, **66** | 5, 10, **26** |
| Proofs a second | 1,420, 1,320, **1,110** | 5,740, 2,030, **2,090** |
| Certified a second, 8 to 13 s after the spell | 2,300, 4,400, **46,000** | 40,000, 65,000, **65,000** |

So that loop causes most of the *unknown*, and the slow return. It does not cause the low rate, which only doubles without it.

## A full disk: too much is admitted

The other writers took 2 GB/s. Syncs rose from about 5 ms to between 40 and 75, and a step from 60 ms to over 300. Cores were idle. Rounds kept their pace of nearly one a second, and the shard still carried 40,000 a second.

1. Within 15 s the lead moves for being *late*, although the followers share the disk. In the third run it moved twice in a second.
2. Each move turns the tries in flight into doubt: the old leader answered *unknown* to 74,000 and 148,000, and sent back another 230,000 and 300,000.
3. The backlog then triples, to 300,000, and stays there to the end of the spell. That is over seven seconds of work. The gateways themselves called almost nothing *unknown*: it was the clients who did.

Here the simulation was right, although one or two moves were enough.

## What a new design must do

In order of the harm that was measured:

1. Ask the certifiers for proofs only when a shard has no leader or a deadline has passed, and bound the share of their time that this takes.
2. Bound a gateway's pending requests by what gets through, and drop a request whose client has gone before working on it. A client that adds gateways must not triple that bound.
3. Move no role for lateness that its peers share.
4. Let the leader's limit follow the measured rate down, and bound what is logged but not yet proved.

The first two are not in the simulation, which has neither the cost of a certifier's proofs nor a gateway's queues on shared cores. It needs both, besides the disk's bandwidth, before it can judge a design.
