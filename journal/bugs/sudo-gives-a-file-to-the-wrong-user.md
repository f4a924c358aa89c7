# Under `sudo`, a file went to the folder's owner, who was not the node's user

**Found by** a tester, a model, of [the one rule for root's writes](sudo-gives-keys-and-folders-to-root.md), which caused it.

**How it showed.** On a volume of root's that the node writes by its group, `resume --last-state` was never taken, and the network stayed down.
In a folder of an administrator's, `checker approve` exited with 0, and the checker could not read its key.

**Cause.** The rule asked the node's key and pid file only in a folder of root's, and `data/` holds neither. The patches that it replaced had asked them first.

**Fix.** A key that only its owner can read, or else a pid file, names the node's user in anyone's folder. `resume` gives its file in `data/` to that user too.

**Tests.** `TestANodeTakesRootsWordOnAVolumeOfRoots` and `TestRootGivesANewKeyToTheNodesUserInAnothersFolder`, which need root. Both failed before.

**Not taken.** To change the owner after `Create`, as before. That would also give away an existing file that a user had linked to the temporary name.

**Cost.** Two more system calls for each new file.
