# `up` started a node that its operator had stopped

**Found by** the tester (a model) of [my fix for a second `up`](up-again-never-starts.md). I had recorded it there as a cost, but it races with a restore or a check of that folder.

**Fix.** `up` takes over a folder only if its process goes within the ten seconds that a stop may take.

**Test.** `TestANodeThatWasLeftAloneAndEndsMuchLaterStaysDown` failed without the limit. `TestANodeThatWasLeftAloneIsStartedOnlyIfItWasStopping` has both its cases now. **Cost.** A node that is stopped by hand within ten seconds of `up` is still started.
