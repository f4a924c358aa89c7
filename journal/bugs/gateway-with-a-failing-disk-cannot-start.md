# A gateway whose data disk failed did not start

**Found by** the tester of the core, a model, on real processes.

**How it showed.** With reads under `data/` giving EIO, the gateway exited and blamed `data/node/roster.json`, which had never existed. The manual says that it serves without its data.

**Cause.** [The earlier fix](gateway-with-unreadable-data-cannot-start.md) covered only a refused permission.

**Fix.** A gateway in a writable folder does without `data/` after any failure to look into it, or to list it. Other roles still stop: a folder that was once read-only keeps a seat's approvals and moves there.

**Test.** `TestOnlyAGatewayDoesWithoutADataFolderThatFails` failed before.

**Cost.** As before, a later full stop waits for it. A gateway whose folder was once read-only starts on that folder's older roster, until its peers give it the newer.
