# The systemd unit locked the operator out of a shared archive

**Found by** the tester of outside contracts, a model.

**How it showed.** The nodes and the operator were different users of the share's group. The archive was `current`, and `archive check`
and `recover` got "permission denied".

**Cause.** The unit's umask took the group's rights from each new object. Even without it, folders were not writable by the group.

**Fix.** An object is given its mode after it is written, and a folder the group's rights of the archive's root, whatever the umask. The
unit's is now 0027, so that a crash between the two steps leaves the object readable.

**Test.** `TestAFoldersGroupKeepsItsRightsUnderAnyUmask`. **Cost.** One system call an object. Objects written before need `chmod -R g+rwX`.
