# A copy of the nodes and their archive certified a state twice

**Found by** a tester of the last fixes, a model.

**How it showed.** A stopped folder with the nodes and the archive was copied, the network ran on, and the copy was put back. The replicas saw that their data was a copy, and still went by the copied archive. Either the nodes had been moved to a folder with no `network.json`, or the archive was named through a link.

**Cause.** A replica guessed from paths whether the archive lay in the network's folder. [An earlier fix](copy-of-a-hosts-folder-spends-twice.md) had only widened the guess.

**Fix.** The guess is deleted. A replica on copied data that too few peers vouch for goes by no archive that is a folder. Asking for the same file system would have missed a disk that is mounted within what was copied.

**Test.** `TestCopiesGoByNoArchiveInAFolder` failed before. It replaces the two tests of the guess. The test that a copied network starts with no operator had its archive beside the network's folder, which is this bug's layout. It now uses S3, as `TestAWholeNetworkThatWasCopiedStartsWithNoOperatorOnS3`.

**Cost.** A whole network that is copied now waits for `resume --last-state` even if its folder archive was not copied, as on NFS. An archive on S3 is still trusted, so one that is put back with the nodes is [not seen](../going-back-unseen.md).
