# A mirror stopped at an archive that replicas had made whole

**Found by** the tester of the operator's tools, a model.

**How it showed.** An S3 server came back on a copy that was 8 s old, and replicas wrote the lost rounds again. A running mirror exited with 1, and called a round missing.

**Cause.** The rounds came back as one run, which went past the mirror's round. The mirror looked only for a run that began just after its last.

**Fix.** Before a reader calls a run missing, it looks for one that holds that round. The mirror skips the leaves that it has had.

**Test.** `TestAMirrorFollowsAnArchiveThatWentBackAndWasFilledAgain` failed before.

**Cost.** A listing and a read more at a hole, and every 5 s while a reader waits at a chain's end.
