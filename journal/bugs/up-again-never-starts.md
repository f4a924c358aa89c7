# `up`, run again at once, never started the nodes that were still stopping

**Found by** the tester of backups (a model).

**How it showed.** After a hang-up, a second `up` left two nodes alone as "already running". They then exited, and it waited for ever.

**Cause.** It looked at such a folder once. **Fix.** It starts the node when the other process has gone.

**Test.** `TestUpStartsANodeThatWasStillRunningOnceThatHasGone` failed before. **Cost.** A node that was started by hand before `up`, and is then stopped by hand, is started once more by `up`.
