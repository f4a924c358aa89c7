# An idle gateway refused bundles when certification was slow

**Found by** the tester of the gateway, a model.

**How it showed.** Certification took 3 s. A wallet asked for one bundle of six states that it was still spending, and was told *overloaded*.

**Cause.** A bundle needs one round, so states that are left behind are looked up again. A lookup of a pending state waits 1.25 s for its
proof, which left the others behind in turn, until the four passes were used up.

**Fix.** Only the first pass waits.

**Test.** `TestABundleOfPendingStatesIsProved`. Its first version passed without the fix: states that are all pending from the start
keep together. One must become pending during the call.

**Cost.** None.
