# `status` gave no reason for a pause, and `resume` did nothing

**Found by** the tester of sites (a model).

**How it showed.** A site was lost within a round of the replacement of another. `status` named the awaited replica in 1 try of 20, and `resume` said that the seat was not waiting.

**Cause.** A sequencer told the seats whom it awaited only after a failed attempt. That failure also yielded the lease, and the seat forgot the names with it.

**Fix.** The sequencer says so at once. The seat keeps the names for 5 s whoever has the lease, and shows them while rounds are paused.

**Test.** `TestAnUnsureSeatNamesWhatRoundsWaitForThroughAChangeOfSequencer`, `TestAnUnsureSeatDoesNotCountIfEveryCopyOfTheRecordIsLost`.

**Cost.** None. The pause itself is [one that safety needs](../the-records-quorums.md#the-wait-that-safety-needs), and a new seat is still *ready* up to a round before it is sure.
