# `sudo keelstone restore` into a new folder locked the node out

**Found by** the tester of the operator's tools, a model.

**How it showed.** The command exited with 0, and the node, run as the service's user, could not open `config.json`.

**Cause.** Restored files go to the owner of the node's folder, and root had just made that.

**Fix.** A node's new folder goes to the owner of the folder that it is made in. The operator's stays root's.

**Test.** `TestANodesFolderThatRootRestoresGoesToTheOwnerOfItsParent`, which needs root, failed before.

**Cost.** If root restores a node under some user's folder, that user can read its key.
