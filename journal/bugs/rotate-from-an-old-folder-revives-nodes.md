# `operator rotate` from an old folder let retired keys back in

**Fixed. Found by** a tester, a model.

**How it showed.** The operator removed a gateway, deleted its folder, and later rotated the keys from an older backup. The gateway's key was in the roster again, though its machine might have been sold or stolen. The same went for a removed checker, and a moved replica.

**Cause.** The folder takes any change that it did not make for a thief's, and undid it. It waited 20 s for the old node to start, and then listed its key without having seen it.

**Fix.** Such a key comes back only if its node answers to the new operator's key, or, on one machine, if its folder is there. Otherwise a gateway or checker stays removed, and a replica's name goes to a key that nobody holds, until it is moved. The command says which.

**Test.** `TestARotationFromAnOldBackupLetsNoRetiredKeyBackIn` failed before.

**Cost.** A node that a thief retired, and that is started on its machine after the command has stopped waiting, must be added or moved anew.

**Still open.** If half or more of a shard's replicas are unseen, their old keys still come back. After a theft those folders may hold the only honest copy, and a late start is the only way to take the shard back, so shutting them out could lose spends. I also weighed stopping to ask, as for the archive. That would leave a thief's roster in force meanwhile, and [a lost folder must need no flag](force-for-a-lost-folder.md). `rotate-from-an-old-folder-revives-most-of-a-shard` shows it.

**Limits.** Whoever holds a retired node can still answer, if given the new `operator.json` during the rotation, so a restored folder [now asks](retired-node-answers-its-way-back-in.md). A certifier whose replacement was not yet approved gets its name back, as its key still holds the seat.

**The last case is closed.** The cause was that an eviction gave a name back without looking. It now asks the old replica at that moment, and gives the name to a new one if there is no answer. A key that nobody holds would not do here, as the next stranger goes only once a majority is ready without it. The fear of losing spends was misplaced: a stranger still goes only when its shard can spare it. Only `--force` or `--abandon` can now shut out an old folder that had the only copy, and `recover` can then be given a backup of that folder. The new replica avoids the machines of replicas that were moved away. `TestARotationListsNoRetiredKeyEvenIfMostOfAShardWasMoved` replaces the script.
