# A running certifier could not be backed up

**Found by** `TestRestoredNodesCatchUpBeforeTheyServe`, which I ran only after I had landed [the change that caused it](power-cut-outruns-a-current-archive.md).

**How it showed.** `keelstone backup` of a running certifier failed with "create kept/…: file does not exist".

**Cause.** It copies all of `data/` into memory to check it, and knew of no folder there.

**Fix.** It leaves out `data/kept`, whose files may be large and are deleted within seconds. A stopped node's backup has them.

**Cost.** A certifier that is restored from such a backup has lost its copies, as it has lost its newest votes.

## It came back with the next folder

**How it showed.** Once a shard has stopped, seats write `data/stash/`. `backup` then failed in the same way for 16 certified rounds, or a whole pause. Its message told the operator to stop a sound seat, just after an outage.

**Cause.** The first fix listed the folders to leave out, so each new one had to be remembered. Every error, even a refused read, was also reported as damage.

**Fix.** A running certifier's state is the files at the top of `data/`, and `backup` enters no folder. Only a copy that fails to verify is called damage, and the advice is to wait until the other six are ready.

**Not taken.** Adding `stash` to the list, which is the first mistake again. Copying unknown folders: their files vanish as they are read, and may be large. If state ever moves into a folder, a backup would lack it. That is safe, since a restored certifier takes its lock and marks from its peers.

**Tests.** `TestARunningCertifierIsBackedUpWhateverFoldersItHas` and `TestOnlyDamageIsBlamedOnARunningCertifier` failed before.
