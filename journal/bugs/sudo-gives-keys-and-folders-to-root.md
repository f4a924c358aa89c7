# Under `sudo`, a gateway's key and new nodes' folders became root's

**Found by** a tester, a model, of [the fix to the operator's own files](sudo-rotate-locks-the-operator-out.md).

**How it showed.** After root's `operator rotate` or `gateway renew`, the gateway could not read `tls.key`, and could not restart. After `gateway add` or `split`, the new node could not start, and the folder's owner could not repeat the command.

**Cause.** Each command had to remember to give away what it made. Seven fixes each mended one, and each tester found the next. The gateway's key was also removed before its replacement was written, and so was a checker's.

Reading every write showed a second bug. A folder's owner could put a link in place of a lock file, a node's folder or `data`. Root then overwrote, copied or moved aside whatever it led to.

**Fix.** One rule, in `internal/sys/sudo`, for all the commands that change a network or look after a node. What root makes in a folder is that folder's user's, and root follows a user's link only to what is that user's. It opens a path one name at a time, and changes an owner only through a descriptor. The commands' own patches are deleted. A key is replaced by a rename, and a gateway's only once its certificate is written.

**Tests.** `TestNoCommandOfRootsLeavesAFileOfRootsInAUsersNetwork` and `TestAFoldersOwnerCannotSendRootElsewhere`, which need root, and `TestAGatewayIsNeverWithoutAKeyWhileItIsRenewed`. All failed before.

**Not taken.** To run the whole command as the folder's owner is shorter. But it fails where the operator's folder and the nodes' have different owners, where nodes ran as root, and where a folder is read-only.

**Cost and limits.**
- Root's commands make a few more system calls for each name in a path. Nodes do not, but for root's writes to an archive's folder.
- A user's link to a folder of root's or of another user is refused, even an innocent one.
- Settings and keys were still read through any link, [until later](sudo-reads-through-a-users-link.md).
- A kill just after a file or folder is made leaves it empty and root's. A kill between the two renames leaves a gateway's new key with its old certificate, until the command is run again.
- A new write must use that package, or `disk`, and not `os`.
