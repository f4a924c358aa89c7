# Damage to the log's last batch was taken for a torn write

**Found by** the fixers (models) of [other zeroed headers](zeroed-header-in-a-segments-last-batch.md), and shown on real processes by a script.

**How it showed.** With the header of a stopped replica's last entry zeroed, its log was one entry shorter, and `check` found nothing wrong. Damage
earlier in that batch also cost the sound entries behind it.

**Cause.** Nothing said that the last batch had been synced.

**Fix.** After each sync, and before any acknowledgement, the log writes the last record's header and place to `log/synced`, as the history does for its rounds.
A batch that this note covers is never cut. Its damaged entry is fetched from a peer, and `check` names it. `check` also names a log that ends before the note.

**Tests.** `TestDamageToALastBatchThatWasSyncedCostsOnlyItsEntry` fails without it, and the script now counts 21 entries of 21.
`TestATornBatchStaysCutOnceTheLogHasGoneOn` made its tear by zeroing a synced batch. It now removes the note too, which a torn batch never gets.

**Cost.** One unsynced write of about 150 bytes for each batch. It was not measured at peak load. A damaged last entry that no running peer holds is now
given up only once every peer has answered, as any other is. That [stopped shards](damaged-unmarked-tail-stops-a-shard.md), and the short write [met bad sectors](bad-sector-under-synced-is-never-mended.md).

**What one sync cannot do.** The note is not synced. If power fails before it is written out, and a sector of that same batch is damaged too, the disk
[cannot be told from one with a torn write](../failed-reads.md#a-cost-that-was-not-paid). The same holds if the note is damaged as well, or an earlier release wrote the batch. The replica
then counts as one on an old disk. It needs no rule against voting: certifiers grant no term to a log that is short of a mark, whoever votes for it.

**Closed.** Each batch is now [synced to two files at once](../last-batch.md), so one of them always has it.
