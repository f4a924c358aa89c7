# A change stopped half done at a read-only folder

**Found by** a tester of the recent changes, a model.

**How it showed.** Without root, `gateway remove` published its roster and then failed with "permission denied". So did every later change.

**Cause.** To move a folder to another parent needs the right to write in it. `move`, `recover` and the other removals move folders in the same way.

**Fix.** If the move is refused, the folder's owner makes it writable, and tries again.

**Test.** `TestAReadOnlyFolderIsRetired`, which failed before. Root skips it.

**Cost.** The retired folder stays writable. One that is a mount, or another user's, must still be moved by hand.
