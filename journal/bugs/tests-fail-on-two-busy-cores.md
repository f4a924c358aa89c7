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

With Go 1.26.8, `-race` crashes inside the detector in many tests of the commands and of the datagram server. The crash that was read came from a timer of no length on the simulated clock. No data race was reported before those crashes, and the voucher library passed.

## A count that varied by chance

`TestNoNodesWorkGrowsWithTheSquareOfTheNetwork` failed in the third of five runs on two cores, and then in 13 of 24 fresh processes. It was not the cores. Its meter missed the signatures that a signer's table checks, and the simulated nodes share those tables. Once tables were built sooner, the small network's count fell from 63 to about 34, against 170 for the large one, and the limit is five times. The meter now counts every signature: 360 and 1,311, in each of 50 runs. Nobody had changed that test, so nobody had repeated it.

Those five runs were of c340aef8, without root, while the machine's other cores were overloaded. They took 18, 15, 14, 13 and 12 minutes, and the first also compiled everything.
