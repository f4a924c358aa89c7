# An archive that went back got a run beside its chain

**Found by** a review (a model) of unreleased work, where runs gather rounds. The fixer, a model, showed it on the released code.

**How it showed.** The archive lost its last runs, and the leader wrote them again as one. A replica that had read part of the old ones found
no run where it expected the next, and mended that hole. No reader of the chain meets such a run, so nobody mends it, but listings show it.

**Cause.** Only the fresh check confirmed the last run that it had read. Another lane could meet the new chain first, as after an outage.

**Fix.** Every lane confirms the run before a hole, and only then mends it.

**Test.** `TestAnArchiveThatGoesBackGetsNoRunBesideItsChain`.

**Cost.** One read of a header for each hole.
