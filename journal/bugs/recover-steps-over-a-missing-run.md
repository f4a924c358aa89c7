# `recover` did not ask the seats for a missing run, or for torn signed spends

**Found by** the tester of the operator's tools, a model.

**How it showed.** A store lost a shard's last run but one, and the shard lost every disk before it had read that back. `recover` refused, though the seats had the spends. If only a run's signed spends were torn, it exited with 0, the seats dropped the last copy, and no new mirror could pass that round.

**Cause.** The search for recent damage went from each run to the one before it, without asking whether they meet. It read only leaves, and went past a whole run only if the roots had failed, which they do not for want of signed spends.

**Fix.** Rounds between two runs count as a damaged run, unless the later one says that the chain lacks them. A run's spends are read too. The last 64 runs are always read back, and the seats are asked only about damage.

**Tests.** `TestAMissingRunIsWrittenAgainFromTheSeats` and `TestSignedSpendsThatAloneAreTornAreWrittenAgainFromTheSeats` failed before.

**Cost and limits.** Up to 64 more runs are read for each lost shard, which is about 2 GB at the peak rate.

## Torn spends that were further back

**Found by** the author of that fix, a model, by reasoning. `TestTornSignedSpendsAreWrittenAgainAsFarBackAsTheSeatsHaveThem` showed it: with torn spends 67 runs back, the recovery succeeded and left them so. Seats hold that many after any start of a large shard.

**Cause.** The search passed 64 whole runs only if the roots had failed.

**Fix.** After each 64 whole runs it asks whether the seats still have the next, and goes on if they do. That replaces the second search.

**Cost.** A recovery reads back all that the seats still keep, and up to 64 runs more.

**What remains.** Only `recover` reads the seats' copies. Running replicas mend from their logs, which they hold for a minute longer than the seats usually hold theirs.
