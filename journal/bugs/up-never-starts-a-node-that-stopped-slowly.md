# A second `up` never started a node that stopped slowly

**Found by** the tester of the last fixes to `up`, a model.

**How it showed.** `up` was killed and run again while an old node took 14 s to go. It never started that node, and never became ready.

**Cause.** `up` has to tell a node that is stopping from one that its operator runs by hand. The first fix started any node that went,
which restarted one that had been stopped on purpose. The second allowed 10 s by the clock, whatever the node was doing.

**Fix.** The 10 s count only while the node passes `/livez`. One that is hung has not shown that it means to stay.

**Test.** `TestANodeThatWasLeftAloneIsStartedOnlyIfItWasStopping`. It takes in both cases of the test that it replaces.

**Cost.** A node that is hung when `up` starts, and is then killed by hand, is started again.

**What failed.** `/livez` did not name its node as `/readyz` does, so at first no probe passed, and the earlier bug came back. The unit
test had a stand-in for the probe. Rerunning the earlier bug's script showed it.
