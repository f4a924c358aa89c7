# `recover` waited for a handover's round that only the archive or a backup had

**Found by** reading, by the model that fixed [the hang before it](recover-sequences-in-a-finished-epoch.md).

**Cause.** The look asked only nodes for that round, and backups were unpacked after it.

**Fix.** After five seconds without it, the look and the enactment ask the archive and the backups, which are unpacked then.

**Test.** `TestAHandoversRoundThatNoNodeHasComesFromTheStores`. It covers the look. The reading of the stores was not tried on real processes, as it takes a liar at the moment of a handover.

**Cost.** None otherwise.

**Still open beside it.** With several shards, a lost object in `leaves/` whose rounds were archived without their roots is rebuilt by a search that can fail. A backup from after that object makes it needless. An earlier one lacks those rounds, and so cannot help. I tried nothing for it.
