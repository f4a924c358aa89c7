# A certifier that no replica reaches stays ready

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A firewall parts two certifiers from the replicas. After 30 s they pass `/readyz` and `status --require all`. One other certifier is stopped, as for an upgrade, and rounds stop.

**Cause.** `inTouch` in `internal/certifier/learn.go` counts a round learned from a peer, or two peers' answers, though rounds go on without this seat's vote.

**Test.** `TestOpenACertifierThatNoReplicaReachesIsNotReady`, in `internal/certifier`, is expected to fail.
