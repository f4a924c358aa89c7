# Checking the promises on real processes

## The problem

The simulation covers the nodes' logic, but not the gateway, the client, the transport, real files or real timing. And `bench` verifies answers with the product's own verifier, so a mistake in that would pass unseen. We wanted a judge that shares nothing with the product, and a harness that gives it records of real faults.

All figures are from the 32-core Emerald Rapids machine while other work ran, with load averages from about 50 to 190.

## The checker

Its verifier was written from `docs/reference/formats.md`, with the standard library and `filippo.io/edwards25519`. It agreed with the published spend, state, checkpoint and consistency vectors at the first run, and from a real history of 107,847 spends it rebuilt the certified root. So that page is enough to write a verifier from.

**How to see a lost spend.** This was the one hard question. The plain check is "every accepted spend is in the tree at the end". It is nearly useless here: after a failover the gateway sends pending spends again, so a lost one is admitted afresh and certified a round later, well inside its deadline.

| Option | Verdict |
|---|---|
| Turn retries off in tests | Not built. It tests another system than the one that ships |
| Compare each acceptance with the certified cuts | Not built. The API gives only the newest cut, so the checker would have to run beside the load |
| Use the log positions that acceptances name | Chosen. A round takes a prefix of each log, so one position has one term and one round, and both rise along the log. It needs only the history |

A planted bug confirmed it. With re-queued spends dropped, 3,096 of 3,528 spends still ended certified and the root matched the record, but the position rule fired 385 times.

**How to see a duplicate or an invented leaf.** With a complete record, each round's leaf count must equal the number of bindings in that round. From an empty genesis the checker also rebuilds the root. The harness writes its own probes into a history for this reason.

**How to check "ten rounds".** A history does not say which round was newest when a spend was accepted. The checker uses the headers' times: round (deadline − 10) must have closed before the acceptance arrived. That needs clocks that agree, so the skew is a flag.

**Cost.** 161 bytes of heap a state. Five million made-up spends took 50 s on 4 threads, without proofs or owner signatures. A real record of 1.15 million took 49 s with its read-back. We did not profile that; a replica serves old leaves with only six readers, which is the likely bound.

## The harness

Small networks are cheap: twelve at 300 spends a second took 3.5 cores in all. So the harness keeps real one-second rounds and default timeouts, and gets its speed from running networks side by side. We did not try shorter rounds, as the timeouts would not shrink with them.

The promise lets any spend expire, so a network that expired everything would keep it. The harness therefore also fails on any expiry outside an outage that it caused. That rule, not the checker, found the one new bug below.

SIGKILL loses no writes, so it says nothing about syncs. The `disk.*` controls save what each unsynced write overwrites, and put some or all of it back at a failed sync or a power loss. They do not undo file names or sizes; the in-memory disk of the simulation does.

## What it found

| Finding | Cause | Outcome |
|---|---|---|
| A leader whose syncs took 3 s kept the lead for 10 to 13 s, and accepted spends expired beside two healthy followers (498 and 478 with one deadline, in two episodes) | A sync counts as stalled after 2 s, and relief needs a further second of that. Each finished sync reset the count | A stall now counts against the disk for 4 s. It makes a leader give way but does not bar an election, as every disk may be slow. `TestALeaderThatCannotWorkIsRelieved` has the case |
| A leader with a full disk kept the lead, and its shard took nothing for 30 s | It could not store rounds, but its log had preallocated room and so looked healthy | The simulation found the same within minutes, and that fix covers it |

No run showed a wrong answer, a lost spend or a fork.

## Where the tests were wrong

- *full-disk-shard* first required proofs while every replica of shard 0 could not write a byte. They cannot store the next round, so they cannot answer for it, and nothing promises that they will. It now requires a refusal there, and *short-disk-shard* requires a refusal, proofs and further rounds. `docs/guarantees.md` states the limit.
- The regression test for the slow leader first used 3 s syncs, and passed without the fix: in simulated time that is just long enough. It uses 2.5 s, and fails without it.
- We assumed that ports from 30000 are never lent to outgoing connections. Some machines lend 16384 to 32767, and a node could not start. The harness now reads the range.

## Can the harness fail?

We built the program with eleven of the bugs in `test/planted`, and ran the one scenario that should expose each.

