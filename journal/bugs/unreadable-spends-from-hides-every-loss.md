# An unreadable `spends-from.txt` hid every loss of signed spends

**Found by** the tester of the fixes to recovery, a model. [My fix for the oldest spends](archive-current-without-its-signed-spends.md) had caused it.

**How it showed.** Root wrote the file with mode 0600. `status` then said `current` after later spends were lost.

**Cause.** The sweep gave up at the failed read, before it listed anything.

**Fix.** It goes on from the round that it last read there. If it has read none, it logs that and starts at the oldest spends that exist, since not knowing the round must not be called damage.

**Test.** `TestLostSpendsAreReportedThoughTheRoundToKeepFromCannotBeRead`, which failed without the fix.

**Cost.** None. A loss of the very oldest spends is not reported while the file cannot be read.
