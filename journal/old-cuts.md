# Old cuts, and joining an old network

## The problem

Every replica kept each round's whole cut, at 20 bytes a shard. With 256 shards a round took 5,920 B, or 187 GB a year. The aim was a history whose size does not depend on the shards, with nothing lost that old rounds are used for.

Those two cannot both be had. We kept the second, and came within a byte a shard of the first.

## Who reads an old cut

| Reader | Needs |
|---|---|
| Consistency proofs, checkpoints, dates, handovers | Nothing of it |
| A replica that replays its log, or loads a tree, after any time away (`ledger/apply.go`, `recovery/load.go`) | Its shard's exact position in each round, since a leaf names its round |
| The archiver's runs, gaps and mending (`archiver/runs.go`, `cursor.go`, `unloaded.go`) | The same, as far back as the log goes. On a quiet shard that can be months |
| `check`, and a recovery from a backup's log (`inspect/replica.go`, `rescue/backup_log.go`) | The same |
| The searches for a shard's birth and its ceded ranges (`split/ceded.go`, `inherit.go`, `rescue/tail.go`) | Who owned which subtrees, in any round |
| A mirror, and the rebuilding of leaves from spends (`mirror/read.go`, `archive/spends.go`) | The same, verified |
| A new replica, the repair of a round, a gateway's fetch of one, and the archive's `rounds/`, which a first `archive set` fills from round 1 | All of it |

The last row decides. A header holds one flat hash of the cut, so no part can be verified without the whole. Clients parse that header, so it cannot change.

## Options

| Option | Bytes a round at 32 and 256 shards | Verdict |
|---|---|---|
| Whole cuts, as before | 1,440 and 5,920 | |
| Old cuts only in the archive | About 800 | There may be no archive, and a later one could never be filled |
| A window of whole cuts, and beyond it only the replica's own position | About 816, and 0.7 GB of window | A shard that is down for longer than the window needs its last positions from other shards, which have dropped them. A round that is mended from another shard loses its position. Mirrors get rounds whose ranges nothing proves |
| Each stretch of cuts kept by a few shards | About 810 | The archiver and repairs would depend on particular shards, and shards can be lost |
| **Every cut, as differences** | **837 and 994** | No reader, message or archive object changes |

Only the first and the last were built, and the rest are calculated. At the 32 shards that five years need, the window would save 2.5% more.

Differences from the round before would take about half as many bits. But a read would then go through every record since a whole cut, and one bad record would spoil the rest. Whole cuts in every 16th round would alone take 320 B a round at 256 shards. So bases come in three levels, and each base's code is repeated further on. The distances are coded by their length, not at one fixed width, so that a busy shard does not widen all the others.

Old records are not migrated. A rewrite would need the room twice over, and take minutes for each year at the moment of an upgrade. The price is that a file has two versions, and a record is mended in place, so its version must be known when it is unreadable. Hence the version changes only at a multiple of 4,096, where the records after it tell.

## Measured

`go test ./internal/store/history -bench History -rounds 65536 -shards N -entries E`. The cuts are generated: every sixteenth shard is five times as busy, and each spend is an entry of its own, which overstates a busy network's.

| Shards | Entries a round | Before | After | GB a year |
|---|---|---|---|---|
| 1 | 634 | 820 | 807 | 25.4 |
| 8 | 634 | 960 | 815 | 25.7 |
| 32 | 634 | 1,440 | 837 | 26.4 |
| 32 | 20,000 | 1,440 | 849 | 26.8 |
| 256 | 634 | 5,920 | 994 | 31.3 |
| 256 | 150,000 | 5,920 | 1,148 | 36.2 |

The guess beforehand was 0.6 B a shard. It is 0.7 to 1.3, because of the uneven traffic. A consistency proof at 256 shards fell from 0.8 to 0.2 ms, as it no longer parses cuts.

Opening read the whole index, which is 1.3 GB after five years. It now reads from the last sound page on. A damaged earlier page waits for its first reader. With three million rounds, uncached, that took an open from 74 ms to 5.

On real processes, the fifth release wrote 1,897 rounds of three shards. This program went on to round 4,877, across the change of version. Then a new replica, a backup, `check` and a proof from round 5 to 4,200 all passed.

## Joining

Five years are 158 million rounds. `go test ./internal/consensus/rounds -bench Join` runs a real keeper through 200,000 signed rounds of 32 shards, on three shared cores. Its disk is in memory, and its link is simulated, with a round trip of 33 ms and no limit on bytes.

| Change | Gain by itself |
|---|---|
| Ask ahead for as many rounds as the last tick stored | The link allows 90,700 rounds a second, from 3,800 |
| Verify 64 rounds' votes together | From about 125 µs a round to 65 |
| Send rounds as bytes and not as CBOR, and check a cut without a map | From 65 to 22. A profile gives the map 7 of those |

Alternately, the old code took 121, 139 and 127 µs a round, and the new 26, 25 and 21. So five years project to about an hour, from 11.6. That needs 0.6 Gbit/s, and a core of the peer's. Signatures were expected to remain the limit, but CBOR cost five times as much as they did.

A replica could instead serve first, and fill in the past behind it. But the searches above run while it loads, and it would count as a copy of rounds that it lacks. An hour is near the time that a full shard's leaves take.

A backup or `check` still reads every round, at about 30 µs each: over an hour after five years.

## A mistake

Giving the list of rounds its own type hid it from `wire.RoundsIn`, which finds rounds by their fields' types. The rollback guard then saw no fork in a history that it was sent. Two tests failed on it, which had not been run with the change. It was mended within the hour, and never released.
