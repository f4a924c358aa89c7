# With no archive, `recover --backup` refused because of a locked round

**Found by** the tester of the first fixes to `recover` (a model).

**How it showed.** Every replica was killed under load and backed up. If a round with spends was locked just then, the command said that the checkers keep none.

**Cause.** A backup's log was asked for a round only if there was an archive. That looked like one needless condition, but it hid a gap. The locked round is certified after the new replicas' folders are written, and they get its leaves from the archive. Without the condition, the command would have shut the old replicas out, and then hung.

**Fix.** The leaves of locked rounds go with the backup's, in the first new replica's `data/locked-leaves`. A locked round may still be passed over, so the replica tries each choice against the certified roots.

**Test.** `TestABackupsLogGivesTheLeavesOfALockedRound`, which got the old refusal.

**Cost.** That file stays, with a few rounds' leaves. A follower's log may not reach the locked round, and the refusal then asks for another replica's backup.
