# Failing load scenarios were left out whole

**Found by** a model that read the tests' history.

**How it showed.** `hung-disks` was required until it failed, and was then moved behind `-open` with five others (501afeb). Nothing played those six, so their targets that were met could break unseen. `hung-disks` also judged only what was sent after its first 5 s, and most of its lost spends are sent before that.

**Cause.** A scenario could be marked only as a whole, and marking it turned it off.

**Fix.** Every scenario is played. `test/sim/load/known.go` lists each missed target, and all others are required. A run of five seeds says `NOW PASSES` of a listed target that none missed. `hung-disks` judges the whole spell too. The product is unchanged, and still misses them.

**Tests.** `TestTargets`, `TestAKnownMissExcusesOnlyItsOwnTargetAndSeeds`.

**Cost.** Seven more scenarios in each run of the tests, under a minute of one core.

**A limit.** In the scenarios that miss a target on most seeds, that target is excused on all. Any change to the product sends a run another way, so a seed that meets it does so by luck.
