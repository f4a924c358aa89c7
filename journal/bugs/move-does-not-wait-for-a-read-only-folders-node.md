# `move` did not wait for the old process of a read-only folder

**Found by** a tester of the recent changes, a model.

**How it showed.** A paused replica was moved. When it woke, it replaced its successor's roster and stamp. No loss was seen.

**Cause.** The command looked for the pid file beside `data/`. A node in a read-only folder keeps it in `data/node`.

**Fix.** It finds the file as the other commands do. No other command had the mistake.

**Test.** `TestAReadOnlyFolderIsNotRetiredWhileItsNodeRuns`, which failed before.
