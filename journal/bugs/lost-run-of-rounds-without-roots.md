# A lost run could not be rebuilt if its rounds had no subtree roots

**Found by** a review of the archive (a model), and shown by a test among the known issues. It was not reproduced on real processes.

**How it showed.** With two shards, one run in `leaves/` was lost, and its rounds were archived without their roots. Its signed spends were there, but the subtrees did not reach their roots, so `recover` would ask for a later backup.

**Cause.** A leaf includes its round, and a spend does not. With no roots, only each round's total is known, and nothing said how that divides among the shards.

**Fix.** The other shards' runs say it. Their leaves are counted by round, and the rest are this shard's. A run that cannot be read only makes a count too high, so counts that add up to the spends are the right ones. Otherwise the earlier guesses are tried.

**Test.** `TestALostRunIsRebuiltThoughItsRoundsHaveNoRoots` failed before, on each of its 20 seeds.

**Cost.** In that case only, the other shards' runs of those rounds are read once more.

## Two shards' lost runs

If two shards have lost their runs of the same such rounds, neither gives the other's counts.

**Fix.** The counts are now stored. A run whose leaves are not all of its last round gets an object in `tallies/`, with the number in each round. `TestTwoShardsLostRunsAreRebuiltFromTheirSpendsAndTallies` failed before.

**Cost.** One small object for each run that is written while a shard catches up. Earlier releases ignore the folder. Nothing reads a tally back or mends it, as it matters only once its run is lost.

**With no tally,** each leaf's round is limited only by how often the IDs fall before and after it. A recovery now tries every choice against its subtree's root, if that has at most 512. `TestTwoShardsLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots` failed before. Each try reads the subtree again.

**Still open** for longer runs that an earlier release wrote, until bases are past them, or whose tally is lost too. Only the last round's subtree roots can check a guess, and a sparse run of a thousand rounds leaves hundreds of choices for each leaf. `TestOpenTwoShardsLongLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots` shows that case.
