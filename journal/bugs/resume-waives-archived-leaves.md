# `resume` waived an archive that had the leaves of later rounds

**Found by** the tester of cold starts (a model).

**How it showed.** Shard 0 could not write `rounds/` just before a power cut, while shard 1 archived a spend. Every node went back to a snapshot. The replicas offered to go on without the archive, got the word, and the spend's rival was certified.

**Cause.** A guess: any round at most three past the newest was taken to be locked, and so sure to be certified again unchanged.

**Fix.** Each certifier says which round its disk had locked when it started. The archive can be waived only if three had locked that round or a later one. The lock is read before the certifier starts, because it then adopts its peers' locks, and one would count as seven. A cold start now also reads the archive's signed spends and bases, which may be all that shows a later round.

**Tests.** `TestLeavesInTheArchiveShowLaterRounds`, whose first case used to require the guess, and `TestSignedSpendsInTheArchiveShowLaterRounds`.

**Cost.** Each replica lists the 256 folders of bases at a cold start.

**Not covered.** Two of the three may lie. That also takes an untrue word, and a snapshot from within three rounds of the stop.
