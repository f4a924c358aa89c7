# `sudo keelstone certifier approve` under umask 077 gave no consent

**Found by** the tester of the operator's tools, a model.

**How it showed.** Each `approve` exited with 0, and left an `approved.json` that only root could read. `certifier replace` then shut the old key out and waited, with six seats left.

**Cause.** [The earlier fix](sudo-checker-approve-takes-the-seat-out.md) gave the node only the files that are always private. These depend on the umask.

**Fix.** Every new JSON record in a folder now goes to that folder's user. That also covers a first `checkers.json`, `operator.json` and `up.json`. So does a gateway's first copy of `tokens.json`. A file that is replaced keeps its owner, as before.

**Test.** `TestTheFilesThatRootAddsToANodesFolderAreTheNodes`, which needs root, failed before. **Cost.** None.
