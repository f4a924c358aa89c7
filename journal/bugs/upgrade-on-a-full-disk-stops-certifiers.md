# An upgrade on a full disk stopped a certifier

**Found by** the tester of the fixes to disks and links, a model. [The stamps on a cell's sectors](damaged-last-vote-goes-back.md) caused it.

**Cause.** Stamps leave a released file with a little less room than the certifier asks for. So it had to be made anew, and was never
rewritten in place. The test's cell was too small to shrink.

**Fix.** On a full disk it is rewritten in place if its present value fits. The next start with room makes it larger.

**Test.** `TestAReleasedCellThatIsNowTooSmallOpensOnAFullDisk`.

**Cost.** Until then, a value within 1% of the largest, which takes 256 shards, would not fit.
