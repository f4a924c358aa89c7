# Two end-to-end tests failed on two busy cores

**Open. Found by** [a run of all tests on two cores](../fault-tests.md#on-two-cores) of a busy machine, and again by a model that followed the fourth release's README.

**How it showed.** In `TestCheckersDoTheCheckingAndCoverForEachOther`, 2 accepted spends expired, and 11 the second time. `TestShardsThatLoseEveryDiskUnderLoadComeBackWithEveryProof` told 175 clients late, and then 580.

**Cause.** Not traced. Two networks and another package's tests shared those cores.

**Fix and cost.** None was aimed at it. [The hold](rounds-use-up-deadlines.md) and [a fix to the client](client-is-deaf-when-its-spend-expires.md) bear on both symptoms. [A later run on two cores](tests-fail-on-a-small-machine.md) records other failures, and not these.

**Test.** None can be deterministic, as it depends on what else the machine runs.

## TypeScript at a load of 340 on 32 cores

One run of CI beside other work failed four TypeScript tests on real time. Node was starved: 320 spends on a stream took 636 s, far past their timeout. Two of the gate's tests failed too. And "Node exits" ran out its 1.5 s with only its standard streams open, as that time includes its own work. None was changed for this.

"Of copies that are scanned together" failed in three such runs of three. Its 400 scans share one thread, and each spend has 15 s. We suspected the SDK's new limit on syncs. But on two cores beside three busy loops it passed four times of four with that limit, in 45 to 51 s, and once of four without, in 25 s. CI now runs TypeScript's tests after Go's.

## Under the race detector

With Go 1.26.8, `-race` crashed inside the detector in many tests of the commands and of the datagram server.

The cause is in the runtime. A simulated clock has one record in the detector for all its timers, and a timer that is already due fires on the thread that set it. Two threads then use that record at once. A test with nothing of ours, in which 16 goroutines wait for `time.After(0)`, crashed in 10 runs of 10 on eight threads, and in none of 10 on one.

So CI's stage `races` uses one thread. The detector goes by what orders two accesses, and not by their overlap, so it still finds races, though in fewer schedules. Giving every timer a nanosecond would have changed the product for a test's sake, and not the libraries. The first try still crashed, because tests of whole networks gave their own process two threads.

## Switches under load, beside a busy disk

The tests of a switch under load allow no refusal, and one failed when other stages of CI stalled the disk for seconds. They now have a stage with nothing beside it, and their limits are unchanged. That a stalled disk leaves spends *unknown* is [a bug of the product](../the-collapse-traced.md), and is listed.

## At a load of 400

Two tests failed while 32 cores had a load of about 400, and the host took four tenths of their time.

- `TestAMoveThatTimesOutWritesItsFolderAndSaysHowToFinish` had met [a bug of the product](rerun-says-that-a-change-which-was-made-is-called-off.md), which is fixed.
- `TestAMachineWithReplicasOfTwoShardsIsReplacedWithNoOperator` had a third of its 200 spends a second refused, and 90 proofs came late, those that it printed by under 2 s. Nothing was lost or wrong. That fits [the collapse on starved cores](../the-collapse-traced.md), in which proofs are made and then wait in queues, but this run was not traced. The test is unchanged.

## A test that had been mended

TypeScript's "a spend is refused once both its requests are" was still recorded as failing 4 times in 24. f4f7e6ec had since taken it off the wall clock. It passed 24 of 24, eight at a time, on a machine with a load of over 100.

## A count that varied by chance

`TestNoNodesWorkGrowsWithTheSquareOfTheNetwork` failed in the third of five runs on two cores, and then in 13 of 24 fresh processes. It was not the cores. Its meter missed the signatures that a signer's table checks, and the simulated nodes share those tables. Once tables were built sooner, the small network's count fell from 63 to about 34, against 170 for the large one, and the limit is five times. The meter now counts every signature: 360 and 1,311, in each of 50 runs. Nobody had changed that test, so nobody had repeated it.

Those five runs were of c340aef8, without root, while the machine's other cores were overloaded. They took 18, 15, 14, 13 and 12 minutes, and the first also compiled everything.

## A load that ended at a deadline

One episode of power cuts broke the rule `unsettled`. Two repeats of a spend that was lost with its shard were waiting for round 18, their deadline. The harness ended its load 160 ms after that round was first seen, which ended both as *unknown*, and the checker took them for clients that had waited in vain. Rounds pause while the first shard is lost, so the episode always ends near those deadlines.

The load now runs for 14 s more after the recovery, so that those outcomes are judged. The checker, the faults and the seeds are unchanged.
