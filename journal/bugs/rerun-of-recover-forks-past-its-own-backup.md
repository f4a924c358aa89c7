# A rerun of `recover` certified a round again, though its backup had later ones

**Found by** a model that tested the recovery's fixes.

**How it showed.** On a network with no archive, `recover --backup` was killed once it had published its roster, and the certifiers came back on a snapshot. The same command then had a round certified a second time. All seven certifiers held a fork, and the network stopped.

**Cause.** A rerun takes no new look and does not read its backup. It hears only the archive and the nodes. The round that the first run had seen was only in memory.

**Fix.** The pending change stores that round, and a rerun refuses certifiers that are behind it.

**Test.** `TestAResumedRecoveryRemembersTheRoundAndWhichShardsWereSilent` failed without the fix.

**Cost and limits.** No new wait. The stored round is that of the look before the roster was stored. A snapshot taken after that look passes this check, and only the archive and the nodes can show that it is behind.

**What failed.** The stored round then came first in the refusal, and hid the archive that had the rounds.
`TestNeitherARerunNorAStoppedArchiveLetsOldCertifiersGoOn` showed that in CI. The refusal now names it last.
