# `resume --last-state` was ignored while the archive's share hung

**Found by** the tester of backups (a model), after a power cut.

**How it showed.** `status` asked for the operator's word, the command answered "is not waiting for your word", and rounds stayed paused.

**Cause.** The word counted only once a read had failed. A read of a hard mount whose server is gone never ends.

**Fix.** After 3 s a read is reported as "it does not answer", and can be waived. It is still waited for, and its late answer is taken. If the roster names another place, that is read without waiting for the first.

**Test.** `TestTheOperatorsWordWaivesAnArchiveThatHangs`. **Cost.** None.
