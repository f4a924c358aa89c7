# Letting `status` name what is wrong

**The problem.** A model that tried the network as an operator made three certifiers 700 ms late. Waits reached 8.5 s, `status` showed every node ready, no node logged a warning, and the refusals said *overloaded*. A hung bucket was first logged after 121 s.

## Where the facts come from

| Option | Verdict |
|---|---|
| Every node's timings in each status | Not built. Statuses go to every gateway four times a second, so a quiet network would pay most |
| The gateway surveys the nodes when asked | Not built. Anyone may ask, the answer would wait for hung nodes, and logs need the facts unasked |
| The lead's scores | They serve only replicas, mix all causes into one number by design, and stop when the loop hangs |
| **Each node sends only what is out of bounds** | Chosen. A sound network sends no more messages |

`vitals` watches the transport, and times the echoes, probes, pulses and polls that flow anyway. Two of them grew by a number: a probe has its time, and a status has the node's clock. It runs beside the loop, so a node whose loop waits for a dead disk still says so.

It takes the *quickest* reply or sync of each second, and wants four bad seconds. Load and crowded cores delay many replies, but seldom all.

A gateway calls each silent node every 3 s. The way in which the call fails tells a dead process, a dead machine, a frozen process and another protocol apart. So a node that missed a switch needs to send nothing.

## Blame

Rules run from the surest cause down, and a blamed node drops out with all that is said of it. For links, the node with the largest *share* of bad ones is blamed first. Three slow seats have all their links bad, and each replica 3 of 13.

## On real processes

The faults build, on three shared cores, mostly at 200 to 1,500 spends a second. Each case ran once. `status` took 40 to 170 ms, or 520 ms through a gateway that was 400 ms late.

| Fault | Named after |
|---|---|
| A killed node; a cut site; three silent certifiers | 0 to 2 s |
| A missed switch | 3 s |
| Three late certifiers; a late gateway or checker | 5 s |
| Slow, hung or full disks; a wrong clock | 4 to 5 s |
| A node that receives nothing | 6 s |
| A hung or dead bucket | 5 to 6 s. Replicas logged the hang after 6 to 7 s, and gateways after 9 |
| A leader's false slice; a site that is 300 ms away | 4 to 5 s |
| An overloaded gateway | 4 to 7 s |
| A frozen process | *Down* after 2 s, and *frozen* after 8 |
| False votes; a slow sequencer | 8 s |
| A process that runs a twentieth of the time | 10 s |
| A cut between a certifier and the only gateway | *Down* after 1 s, and the link after 10 |
| A certifier on 1 Mbit/s | 8 s |

Nothing was reported with four sites 30 ms apart, or at 12,000 spends a second with the load generator and a test suite on the same three cores.

## Cost

Two quiet networks of 21 nodes ran side by side, one with the watch and the diagnosis left out. These are milliseconds of processor time in 12 s, with and without:

| | 1 | 2 | 3 |
|---|---|---|---|
| Free space read each second | 4,755 / 4,555 | 4,805 / 4,720 | 4,791 / 4,802 |
| Every other second, and zero fields left out of statuses and echoes | 4,849 / 4,697 | 4,217 / 4,226 | 4,427 / 4,430 |

So it costs 1 to 2%, and 4% in the worst run. The shorter messages showed no clear gain, and were dropped. A diagnosis takes 0.06 ms with 4 shards and 4 ms with 256, or 52 ms with three slow seats among those.

## Wrong guesses

- **A gateway that refuses spends is overloaded.** With a shard starved of processor time, the gateway was blamed: it refuses for the shards once all are short, and their leaders then seldom need to. Blaming the shards whenever they had refused was as wrong, since a leader also refuses when a starved gateway is slow to take its proofs. Now the gateway's own waits of the last 10 s decide.
- **A symptom may end slowly.** The first answers after a freeze are seconds old, so a mended node was called *cut off*, then *slow*. A long silence now ends with the first answer.
- **Causes show before effects.** *Unready* came a second before the cut link behind it. Effects now wait longer.
- **A false slice will recur.** Its leader loses the lead at once, and nothing was shown. Seats now remember one for ten minutes, and three must agree. They name only a shard's first, as its honest successor was refused too.
- **A lost quorum is one problem.** Each certifier has another operator, and perhaps another cause, so each has its own.

## What it does not see

- A narrow link on a replica that has handed over the lead, and copes as a follower. It showed for 2 s.
- A checker whose attestations alone are late by under 1.5 s, or are false and never needed.
- A process that shares a core with twelve busy loops, except now and then: Linux runs a thread that wakes before the others. It can show as an overload, or as a slow link.
- Slow reads on a disk whose syncs are quick. They too show as an overload.

Anyone may ask for the status, so problems give no machine's address, and only the innermost cause of an archive's error.
