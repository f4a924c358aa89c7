# `recover --backup` certified rounds again when the archive could not be read

**Found by** the archive's tester (a model).

**How it showed.** Every node went back to an old copy while the archive was out of reach. `recover --shard all --backup FILE` printed "going on with backups alone", exited with 0, and 24 of 24 spent states were certified again with other payloads.

**Cause.** Any error in opening the archive was dropped if there was a backup. With no archive its newest round counted as 0, so the check that the committee is not behind it passed.

**Fix.** That branch is deleted: a network that names an archive is recovered only with it. The same guess was made in three more places.
- The check read only the rounds and the *lost* shards' leaves. It now takes the last round of any object: every shard's leaves and spends, and the bases.
- A share that was unmounted after the archive had been opened left an empty folder, in which every object was "missing" and every listing empty. A folder without `archive.json` is now an outage for reads, as it was for writes.
- A later round on another shard's replica was ignored. It is now held against the committee as the archive's is.

**Tests.** `TestNoBackupStandsInForAnArchiveThatCannotBeRead`, `TestEveryKindOfObjectShowsHowFarTheNetworkGot` and `TestAMissingFolderIsAnOutage`.

**Cost.** An operator whose archive is gone for good must say so first, with `archive set` or `archive stop`. Each look lists the 256 subtrees' bases. The buckets' common test read a missing object before it had written the label, and now does so after.
