# An append wrote off the rounds in an unreadable last block

**Found by** the fixer (a model) of [mending a round](mending-a-round-costs-its-neighbours.md), by reading.

**How it showed.** In a unit test, a history was opened while its last block could not be read, and was given that block's first round. The later ones were gone when reads came back.

**Cause.** A write to a part of an unreadable block gives up the rest. Mended rounds wait in memory until they cover the block, but an append must be on disk before it counts.

**Fix.** Appended rounds wait in the same way, and are also synced to `rounds.waiting`, which the next start reads. It is removed once they cover the block.

**Not taken.** Refusing the append until it covers the block. If the block ends in a torn write, no such rounds exist, and a lone replica would wait for ever.

**Tests.** `TestAnAppendAfterAStartWithTheLastBlockUnreadableCostsNoLaterRound` and `TestAppendsMendALastBlockThatStaysUnreadable` fail without it. It was not tried on real processes.

**Cost.** One more file, for the few rounds that a block holds. `keelstone check` and a running node's backup do not read it.
