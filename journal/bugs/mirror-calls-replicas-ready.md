# A mirror called replicas ready

**Found by** a fixer (a model), looking for how `status` could say ready beside paused rounds.

**How it showed.** At a mirror, the status named a ready replica for each shard and no other node, even with the whole network down. So `status --require all` passed there.

**Cause.** A mirror plays one replica of each shard for its gateway, and always announced it as ready.

**Fix.** It calls none ready, as it knows nothing of the nodes.

**Test.** `TestAMirrorCallsNoNodeReady`.

**Cost.** `status --require` always fails at a mirror.
