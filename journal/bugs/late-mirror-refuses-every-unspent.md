# A late mirror refused every *unspent*

**Found by** a tester of the fixes, a model. [Holding *unspent*](unspent-is-out-of-date.md) caused it.

**How it showed.** With certification of 3 s and an archive that was 1.2 s late, 40 lookups of 40 were refused, though every round reached the mirror.

**Cause.** The mirror refused all waiting lookups whenever its newest round was over 5 s old. Each round was that for an instant, just before the next came.

**Fix.** Lookups wait as long as the newest round came in the last 5 s, and was under 5 s old then. What they are answered from is unchanged.

**Test.** The second case of `TestALateMirrorAnswersEveryLookupThatCanWaitForItsRound` failed before. The tester's script now gets 22 answers of 40,
and 35 with certification of 3.5 s and a prompt archive.

**Cost.** When an archive stops, a lookup can wait for up to 5 s after the last round came, rather than after it closed.

**Left.** A lookup that needs over 4 s and a round is still refused. Its message blamed the shard, and now says that the mirror is late (`TestAMirrorThatIsTooLateSaysSoAndBlamesNoShard`). That was 16 of those 18 refusals.
The other two came at once, as *lost touch*, and were not looked into. With rounds of 20 s, the wait can outlast the 15 s that `keelstone lookup` allows by default.

**Why that stays.** A mirror that is 5 s late has nothing that shows a state unspent as of the lookup until 5 s after it, and the API promises
an answer within 5 s. It can only refuse, break that bound, or give an answer that may be out of date. The manual now gives the figures.
Run again, the tester's script got 27 answers of 40 at 4.2 s late, and none at 5.5 s.
