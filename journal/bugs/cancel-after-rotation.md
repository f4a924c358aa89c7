# After a rotation, a certifier whose replacement was called off could not start

**Found by** the tester of the operator's tools (a model).

**How it showed.** `certifier replace`, `operator rotate`, `--cancel`. The returning certifier refused the roster that it was told to copy.

**Cause.** It had been shut out before the rotation, so nobody gave it the new key.

**Fix.** The command writes `operator.json` into the folder that it brings back, and on many machines names that file too.

**Test.** `TestAReplacementIsCalledOffAfterARotation` failed before. The tester's script copied only the roster; its replacement copies what the command names. **Cost.** None.
