# A copy of a network's folder made with `--hosts` certified a state twice

**Found by** the tester of the operator's tools, a model.

**How it showed.** The archive was at `net/archive`, and the nodes ran from `net/MACHINE`. The stopped folder was copied, the network ran on, and the copy was put back. The replicas went by the copied archive.

**Cause.** A replica on copied data distrusts an archive in the network's folder, and took its own parent for that folder. With `--hosts` the parent is the machine's.

**Fix.** The folder above that counts too, if it has a `network.json`.

**Test.** `TestAnArchiveBesideAMachinesFolderIsInTheNetworks` failed before. It went with the guess, which [a later fix deleted](copy-with-the-archive-spends-twice.md).

**Cost.** Such a copy now waits for `resume --last-state`, as one without `--hosts` does.
