# A rerun of `recover --shard 1` certified a round again past a silent shard 0

**Found by** a model that tested the recovery's fixes.

**How it showed.** The command was killed once it had published its roster. The certifiers and the archive then went back to before an earlier recovery of shard 0. The rerun found that restart awaited again, and had rounds certified in shard 0's place.

**Cause.** The command waits for silent replicas only if it names shard 0, but it sequences whenever shard 0's restart is not in the certifiers' cut. A rerun skips the look that would refuse.

**Fix and test.** Those of [its sibling](rerun-of-recover-forks-past-its-own-backup.md): the first run saw a round after that restart, and the rerun now refuses certifiers that are behind it.
