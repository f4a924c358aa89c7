# The runbook called a double spend safe

**Found by** the tester (a model) of the operator's tools.

**How it showed.** Five certifiers were lost just after they had certified a spend, and were restored from backups. A terminal had a proof one round past the one that `status` named. The runbook allowed three, so the operators ran `resume --last-state` and `recover`, and a rival spend was certified.

**Cause.** Those rounds are certified again unchanged only if a seat that locked them takes part. The runbook left that condition out, and sent the loss of four or more certifiers to the same step. The same guess had been [taken out of the code](resume-waives-archived-leaves.md) before.

**Fix.** The step allows a shortfall only beside five certifiers on their original data. They share three with any five that locked a round, and one of those is honest. Otherwise it allows none, and says that the usual evidence may miss the last rounds. The steps for old disks relied on the archive alone, and now ask for the same check. The nodes' messages, the help and the alerts already had the true condition. The nodes cannot refuse by themselves: nothing that they can reach knows of the round.

**Test.** None in the project, as the fault was in the manual. The tester's script reads the step.

**Cost.** With fewer than five original certifiers, an operator who sees a later round must find the disks, even if a lock did survive.
