# `check` called an emptied certifier intact

**Found by** the author of an earlier fix to `check`, and shown by a tester. Both are models.

**How it showed.** One stopped certifier's `data/` was empty, and another had lost `data/kept` and `data/kept.sizes`. Both were *intact*.

**Cause.** Only files in `data/` were taken to show that the node had run, and nothing asked for `kept`.

**Fix.** `has-run`, beside `data/`, shows it too. A certifier that has it, and is past round 1, must have `kept`. Neither holds for data that is
marked as new or restored, since a backup may rightly lack those files. Nor is `kept` required beside a ballot of an earlier release.

**Test.** `TestACertifierThatHasLostAllOfItsDataOrItsKeptFilesIsNotIntact`.

**Cost.** A certifier that is killed between first catching up and first keeping a round is called damaged. The advice is then to keep its data and start it.

**What remains.** A kept file that is lost together with its note in `kept.sizes`, while the folder stays, looks like one that was released.
