# Approving a checker on an old folder revived another's key

**Found by** the author of [the fix for old folders](old-folder-revives-withdrawn-approvals.md), and pressed by its tester. Both are models.

**How it showed.** A key was withdrawn, and the certifier's folder went back to before that. Its operator approved another checker, and then started it. The withdrawn key was approved again.

**Cause.** The command signed the folder's whole list with a serial from the clock, which outranks the withdrawal. It took a floor that it had not seen for none.

**Fix.** If the data is empty, restored or a copy, an approval that only adds to old entries takes the serial just after the old list's. So it counts if that list was the present one, and otherwise falls under the peers' floor with it.

**Not chosen.** Refusing, or starting from an empty list. A folder for a container is edited where there is no data at all.

**Test.** `TestApprovingACheckerOnAnOldFolderBringsBackNoOther`.

**Cost.** No format changes. After an old copy, the approval must be given again.

## Withdrawing or replacing

[That](new-key-from-a-spare-folder-revokes-nothing.md) must outrank every copy, so on an old one it still signed the other entries anew.

**Fix.** Unless a certifier that has caught up runs in the folder, such a list has only the keys that the command was given. It prints the command that approves each other one again. A folder at rest does not count as current, since a snapshot keeps its stamp.

**Rejected, on paper.** Numbering a withdrawal just after the old list, as an addition is. A later addition in another copy would then outrank it. Having the peers keep each withdrawn key would cost nothing in use, but changes the protocol.

**Test.** `TestWithdrawingACheckerOnAnOldFolderBringsBackNoOther` failed before. `TestANewKeyFromASpareFolderRevokesTheOld` used to require that the other keys stay, which is this bug.

**Cost.** One more command for each other checker, in a stopped certifier's folder or a container's.
Both rules have since given way to [revoking keys](../revoking-keys.md), which removes both costs.
