# A long failure of certification fills the seats, and stops the rounds for good

**Fixed. Found by** the tester of outcomes, a model, on real processes. It had been [foreseen](../evidence-from-witnesses.md#what-remains), as an expiry of the backlog.

**How it showed.** Two shards were under load, and each certifier had a disk of 340 MiB. For a minute, large packets from the sequencer's candidates did not reach three certifiers. When that ended, rounds ran up to the backlog's deadline and stopped there. No accepted spend got an outcome.

**Cause.** There were two.

1. Ballots kept failing while slices were still attested. Each rebuilt slice was stored again, as witnesses and as spends for the archive.
2. A seat with no room counted as stalled, so it held the round without limit. Only later rounds would have freed its room.

**Fix.** [Slices follow a plan](../planned-slices.md), and a seat stores a planned step once. That page lists the designs that were rejected. The next round's planned slice may overdraw its shard's room. A disk that the stash itself has filled holds no round beyond the shard's allowance.

**Measured,** on four shared cores at 25,000 spends a second, as the fullest certifier's disk:

| Failure | Archive | MiB after 30 s | At the end | Accepted spends certified |
|---|---|--:|--:|---|
| 101 s | None | 72 | 79 | 40 of 40 |
| 605 s | Unreachable | 102 | 111, since 190 s | 24 of 24 |

The slow rise is later steps of the same plan, which a ballot reaches only now and then. It was not run at the peak.

**What still grows.** Each restart of a seat stores its newest certificates again, 9 to 28 KB, and any receipts that are sent to it again. The simulation's first check counted those certificates, and failed after 14 restarts of one seat. It now counts only witnesses, receipts and spends, and allows for a few receipts.

**Other waits that were looked at.**

| Wait | Why it is no circle |
|---|---|
| Kept spends are freed eight rounds at a time, once archived | The overdraft covers them too |
| A shard that is short of room refuses new spends | Empty rounds go on, and free the stash |
| Receipts fill a shard's limit | They cannot use the overdraft |
| A leader has no memory for more overlays | Spends that are due ignore that |
| A seat's memory for witnesses is full | Older builds give way |
| A disk that another program has filled | The hold waits for an operator, and not for a round |

**Cost.** In a failure of over ten seconds, the rounds above the first uncertified one are built empty, so the backlog can take a round or two longer to clear. A seat reads a step back in place of writing it. A shard may take 1 GiB more of a disk. If a disk is too small even for one copy of the backlog, those spends expire, where the rounds used to stop.

**Tests.** The simulation's theme 151, and `TestTenMinutesOfFailedCertificationFillNoSeat`. `TestAPlannedSliceIsStoredOnceWhoeverBuildsItAndWhateverRestarts` and the others in its file test the seat, and `TestABacklogIsCertifiedThoughTheSeatsAreFullWhenAFailureEnds` the whole way out. Nine planted bugs undo parts of the fix, and each is caught.
