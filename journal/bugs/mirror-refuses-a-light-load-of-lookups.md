# A mirror refused a light load of lookups

**Found by** a tester of the fixes, a model. [Holding *unspent*](unspent-is-out-of-date.md) caused it.

**How it showed.** With certification of 1.5 s, a mirror that used 0.11 cores refused 5 to 7% of 1,000 lookups a second as overloaded.

**Cause.** Admission takes slow proofs of absence for a full link to the shards. At a mirror each now waits for a round.

**Fix.** A mirror has no such link, so its admission leaves that sign out. The others still count.

**Test.** The first case of `TestALateMirrorAnswersEveryLookupThatCanWaitForItsRound` failed before. The tester's script now gets 15,001 proofs of 15,001.

**Cost.** A mirror whose disk is slow no longer lowers its rate for that reason alone. That was not measured.
