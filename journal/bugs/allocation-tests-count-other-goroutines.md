# Two tests counted other goroutines' allocations

**Found by** `TestFindingThatAStateNeedsAReadAllocatesNothing`, which failed a full run with "1 allocations".

**Cause.** `testing.AllocsPerRun` reads the whole process's count, and the test took one run. Any allocation by the runtime or another goroutine in that moment failed it. Which one it was is not known.

**Fix.** It and `TestProvingAllocatesNothing` take 100 runs. The mean is rounded down, so one allocation in each run still fails them. The other three users take 10, 20 and 1,000 runs, and are unchanged.

**Test.** `TestAStrayAllocationIsNotCountedAndARegularOneIs` makes a stray one in the measured run, and fails with one run.

**Cost.** About 0.1 s of tests.
