# A second `recover` with other arguments forgot the first one's round

**Found by** the tester of the last fixes, a model. It was a gap in [the fix for reruns](rerun-of-recover-forks-past-its-own-backup.md).

**How it showed.** With no archive, the certifiers and the gateway went back between two runs, and the second named an older backup. It exited with 0, and a state was spent twice.

**Cause.** The round was part of the pending change, and was read only by a command of the same text. But a certified round is a fact about the network, and not about a command.

**Fix.** From the moment that a recovery drafts its roster, the newest round that it has verified goes into `reached.json` in the operator's folder, which is never removed and is backed up. Every later recovery refuses certifiers that are behind it.

**Test.** `TestAResumedRecoveryRemembersTheRoundAndWhichShardsWereSilent` now also runs another command, and one after another change. Both failed without the fix.

**What I rejected.** To read the round from any pending change, as this file first proposed, would mend the script. But any other change replaces that record. I also first stored the round of a run that refuses, but such a run must change nothing, as `TestRecoverNamesWhatIsWrongOrMissingAndChangesNothing` showed.

**Cost.** An operator who gives up the longer side of a fork must remove the file, and the runbook says so.

**A gap in the test.** A model later saw that three of the four places that store the round could be removed unseen. `TestEachStepOfARecoveryStoresTheRoundThatItSaw` kills a real recovery after each. Each of the four was then removed in turn, and one of the two tests failed.
