# A key that was withdrawn before the upgrade came back

**Found by** the tester of the gateway's fixes, a model. It is a gap in [the fix for old lists](old-checkers-file-revives-withdrawn-key.md).

**Cause.** Lists of earlier releases all have serial 0, so none was kept, and any replaced any other.

**Fix.** The first list that a folder sees is kept, and only a higher serial replaces it.

**Test.** `TestOneEarlierReleasesListDoesNotReplaceAnother`. **Cost.** A list that the last release signs after the upgrade is ignored.
