# A running certifier could not be backed up

**Found by** `TestRestoredNodesCatchUpBeforeTheyServe`, which I ran only after I had landed [the change that caused it](power-cut-outruns-a-current-archive.md).

**How it showed.** `keelstone backup` of a running certifier failed with "create kept/…: file does not exist".

**Cause.** It copies all of `data/` into memory to check it, and knew of no folder there.

**Fix.** It leaves out `data/kept`, whose files may be large and are deleted within seconds. A stopped node's backup has them.

**Cost.** A certifier that is restored from such a backup has lost its copies, as it has lost its newest votes.
