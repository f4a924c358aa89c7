# Keeping every round, in constant memory

## The problem

One-second rounds make 31.5 million a year, and any two must have a consistency proof. An offset for each in memory would take 250 MB a year out of a replica's 2 GiB, and a scan at each start would grow without end.

## Decisions

**No file of history-tree hashes.** The usual design, as in Go's checksum database, stores about two hashes an entry. But each round already carries its frontier, so that a new sequencer can carry on from it alone, and every node of the history tree is the last round under it folded into part of that round's frontier. A proof is then at most one record read a level, and there is no second file to keep in step across a crash.

**The index is a cache.** Offsets are written 256 at a time with no sync, and rebuilt from the records if a page is short or damaged. An append is one write and one sync.

**Records have a size that the chain alone fixes.** The first plan for bit rot was to truncate at the bad round and fetch the rest again. For a month-old round that throws away a month, and takes the replica's latest round backwards. A peer's copy of a round may have six votes where ours had five, so the certificate is padded to seven, at 130 bytes a round, and the copy then fits in place.

## Measured

`go test ./internal/store/history -bench OneDay`: 86,400 busy rounds on a virtual disk, with load average 5, and the files probably in the page cache by the time that they were read.

| Thing | Figure |
|---|---|
| Open | 5.1 ms |
| Consistency proof from a random round | 0.36 ms |
| Append, with its sync | 0.44 ms |
| Stored, a busy round | 9,191 bytes |

The 256 subtree roots are 8,192 of those bytes, and an idle round leaves them out. A network that is never idle stores 290 GB of history a year on each replica. That is under eight hours of the leaves at peak, so we left it. Roots of old rounds serve only a replica that is catching up, and could be thinned.

## Thinning it

That estimate looked only at peak. A quiet network's history soon outweighs its leaves, in every replica and every backup.

| Option | Why not, or why |
|---|---|
| Rewrite old segments without their roots, in the background | A second format, a compactor and its crash states |
| Drop only the roots from each record | 1,364 B a round with 12 shards, or 43 GB a year |
| Store one frontier hash a round, and rebuild the rest as in a Fenwick tree | A dozen reads for each round, and one bad record spoils every later one |
| **Records without roots, a whole frontier every 16th round, and the newest roots in a ring** | Two reads a round. A header says what its roots hash to, so the ring needs no checksum or recovery: a bad slot is just a thin round |

The first plan sent a replica that meets a thin round to copy a later tree from a peer. That fails for a whole shard that was down for longer than the ring lasts, since no peer is ahead. Keeping roots until every shard has passed them does not work either: an idle shard's cut stands still just as a dead one's does. So a replica goes through thin rounds on its own roots, and the first full round checks them all. It never stands on a thin round that is its newest, and so never leads or proves from one.

The simulation passed 200 seeds with a ring of 12.

A generated year with 12 shards took 34.4 GB. What is left is time: a rebuild, a restore and every backup verify 31 million certificates, 1.9 core-hours. A rebuild now spreads that over eight cores. A backup still uses one, to spare the running replica, and could instead trust the hash chain.

[Old cuts](old-cuts.md) has what came next: cuts as differences, and a quicker rebuild.
