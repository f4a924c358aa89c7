# In containers, deleted volumes looked like a first start

**Found by** a model's reading of the manual. The tester of the core's known bugs (a model) showed it.

**How it showed.** Every volume was deleted, and the documented first start was repeated while the archive was out of reach for a few seconds. Its `resume --last-state` also waived the archive, and a state was certified twice.

**Cause.** A read-only folder cannot record that it has run, so every first start needed the word that turns the guard off. And one word lifted every hold.

**Fix.** Empty volumes start by themselves if every node answers with no round and the archive is read and has none. So the routine step is gone. The word lifts only what a node had named: restored data first, and an archive that fails only when it is given again. If no node has any round, it cannot waive the archive at all, so an old deployment script does no harm.

**Tests.** `TestEmptyVolumesStartOnlyBesideAnEmptyArchive`, `TestTheOperatorsWordWaivesOnlyAnArchiveThatCannotBeRead`, and on real processes `TestReadOnlyFoldersNeedNoOperatorBesideAnEmptyArchive`.

**Cost.** A restored network whose archive or some of whose nodes are gone needs the word twice.

**What no fix can reach.** With no archive, or one that never got a round, deleted volumes leave the very bytes that a new network has. Whatever starts the one starts the other. With no archive that is still the operator's word. With an archive that the replicas could read but never write, it is now nobody's. A marker that is written there before the first round would close that, if a start that is interrupted just after it can be told from a loss. I did not build it.
