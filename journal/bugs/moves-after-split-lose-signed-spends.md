# A split and three moves in an outage of the archive lost signed spends

**Found by** the tester of the operator's changes (a model).

**How it showed.** With the archive away, a shard was split and its replicas were moved in turn. Every command exited with 0. The archive then had a gap of eight rounds, at which every mirror stops.

**Cause.** To archive a round from before a split, a replica needs its log *and* the leaves of the range that it gave away. A new replica gets the log from its peers, but not a range that has been released. `move` compared only logs, so it saw two stand-ins that could not do the work.

**Fix.** A replica reports the first index that it could really archive: past the last split whose range it lacks. The existing check then keeps the last old replica. Two neighbours went with it. A reply that came too late read as "my log starts at 0", which satisfied the check; it now means "cannot tell". And the check was skipped for a replica that was not ready.

**Not chosen.** Having new replicas copy ceded ranges while the archive lacks them. A replica that cannot reach the archive does not know where that ends, so it would copy every range that was ever ceded before it became ready.

**Tests.** `TestAReplicaWithoutACededRangeClaimsNoLogFromBeforeItsSplit`, and three cases of `TestAReplicaIsKeptWhileItAloneHasUnarchivedSpends`. One old case there asked that a replica which is down may always be moved, and now asks the opposite. My first test dropped the range by hand, which did nothing; it now splits twice and rebuilds a replica, as the tester did.

**Cost.** A dead replica cannot be moved while the archive is away, unless another's log is known to reach the archive's end. After the others have restarted in the outage, that is not known.
