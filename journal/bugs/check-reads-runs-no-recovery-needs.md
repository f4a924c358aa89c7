# `archive check` called a mended archive damaged for up to a day

**Found by** the archive's tester (a model).

**How it showed.** Shard 0 lost a run, and wrote new bases past it. The check failed until shard 1's bases were renewed too.

**Cause.** A shard may once have owned any subtree above its range, so its chain was read from the oldest base of all those.

**Fix.** The cut of a base's own round shows whether the shard can have owned that subtree since.

**Test.** `TestAShardsLostRunIsNoDamageOnceItsOwnBasesArePastIt`.

**Cost.** One more round is read, or after a split one for each base.
