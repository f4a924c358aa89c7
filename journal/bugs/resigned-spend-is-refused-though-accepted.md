# An accepted payment was refused when it was signed again with a nearer last round

**Found by** the core's tester, a model, in a random record.

**How it showed.** With no fault, a second signature of an accepted payment, whose last round was before the first's deadline, was *refused* with `not_logged`. The same request was *certified* a round later.

**Cause.** The leader refused it as too late before it compared payloads.

**Fix.** It waits as a rival does. It gets the proof if the first signature is certified, and is tried afresh if that expires. Another payload is still refused.

**Test.** `TestALastRoundInsideTheDeadlineIsRefusedAndHoldsUpNothing` had asked for the wrong refusal. It now fails without the fix.

**Cost.** Such a request is never called *accepted*, since the entry's deadline is past its last round. It waits for the outcome.
