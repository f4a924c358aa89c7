# A rotation from a plain old copy lets a retired key back in

**Found by** the model that fixed [the same after `restore`](retired-node-answers-its-way-back-in.md).

**How it shows.** The operator removes a gateway, goes back to an earlier copy of its folder that `restore` did not make, and rotates. Whoever has the gateway's machine starts it with the new `operator.json`. The certifiers then list the retired key again.

**Cause.** A rotation undoes what another copy of the keys did, as that may have been a thief. Only `restore` marks a folder as one that may have forgotten its own changes. A plain copy looks just like a folder whose keys were stolen.

**Fix.** The rotation asks for `--keep` or `--bring-back` whenever a retired key answers from another machine. The mark that `restore` left is gone.

**Not chosen.** Telling a copy by a stamp, as certifiers do. A snapshot keeps that, and the original is just as outdated once a copy has made a change.

**Test.** `TestARotationFromAPlainOldCopyLetsNoRetiredKeyBackIn` failed before. `TestRotationOnManyMachines` and `TestRotationSurvivesACrashAtEveryStep` now give the flag.

**Cost.** After a theft on many machines, the command stops once for that flag. The nodes already refuse the old key by then.
