# One idle node let a copy of the network's folder spend a state twice

**Found by** the tester of the operator's tools, a model.

**How it showed.** A stopped network's folder, with its archive inside, was copied with `rsync`. It ran on without one certifier, and the copy was put back the same way. The replicas asked nothing, and a state was certified twice.

**Cause.** [The guard for such a copy](default-archive-goes-back-with-its-folder.md) was off if any one peer was on its original files. `rsync` leaves alone the files of a node that has not run, and such a node knows nothing of the later rounds.

**Fix.** It now takes the vouchers that restored data needs: four certifiers on their original files. At least two of those signed every round.

**Test.** `TestOnlyVouchersShowThatACopyIsTheNewest`, which failed without the fix.

**Cost.** After a full stop in which most of shard 0 and four or more certifiers were copied, with the archive in the network's folder, the replicas need `resume` once.
