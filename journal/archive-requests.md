# Requests that follow the load

## The problem

At 150 spends a second, 32 shards made 1,796 requests a second of a new bucket: twelve for each spend. `BenchmarkArchiveRequests` counts them in a simulation. Only 65 were writes. The label was read 266 times a second, and every replica reread its whole small archive after each rest of 30 s.

| Requests a second | 1 shard | 8 | 32, idle | 32 |
|---|---|---|---|---|
| Before | 230 | 614 | 450 | 1,796 |
| Gathered runs, spaced passes, fewer looks at the label and the bases' listings | 96 | 84 | 40 | 188 |
| A follower's look is its reading, and a writer looks for its last run in place of the label | Not run | 72 | Not run | 159 |
| In the first 70 s: before; after | 286; 142 | 542; 133 | 513; 129 | 1,327; 208 |

The second row's changes were not run apart. By kind, at 32 shards: writes fell from 65 to 22, the label from 266 to 15, and reads of runs and spends from 1,293 to 136. One shard's listings fell from 118 to 2.5, which matters most to its bill. The wide networks' two minutes held no pass of a sweep, which would add about 20 by calculation.

## How long a run may gather

With a run every round, the two writes and nine readings alone are 352 a second. So small runs must span rounds. The seats keep the spends meanwhile, so no spend is at risk.

The limit is the mirror. It says *unspent* only from a round that closed after the question, and waits 4 s and a round for that. Gathering 8 s would give about 75 requests, and break those lookups. With 4 s, a few tenths are left for certifying and writing. So it is 3 s, all shards end their runs at the same rounds, and networks of under eight shards do not gather at all. The price is that a wide, quiet network's mirror takes up to 2 s longer to say *unspent*.

Rejected on paper: one object for leaves and spends, since each is the other's only check or copy; and letting only the leader read back, for [the old reasons](archive-read-back.md).

Passes are spaced from start to start, so a large archive is read as often as before. A small one of twenty shards is read hourly, where it was read every few minutes in its first hour.

## No special shard

Shard 0 wrote and swept the rounds, and its receipts freed the certifiers' copies. Now the candidates do, and most replicas of most of their shards must say so, as rounds go on with no more. Having all replicas of their shards do it would have needed no change to `status`, but 21 readers.

## Large bases

| One subtree of 8 million leaves, one run each | Before | After |
|---|---|---|
| From memory | 238 MB/s | 384 |
| With S3's delays simulated | 65 | 242 |
| Merging 1,000 spilled pieces | 153 | 186 |

The first gain is mostly from sorting numbers in place of leaves, and the second from reading four parts ahead. Hashing is now most of what is left.

A replica rested only between subtrees. At 100 billion leaves one is 28 GB, so it now paces itself within each. Its rest would also have overflowed, from 9 GB.

Real processes, with 20 million leaves on one replica, 5,000 spends a second, three cores and all files in memory. Builds alternated. At this size nothing has changed but the first copy, and nothing larger was run.

| | Before | After |
|---|---|---|
| p99 with no archive, ms | 1,052; 1,057; 1,057 | 1,119; 1,055; 1,055 |
| While all bases are written | 1,055; 1,060; 1,065 | 1,062; 1,083; 1,060 |
| Until the archive is current, s | 38 | 31 |
| A new replica loads its leaves, s | 2.7; 2.5; 2.3 | 2.4; 2.2; 2.2 |
| All of `recover`, of which 20 s is its wait | 27; 27; 26 | 28; 27; 27 |

## Wrong guesses

- A replica learned that it was a candidate at its first tick. Seed 18000000005 applied a round before that, and called it archived without reading the rounds.
- Looking less often for the last run that was read would miss an archive that went back, since a newer run would by then be the last. The look is now for the run that was last at the previous look.
- The simulation has too few shards to gather. Themes 11, 13, 18 and 23 were run with that forced on, 30 seeds at a time. One seed failed: as far as its log shows, it left a run outside the chain, whose spends were then reported lost. [A review](reviews/stored-data.md) found the cause, and its fixes raised 159 requests to 170.
