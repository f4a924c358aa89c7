# `backup` refused a node that had just become ready

**Found by** a model that had it as a lead. A script on real processes then showed it in two runs of three.

**How it showed.** On a new network, `backup` was run as soon as `/readyz` passed. Three or four certifiers were refused: each "has run, but its data/ holds no round, as when a disk is lost".

**Cause.** A founding certifier records that it has run before its first vote, and is ready before that. Until round 1 is stored, its folder looks like one that [has lost its disk](nightly-backup-of-empty-disk-evicts-good-ones.md).

**Fix.** `backup` gives a running node 10 s to store a round. It refuses as before after that. Trusting a running node that has no round was not taken, since one whose `data/` was emptied under it looks the same.

**Test.** `TestANodeThatIsReadyJustBeforeItsFirstRoundIsBackedUp` failed before.

**Cost.** A running node that has really lost its disk is refused 10 s later.
