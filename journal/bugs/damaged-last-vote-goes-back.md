# Damage to both copies of a vote took the certifier back

**Found by** a review of the stored files (a model), and left open by [the work on failed reads](../failed-reads.md). It was shown only in a unit test.

**How it showed.** With a sector zeroed in each copy of a cell's last write, past the first, the cell gave the value before, and no error. A certifier would forget a vote or a mark, and not know.

**Cause.** Two copies that were begun and are not whole were called a torn write. The journal had argued that one sync cannot tell that from damage.

**What failed.** I first built the second sync that the argument asked for: one slot, a sync, the other slot, a sync. It closed the case, and the simulated load then missed a target: with weak certifiers the longest wait for a proof was 5.7 s, against 5.5. The test that one sync serves many shards' marks failed too. Next I wanted to spot a tear by its blocks all being valid codewords. Blocks of 255 bytes straddle sectors, and zeros are a codeword.

**Fix.** The argument assumes that a sector which never arrives looks like a damaged one. That is so only for a write over zeros. Each sector of a copy now holds two blocks and a stamp of the write's sequence, and a new file is stamped throughout. A tear is believed only on proof: a sound sector with another write's stamp. Without that the certifier counts as having lost state. Votes and marks still take one sync.

A second case turned up on the way. A node that was killed between its two copies read the new value from one, acted on it, and went back if that copy was then damaged. A cell whose copies differ is now written again when it is opened.

**Tests.** `TestNoDamageTakesAVoteBackUnnoticed` and `TestAVoteThatWasReadFromItsOnlyCopyStays` fail without it. `TestNoPowerLossIsTakenForALostVote` guards the other side. The simulation's power losses tear cells already, and got no new theme.

**Cost.** A new layout, version 4, which each cell takes when it is first opened, so the fourth release refuses such data. On a disk too full for a new file the value is rewritten in place, and a tear past its end can then count as lost state. So can a tear that hits only sectors last written a multiple of 256 writes before. A drive that acknowledges a write and drops some of its sectors still looks like a tear.
