# Machines that were rebuilt from `init`'s folders started again from round 0

**Found by** the tester of the core's known bugs (a model).

**How it showed.** Five certifiers, two replicas and a gateway got `init`'s folders again while the other four nodes were down. Round 2 was certified a second time after 6 s.

**Cause and fix.** A folder that has never run got the timed wait, which is [gone](disk-snapshot-certifies-a-state-twice.md).

**Test.** `TestNoTimerEndsTheWaitForASilentNode`, with new data.

**Cost.** A new network starts only once all its nodes run, as it cannot tell its first start from this.
