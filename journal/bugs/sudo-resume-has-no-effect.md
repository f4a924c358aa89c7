# `sudo keelstone resume` reported a success, and the network stayed stopped

**Found by** the tester of the operator's tools, a model.

**How it showed.** Nodes ran as a service's user, as the manual has it. After a full stop with one machine gone, root's `resume --last-state` said that each goes on. None did, and none logged why.

**Cause.** The word's file was root's, with mode 0600. The command reported what it had written, and not what the node had read.

**Fix.** The command gives that file to the user who owns the node's pid file. The command waits until the node has taken the word, and says so if it does not.

**Test.** `TestNodesTakeTheWordOfAnotherUser`, which shows the bug when it is run as root.

**What failed.** I first only made the file readable. A node opens its files for writing too, as the test showed.

**Cost.** The command waits ten seconds for a node that is paused.
