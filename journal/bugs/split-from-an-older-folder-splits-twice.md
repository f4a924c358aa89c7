# `split` from an older operator's folder split twice

**Found by** a model, as a lead, and shown by the commands on a simulated network.

**How it showed.** `split --shard 0` was killed, and the nodes finished it. The operator's folder was restored from before, and the same command was run again. It split the shard a second time, which cannot be undone.

**Cause.** The [memory of an interrupted change](a-change-is-known-only-by-its-words.md) is in the folder that began it.

**Fix.** If a shard's last split was made by another copy of the folder, `split` needs `--at`. It names the value for that split, and the one for another.

**Test.** `TestASplitThatIsRunAgainFromAnOlderFolderSplitsOnce` failed before.

**Cost.** One flag, once, after such a restore.

**The same elsewhere.** `grow` names its result, so a repeat changes nothing. A repeated `move`, `gateway add` or `checker add` from such a folder is a second change. It says that it took a newer roster, passes the usual checks, and can be undone, so it was left.