| Bug | Caught by |
|---|---|
| Quorum of four | *kill-three-certifiers*: a certificate of four votes |
| Accepted before the mark | *kill-three-certifiers*: no spend was certified within the wait. That is a stall, and not the rule we expected to fire |
| Marks ignored in elections | *empty-disk-other-holder-away*: a replica led without the spends |
| Re-queue dropped; a rival accepted; an expired spend certified | Rule `lost` |
| Owner signatures not checked | Rule `unsigned` |
| A proof from an overlay | Bench: 166 answers did not verify |
| Log sync skipped | **Missed at first.** The power loss struck at the next sync, and a node that skips syncs never got there. It now strikes at any use of the disk, and the shard does not come back |
| Failed log sync ignored | **Missed at first.** Every sync failed, so another file's stopped the node. Only one fails now |
| Conflict called success | **Missed by the harness**, as the Go client reads the outcome from the proof. `TestABadCallGetsAClearErrorAndIsNeverLogged` now checks the gateway's word, and catches it |

## Sick machines

The harness passed c481835, which a slow disk or link made refuse and expire spends on real machines. It asked only that *some* spend be certified during a fault, and counted no refusals. The theme `--sick` counts them, by the seconds of each scenario, from bench's report.

- **Links.** `tc` needs root and Linux, and a proxy between nodes needs a second roster. So the controls wrap the process's own connections, beneath TLS. They cannot lose packets; that is left to real machines.
- **A wrong guess.** I expected counts to be enough. Played once at 300 spends a second on the old flow control, only 3 of the 38 scenarios lost spends: a gateway's narrow link (577 of 6,305 unknown), a leader's far link (254 of 6,351 refused) and the sequencer's flapping narrow link (315 of 6,877 refused). A leader whose syncs took 1.8 s lost none, and kept the lead.
- **No limit on waits.** One would catch that, and fail on any busy test machine. The scenario asks instead that such a replica no longer leads at the end, which the old flow control failed.

## Runs

| Commit | Run | Result |
|---|---|---|
| 4121982 | Each of 107 scenarios once | 101 passed; one episode failed on the full disk |
| 88dbe4d | 535 planned, seed 2 | 511 passed, with 1,030,981 spends; two episodes failed on the slow leader |
| d39a6cc | 540 faults in six batches, seeds 11 to 16, 1 to 3 shards | All clean: 930,489 spends, all 108 scenarios |
| d39a6cc | 37 of *two-at-once*; 23 faults with five replicas | All clean |
| ec4e411 | The CI share, 32 faults, on 2 cores | Clean, in 2 min 35 s |
| 27b479c | 864 planned on one 8-core machine, seed 7, eight long episodes at once | No verdict: one episode lost a port to an outgoing connection, and the other seven filled the 24 GB disk |
| 6afc6de | 864 faults on eight 8-core machines, seeds 21 to 28, `--faults 108 --hand 54 --parallel 2` | All clean: 1,341,173 spends, each of the 108 scenarios eight times |
| c7087e8 | 150,000/s, 20M leaves, 2 GiB cap: two roots, an old follower, a killed leader, then *requeue* | It recovered from the first three. The dropped rounds held only 256,073 spends on the busy machine, so the episode failed before its check |
| 73bccb4 | The same, interrupted after *lie-two-roots* | Clean: 1,257,676 spends, 253,009 of them refused |
| 2980be4 | The same, *requeue* alone | Clean: **459,841** spends re-queued, of 1,147,617; none expired, and every round's leaf count matched |
| 8745c92 | 864 faults at 300 spends a second, on eight 8-core machines, seeds 31 to 38, `--faults 108 --parallel 8` | All clean: 112 episodes, 2,515,731 spends, each of the 108 scenarios eight times. Load averages reached 170 |

At peak load, only those two scenarios have been through the checker.

## On two cores

At 022a723, `go test ./...` on two cores of a machine that was running the whole of CI took about 20 minutes, and **two end-to-end tests failed**. `TestCheckersDoTheCheckingAndCoverForEachOther` saw 2 spends expire, with rounds of 250 ms.
`TestShardsThatLoseEveryDiskUnderLoadComeBackWithEveryProof` told 175 clients of their expiry late. Two such networks and another package's tests share those cores, which is the likely cause. Neither test was changed, or run again.
