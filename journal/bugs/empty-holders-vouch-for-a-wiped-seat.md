# Holders that had all lost the record let a wiped seat count

**Found by** the fixer of the recovery's fork (a model), from an exception in the guarantees.

**How it showed.** In simulation: two liars, a restored seat, and replicas that had lost their records certified a round again, though two silent seats had it.

**Cause.** An answer from every holder was taken to show that nothing was lost.

**Fix.** An unsure seat needs [a quorum of holders that have kept running](../the-records-quorums.md), or every seat as well as every holder.

**Test.** `TestAnUnsureSeatDoesNotCountIfEveryCopyOfTheRecordIsLost`, and theme 73, where 8 seeds of 8 forked before.

**Cost.** If a wiped seat is needed, another is silent, and most holders have restarted since the last rounds, rounds wait for that seat or for `resume --last-state`.
