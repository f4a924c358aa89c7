# Three seats' word let a start go past archived leaves

**Found by** a [second reader](../reviews/leases.md#limits-that-remain) (a model), who left it as a limit.

**How it would show.** The archive has the leaves of round 10, and not its certificate. Two liars and one honest seat say that they had locked it, and the other four seats are on snapshots. A quorum start goes on, or `resume` is offered. The four and the liars then certify another round 10.

**Cause.** Three locks keep a rival out only if all three are honest. Three claims show only that one honest seat has the lock.

**Fix.**

- In a quorum start each seat counts the three itself. So it has heard the honest one, and [now adopts its lock](a-lone-lock-beside-six-snapshots.md) before it votes.
- For `resume` it is a replica that counts, and the seats may have started without that one. So the replica also needs five seats to say that they have the lock by now. Three of those are honest.

**Tests.** `TestNoWordPassesArchivedLeavesUntilFiveSeatsHaveTheirLock`, and the case "on a quorum" of `TestSnapshotsKeepARoundThatOneSeatHasOnlyLocked`.

**Cost.** One optional field. If a seat with the lock comes after the others have started, they must be restarted to take it before `resume` takes effect. A first draft did not offer the word until then, so one `resume` on every node was not always enough.

**What remains,** with five or more seats lying or on snapshots: the lock that survives may be of an abandoned attempt at that round. Its number is compared with the archive's, and not its leaves.
