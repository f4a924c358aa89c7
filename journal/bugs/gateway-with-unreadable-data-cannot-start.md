# A gateway that may not open `data/` did not start

**Found by** the tester of the fixes to files (a model). The release served.

**How it showed.** With `data/` at mode 0, the gateway exited and blamed `data/node/roster.json`.

**Cause.** Two fixes met. A path that cannot be looked up now counts as there, so the folder was taken for a read-only one that keeps its roster in `data/`. And the new lock on `data/` made any failure to open it fatal.

**Fix.** A writable folder does not look for its roster in a `data/` that it may not open, and a gateway goes on without the lock. It would then have held up the first start, as a node that cannot read its round. It does not if it has never stored one, and no node has any.

**Tests.** `TestAGatewayDoesWithoutADataFolderThatItMayNotOpen` and `TestAGatewayThatMayNotOpenItsDataHoldsNoFirstStart`.

**Cost.** At a later full stop it is waited for, until its folder is mended. An earlier release may have stored a round there, and left no note of that.
