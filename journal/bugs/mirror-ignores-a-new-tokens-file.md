# A mirror on loopback ignored a new `tokens.json`

**Found by** the clients' tester, a model.

**How it showed.** Anyone could still download the tree after a `tokens.json` that forbade it was put in the folder. And one start without
the file opened the mirror to all.

**Cause.** It chose at its start between that file and a second, open one, and took a missing file for "never had any".

**Fix.** There is one file. The first start writes it as open, if there is none, and notes that the folder has served.

**Test.** `TestAMirrorIsOpenOnlyUntilItHasHadTokens`.

**Cost.** A folder that first served off loopback is not open when it later listens on loopback.
