# An interrupted audit exited as if it had passed

**Found by** the archive's tester, a model.

**How it showed.** `audit --follow --from 0 --to 12` got SIGTERM at round 5, and exited with 0.

**Cause.** An interruption is the usual end of an audit with no `--to`, and nothing compared the last round checked with the goal.

**Fix.** With `--to`, an audit that has not reached it fails as *interrupted*.

**Test.** `TestAnAuditThatIsInterruptedBeforeItsLastRoundFails`.

**Cost.** The exit code is then 1.
