# `/readyz` passes on a certifier with no room for spends

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Two certifiers have 100 MiB free, so they attest nothing. `/readyz` gives 200 and `keelstone_node_ready` is 1. A third is stopped, and every spend is refused.

**Cause.** The certifier's `sendStatus` calls `NoteShortage`, and its `Ready` and `Status` do not.

**Test.** `TestOpenACertifierWithNoRoomForSpendsIsNotReady`, in `internal/certifier`, is expected to fail.
