# An empty archive was `current`

**Found by** the archive's tester (a model).

**How it showed.** In 19 of 24 moves, the first `status` after `archive set` said `current`, while the new place had no base.

**Cause.** A replica's report did not name its place, so the gateway summed up reports of the old one.

**Fix.** `wire.Archived` names the place, and counts only where the roster names the same. The same mistake was in two more readers: a replica trimmed its log on a peer's report of another archive, and the seats freed [what they keep](power-cut-outruns-a-current-archive.md).

**Tests.** `TestAReportOfTheOldPlaceDoesNotMakeTheNewOneCurrent` and `TestOnlyMostReplicasWordOfTheRostersArchiveFreesASlice`.

**Cost.** The place's name in each status message.

**Wrong guess.** I had `archive set` wait for the gateways too, and took that out again: its survey already gives the roster to every node that answers.
