# Replicas with one flipped bit each never mended one another

**Found by** the tester of a shard's core (a model).

**How it showed.** Each of three replicas had a bad page in another subtree. All logged "no peer can supply the leaves yet" for ever.

**Cause.** Damage unloads the tree, and only a replica with a loaded tree served leaves. Each also asked for the newest round, which none could reach without loading.

**Fix.** A replica serves whatever its store holds while it loads. It asks for a damaged subtree at the round of its own disk, and replays its log from there. The one that is furthest back can always be served, and then serves the others. Serving alone would not have been enough.

**Test.** `TestReplicasThatEachHaveADamagedSubtreeMendOneAnother`, with three running and with two, which failed before.

**Cost.** A mended replica replays the few dozen rounds that it would after a restart.
