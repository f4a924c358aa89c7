# `status` called a short archive current in a pause

**Found by** two testers (models), as a lead. A fixer (a model) reproduced it.

**How it showed.** The archive took no spends, and rounds paused just after one was certified. `status` said *current*, and would have for as long as the pause lasted.

**Cause.** The 10 s that an archive may lag were counted in rounds, and those had stopped.

**Fix.** In a pause, an archive that lacks any round is *lagging*.

**Tests.** `TestAnArchiveThatLacksTheLastRoundsBeforeAPauseIsNotCurrent`. `TestAWholeArchiveIsCurrentInAPause` is its control.

**Cost.** None. The metric of the lag still counts rounds.
