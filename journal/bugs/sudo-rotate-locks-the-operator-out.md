# `sudo keelstone operator rotate` locked the folder's owner out

**Found by** a tester of the last fixes, a model.

**How it showed.** The command exited with 0, and left `node.key`, `network.json` and `operator.json` as root's. The owner's commands then failed with "permission denied".

**Cause.** The files are made in a scratch folder of root's and renamed into place, so they did not keep the owner of those that they replaced.

**Fix.** The scratch folder goes to the owner of the operator's key before the rotation commits to it.

**Test.** `TestARotationByRootLeavesTheOperatorItsFiles`, which needs root, failed before. **Cost.** None.
