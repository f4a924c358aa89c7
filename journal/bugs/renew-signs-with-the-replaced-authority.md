# `gateway renew` signed with a replaced authority

**Found by** the tester of the operator's tools (a model).

**How it showed.** From an operator's backup made before a rotation, the command exited with 0, and every client then refused that gateway.

**Cause.** It publishes no roster, so it was the one command that did not check the folder's key. **Fix.** It does. A folder that has not been given the new `operator.json` cannot know, as the command asks no node.

**Test.** `TestAFolderFromBeforeARotationRenewsNoCertificate` failed before. **Cost.** None.
