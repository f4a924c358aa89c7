# A gate failed every scan if it could not read its folder's parent

**Found by** a model's lead, which a test confirmed.

**How it showed.** With the folder in a parent that the gate may enter and not list, each `Add` failed with "permission denied", in Go and TypeScript.

**Cause.** Each record syncs the parent, in case the folder is new, and a sync must open it for reading.

**Fix.** That refusal is ignored if the folder was already there. A call that has just made the folder still fails.

**Tests.** `TestAFolderNeedNotReadItsParent` and `folder.test.ts` fail without it.

**Cost.** In a parent that a gate can write and not read, the first scan fails, and later ones rely on the file system to have stored the folder's name.
