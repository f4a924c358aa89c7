# `archive stop` in a full stop let `recover` pass the archive

**Found by** the tester of the fixes to `recover`, a model. It is a hole in [one of them](archive-stop-lets-recover-fork.md).

**How it showed.** With only a gateway up, the operator ran `archive stop`. On old disks, `recover` then certified rounds again that the
former archive had.

**Cause.** The command notes the round at which a place is left, so that `recover` can skip a place that the network has gone on from.
It noted round 0 when it did not know the round: the very mistake that these fixes are about.

**Fix.** It notes that it does not know, and such a place is always read.

**Test.** `TestAnArchiveThatWasLeftAtAnUnknownRoundIsNeverTakenForOld`, written with the fix. The script failed before and passes now.

**Cost.** If that place is gone, each later recovery from a full stop needs `--without`.
