# Rounds of 250 ms

**Decision.** A limit that protects against something in the world, such as a stall, a slow reader or a slow disk, counts seconds. Only the promise of ten rounds, and what follows from it, counts rounds. `Network.Rounds` converts, and never gives fewer rounds than the default does, so nothing changes at one second.

## How the limits were found

Reading every use of a round's length finds the limits that *multiply* it. It misses those that are plain counts, so those came from a search for constants with *round* or *lag* in their names. The third way found most of what mattered: the worker of `test/sim/load` takes `-round`, and all its scenarios were played at 250 ms against their targets for one second. Of 100, 29 missed one.

| Limit | Was | At 250 ms that meant | Now |
|---|---|---|---|
| A silent shard holds the rounds | 5 s | Twice the deadline, so the others paused for 3 s | Seven rounds, and 1.75 s at least, if most of its replicas are silent too |
| A replica may lag and still serve | 2 rounds | Half a second behind, it was unready | 2 s, and 8 rounds at most |
| A deadline counts from | The applied round | Two slow syncs had used up four rounds of it | The newest verified round, which no longer waits for the disk |
| Admission's waits | 2 rounds; 0.75 in a flood | A stall of half a second refused spends | Seconds |
| Admission stops at | 7 rounds used | 1.75 s, though the hold keeps such spends alive | As if rounds took 500 ms, unless marks take over 1.5 s |
| A follower takes the lead at | 7 rounds used | An election every 5 s between replicas that were all equally slow | Only if the rounds have taken nothing for 2 s |
| An outage begins at | One missing round | A sick leader that was also the sequencer excused itself, and kept the lead | A second at least |
| The shard's usual rate | 3 rounds' average, fading by the round | It was forgotten four times as fast | Seconds |
| Seats keep witnesses | 16 rounds | 4 s, of which the gateway waits 1.2 to 2.4 | 16 s |
| Proofs need no disk for | 5 rounds | A backlog of 1.25 s turned proofs into reads | 5 s |
| Leaves stay unjournaled for | 32 rounds | Writes four times as often | 32 s |
| A repeat is a retry for; a state is old after | 10; 1,000 rounds | Honest retries were charged as replays | Seconds |
| A client remembers lateness of | 3 rounds | Extra tries in any stall | 3 s |
| An invoice | 60 rounds | 12 s to read it and pay | A minute |
| Seats' spare rounds; gateways' hashes | 4,096 rounds; 97 days of seconds | 17 minutes; 24 days | An hour; 97 days |

Left as they are: a claim's 60 rounds, since older wallets search just those to find their own claim again, the ring of subtree roots, whose size is part of the stored format and which only speeds up audits, and the two rounds by which a disk may trail its node at a switch of programs, which guards against old disks. The hold's allowance gives back a third of a second a round at any length. A twelfth would spare the other shards, and expire the slow one's spends.

## A dead shard

| Option | Why not, or why |
|---|---|
| A deadline of ten seconds' worth of rounds | It changes a promise, and a turnstile gains from an early *expired* |
| Shorten the 5 s for every silent leader | An election on slow disks takes that long, and its spends would expire |
| **Shorten it only if most of the shard's replicas are silent** | Chosen. Every replica probes every seat eight times a second, so a seat already knows whether an election is possible |

## Results

In the simulated load, seeds 1 and 2.

| | Before | After |
|---|---|---|
| One shard at 90,000 a second: p99 | 0.28 s | 0.28 s |
| One shard of four is killed: the others' p99 over the next 8 s | 2.89, 3.09 s | 0.55, 0.61 s |
| It freezes | 2.45, 3.09 s | 0.88, 0.61 s |
| It loses two replicas of three | 4.00, 2.92 s | 0.80, 0.70 s |
| One shard of two has syncs of 500 ms: share of all spends that are not certified | 33, 36% | None |
| Syncs of 200 ms, in rounds of 100 ms | 40, 43% | None. It was 0.4% until followers stopped taking over |

On real processes, one run each on 32 cores of a busy host: at 90,000 a second the p99 was 410 and 428 ms, where the aim is 400, for 163 µs a spend against 158 with rounds of a second. While one shard of four died, the others' p99 was 696 ms. With syncs of 200 ms in rounds of 100 ms, none of 800 spends was refused, where about 640 had been.

**The fault harness found one more.** Its 139 scenarios at `--round 250ms` left 11 accepted spends of a destroyed shard *unproven*. Their clients had opened a second try. That gateway took 2.7 s to give up on the leader and ask the seats, by when the deadline had passed, so it took the spend for a new one and held it. It now asks after two rounds without a leader, and goes by whether the request came before the deadline. Six more plays of the scenarios that lose shards were clean. The whole deck was not played again.

## What is still worse than at one second

These are the scenarios' own faults, played at 250 ms.

- **A committee that takes six rounds.** Only three rounds can be uncertified, so they close in bunches that no leader can foresee. With three seats' syncs at 500 ms, 3 to 28% of a light load is refused. With `--certify-delay 1.5s`, a gateway at four fifths of its capacity did not recover from an outage of 10 s within 20 s.
- **Syncs of 500 ms under 10,000 spends a second** refuse 1 to 3% of all spends. Syncs of 1.5 s let up to 0.03% expire, as the hold's allowance runs out.
- **A starved leader** kept the lead on two seeds of three. Its backlog shows before its slowness does, and looks like a surge.

## Wrong guesses

- *The gateway's admission counts rounds.* It already took a second as the least.
- *The allowed lag is why slow syncs got spends refused.* With a lag of one round planted, three seeds refused none.
- *Verify rounds in one job and store them in another.* That would have made `HeardOf` run ahead of the disk at all times on a slow one, and a replica is caught up only when it has applied that round. So the early verification is separate, and only deadlines use it.
