# `export` left out every imported state

**Found by** the tester of clients and imports (a model).

**How it showed.** A network was moved by `export --from 0` and `init --import`. The export had 1 of 4 leaves, and the other three states were spent again.

**Cause.** It listed the rounds after `--from`, which cannot be below 0, so no export had the genesis.

**Fix.** With no `--from`, or with 0, it lists round 0 too. A new flag would have left the usual command wrong.

**Test.** `TestArchiveMirrorAndExport`.

**Cost.** `--from 0` prints more on a network that began with leaves. Each line has its `round`.
