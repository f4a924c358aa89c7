# `check` called an emptied replica or gateway intact

**Found by** a fixer (a model), who garbled and deleted each file of each role's folder in turn.

**How it showed.** A replica with no `data/` was *intact* at round 0. So was a gateway whose `data/newest` was garbled or gone, though a cold start then waits for it. A damaged `rounds.waiting` passed too.

**Cause.** [The fix for certifiers](check-calls-an-emptied-certifier-intact.md) had not reached the other roles, and `check` never opened those two files.

**Fix.** A replica that has `has-run`, and is not marked as new or restored, must have a round. A gateway or checker that has `has-round` must have a sound `newest`. `rounds.waiting` is read.

**Tests.** `TestAReplicaOrGatewayThatHasLostItsDataIsNotIntact` and `TestAnInspectionReadsTheRoundsThatWait`.

**Cost.** None.

**What still passes.** Damage to the notes beside the data (`stamp`, `kept.sizes` and the two `synced`), to the log's `copies` and to a spare segment: none is the only copy of anything. A missing `record` passes too, as a replica need not have held one. In a read-only folder the marks are lost with `data/`, so an emptied node looks new.

**Not a wrong verdict.** A lasting bad sector gives *cannot tell* and hides other damage, since one unreadable file makes others look wrong.
