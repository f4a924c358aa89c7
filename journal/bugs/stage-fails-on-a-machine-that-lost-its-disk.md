# `upgrade stage` failed on a machine that had lost its disk

**Found by** the tester of the operator's tools, a model.

**How it showed.** During an upgrade, a machine that joined again offered no place until the program was staged. Staging refused, as the
service had made a folder for the old replica, whose key was lost. That folder stays until the replica is replaced, which needs a place.

**Cause.** Staging a machine wanted the key of every node in it.

**Fix.** A joined machine's nodes that have no key file are left out, and named. Naming such a node by itself is still an error.

**Cost.** A certifier whose key is brought later must be staged then, as the command says.

**Test.** `TestAMachineIsStagedBesideANodeWithNoKey`.
