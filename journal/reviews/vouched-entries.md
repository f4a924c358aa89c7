# Entries that are vouched for

A model read [the bit that lets a log pass a mark](marks-and-forgotten-answers.md#a-mark-that-every-log-replaced), having written none of it. It found no loss. The reading was short, and no simulation theme plays these stories.

## Cleared, by reading

- **Honest replicas, beside lying or wiped seats.** `mandateFrom` compares all five marks with the log's last position before it asks `answersFor`. So the bit elects no log that the rule of positions refuses.
- **One lying replica.** One of three honest grants covers the last accepted mark of the terms before the leader's, and no entry's term is above its leader's. So an entry gets the bit only after all that earlier terms accepted. A log that passes a mark answers with all its entries up to the end of that term, so a later entry gets the bit only if it replaces none of them.
- **Old disks.** The bit speaks of the log before its own record, which returns with it.

## Two stalls that remain

[Generations](../generations.md#what-went) close neither. [Grants that name a seat's own mark](../a-leaders-own-term.md#two-stalls-went-with-it) have since closed both.

**Logs without the bit** cannot tell a replaced mark from an accepted one that they lack (`TestLogsThatCannotVouchPassAMarkThatEveryLogReplaced`).

**A follower that is behind** has no bit of a later term, so the entry that replaced the mark's looks forged to it (`TestAFollowerThatIsBehindTakesALeaderThatPassedAMark`). If its vote and acknowledgement are needed, no later mark can end that. To close it, the leader would have to show the mandate under which the entry was replaced.

## Planted bugs

There were two: no log passes a mark, and a follower vouches for everything. Five more take the bit from each of its three writers, ignore it, and protect too little of a log that passes a mark.
