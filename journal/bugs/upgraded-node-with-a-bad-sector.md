# After the upgrade, a node with one bad sector never started

**Found by** the tester (a model) who was given the changes for failed reads. Two fixes of the same day had caused it, each right alone.

**How it showed.** A certifier or replica that the release ran on, with one unreadable block in a file that has copies, exited at every start of the new program.

**Cause.** Data that names no owner is now judged by what it holds, through a read-only view of its files. The other fix had taken that view out from under the guard that steps round bad sectors, so that `check` could say "cannot tell".

**Fix.** The judging reads through the guard, as the node would. A certifier whose newest round has been read is judged by that, whatever else cannot be read.

**Test.** `TestAnEarlierReleasesDataFitsDespiteABadSector` failed with the guard left out. **Cost.** None.

The same tester found that `TestSmallDamageToAnyFileIsMended` had become weaker when its restart was moved: its second flip undid the first in 50 of 160 restarts. The second now flips another byte.
