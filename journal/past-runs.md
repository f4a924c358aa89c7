# Past runs

Runs that the manual no longer gives, or gives in short. Unless they say otherwise, they are of the first or second release.

## On many machines

Figures are from 08e3658 unless they name another commit. The machines are those of [the second release](#the-second-release-on-many-machines).

### Two billion leaves

#### Peak load, mostly single calls

Four fifths of the requests were single calls, on 4,000 TLS connections; the rest used 1,000 streams. This run, at fdce556, had smaller machines:
**62, with 330 cores and 1,320 GiB**. Certifiers and first leaders had 6 cores, followers 3, gateways 8, and eight `bench` machines 7. Two shards were led by a 3-core machine.

    keelstone bench --network network.json --rate 18750 --duration 20m --call-share 0.8 --connections 625 --start T --report r.json

All 180,000,000 spends were certified, at p50 641 ms and p99 **1,083 ms**. The longest wait was 1.95 s. A round's certificate came 25 ms after its close, on average.

| Minutes | p99 in each, ms |
|---|---|
| 1 to 10 | 1,155 1,108 1,093 1,080 1,088 1,073 1,083 1,073 1,078 1,078 |
| 11 to 20 | 1,085 1,078 1,070 1,073 1,070 1,075 1,080 1,070 1,088 1,085 |

The only other such run with slices built in steps was at 990754c, on the 64 machines. It had p99 1,080 ms and 1,298 ms in its worst minute, and
[refused 13,031 spends](overload.md#a-stall-is-not-a-flood).

Writes were flat. These are from `keelstone_leafstore_written_bytes_total` and `keelstone_log_written_bytes_total`, read each second on all 36 replicas. In the
other run they agreed with the kernel's count within 0.7%.

| A replica's writes | Leaf store | With the log |
|---|---|---|
| Bytes an insert | 754 in the first minute, 758 in the second, then 750 to 751 | |
| The same, least and most of any replica in any minute | 746 to 759 | |
| A round, on average | 9.4 MB | 11.9 MB |
| The largest second over the median, by replica | 1.22 to 1.23 | 1.17 to 1.18 |
| The largest round over the median, in the other run | 1.22 to 1.32 | 1.17 to 1.44 |

#### The highest rate

All on 4,000 streams, with 2.0 to 2.1 billion leaves: `bench --rate R/10 --connections 400`. The last column is an earlier set of machines of the same kind, at 990754c or just before.

| Offered a second | Length | p99 | Refused | Expired or unknown | Earlier |
|---|---|---|---|---|---|
| 400,000 | 45 s | **1,080 ms** | 0 | 0 | 1,080 ms |
| **600,000** | 20 s | **1,444 ms** | 0 | 0 | |
| 700,000 | 20 s | | 3.2% | 0 | 1,521 and 1,669 ms, with none refused |
| 900,000 | 15 s | | 19% | 0 | 11% refused, and 17,494 unknown |
| 150,000, 4 s after that | 10 s | 1,034 ms | 0 | 0 | |

Past the limit the network certifies 630,000 to 680,000 a second and refuses the rest. Those refusals had a p99 of 0.4 s at 700,000, and 2.2 s at 900,000.

#### Losing a machine

At the peak load above, on the 64 machines, each fault once. Each figure is for the 15 s around the fault. Nothing was refused, expired or unanswered.

| Fault | p99, ms | Longest wait, ms |
|---|---|---|
| The sequencer's machine goes silent | **1,367** | 2,085 |
| It loses power | **1,439** | 1,797 |
| Another leader's goes silent | 1,149 | 2,020 |
| It loses power | 1,060 | 1,407 |
| A gateway's goes silent | 1,052 | 1,345 |
| It loses power | 1,052 | 1,684 |
| Two certifiers go silent | 1,080 | 1,399 |
| Two certifiers are 500 ms late, at 100 Mbit/s | 1,070 | 1,457 |

Between faults, a second's p99 was mostly 1,040 to 1,120 ms.

With the certifiers in three sites 30 ms apart (three, two and two; everything else beside the three), p99 was **1,198 ms** over
45 s, and 1,418 ms in the worst second.

### Rate against shards

With 100M leaves a shard and the same certifiers, gateways and `bench` machines (224 cores), plus three machines a shard
(16 cores, 64 GiB). Each run was 15 s on 4,000 streams, and was made once, so the table is rough. None expired or left a spend unknown.

    keelstone init --dir net --hosts hosts.txt --shards N --gateways 11 --leaves N00000000 --seed 27

| Shards | Highest rate with p99 ≤ 2 s | Every run: thousands/s, and p99 in s or the share refused | What binds |
|---|---|---|---|
| 1 | **150,000** | 150: 1.32; 180: 10%; 210: 21% | The leader's link: it sends everything seven times |
| 2 | **240,000** | 240: 1.44; 280: 6%; 320: 10% | The slower leader's link and tunnel |
| 4 | **340,000** | 340: 1.21; 420: 4%; 480: 7%; 540: 15% | The slowest leader\* |
| 8 | **600,000** | 520: 1.24; 600: 1.51; 660: 2.72; 720: 4% | The slowest leader\*, then the certifiers' links |
| 12, from above | **600,000** | | The certifiers' links: each takes in every spend, about 430 MB/s |

\* By the end, one of the four shards and three of the eight were led from a follower's 4-core machine.

The last column is inferred from the bytes that each link had to carry. On the earlier machines, at e018ed9, one shard held 190,000/s at 1.52 s, and two held 240,000/s at 1.45 s.

### Power loss and partitions

A smaller network had 13 machines, 32 cores and 128 GiB. Seven held the certifiers and three shards of three replicas, two a gateway each,
one ran `bench`, and three took new replicas. A power loss dropped all unsynced writes.

    keelstone init --dir net --hosts hosts.txt --shards 3 --gateways 2 --leaves 3000000 --seed 31
    keelstone bench --network network.json --rate 7000 --duration 230s --call-share 0.3 --history history.jsonl
    check --network network.json --complete --paused FROM,TO --paused FROM,TO history.jsonl

In order, under that load:

1. Power lost on the sequencer's machine, on another with a certifier and a replica, and on a gateway's.
2. Two machines cut off for 8 s: both ways, then only outwards, then only inwards.
3. The machines split three against four for 12 s, so that rounds had to pause.
4. Power lost on all seven at once.
5. Power lost on each machine of shard 1, whose replicas then stayed down for 18 s.
6. `split --shard 1`, with power lost on a new replica as it started. Then `move --node aggregator-2-2`.

Of 1,625,691 spends, 1,588,226 were certified, 15,441 lost to a rival, 1,124 expired, 19,841 were refused for want of a quorum and 1,059 stayed
unknown. The [checker](../docs/reference/testing.md) found no broken promise, with all 1,610,000 states and every round's leaf count read back.

## The leaf store


### Writes in each round

These leave out the outline. They are the kernel's counts (`write_bytes`), on 6 cores of an AMD EPYC virtual machine with ext4. Each run is a fresh genesis, 40 empty rounds, and then the load, back to back. A minute is 60 rounds.

    cd benchmarks/storage
    go run . -dir /var/tmp -log -idle 40 -window 60 -rounds 1200 -leaves 2000000000 -subtrees 21 -batch 150000

`-subtrees 21` is one of twelve shards, and takes that share of `-leaves` and `-batch`. `-uneven` draws each round from half to one and a half times the load, and makes one in 50 three times it.

| Leaves at the start | Inserts a round | Minutes | Store, B an insert: least and most in a minute | With the log | Largest round over the median: store | With the log |
|---|---|---|---|---|---|---|
| 164M, 21 subtrees | 12,300 | 20 | 747 to 760 | 947 to 960 | 1.25 | 1.19 |
| | 12,300, in spans of 5 minutes | 100 | 753 to 760 | 952 to 960 | 1.44 | 1.34 |
| | 12,300, uneven | 20 | 740 to 777 | 933 to 975 | 1.49 | 1.63 |
| | 42,000 | 20 | 744 to 757 | 919 to 932 | 1.20 | 1.16 |
| | 42,000, uneven | 20 | 739 to 773 | 911 to 945 | 1.49 | 1.61 |
| 200M, all subtrees | 150,000 | 20 | 727 to 751 | 891 to 915 | 1.20 | 1.17 |
| | 150,000, uneven | 10 | 726 to 745 | 890 to 910 | 1.42 | 1.62 |
| 20M, all subtrees | 150,000, in spans of 30 rounds, no empty ones | 3 | 690 to 694 | | 1.05 | |

The log must write a round of three times the spends when it comes, which is what takes the uneven runs past 1.5. A bucket took 1.87 to 1.91 reads at the end of each run. At 10 inserts a round on 100M leaves, a round writes 43 KB, mostly for the manifest. Writing a genesis of 164M leaves took 4.4 s.

### On a running replica

Read its metrics ten times a second, and keep each sample in which `keelstone_leafstore_rounds_total` has risen. The difference between two such samples is one round's, if that counter rose by one.

| Counter | Gives |
|---|---|
| `keelstone_leafstore_written_bytes_total` | The store's bytes |
| `keelstone_log_written_bytes_total` | The log's bytes |
| `keelstone_leafstore_inserted_total` | The inserts |
| `write_bytes` in `/proc/PID/io` | All that the process wrote, as a check |

With `keelstone up --leaves 165000000 --replicas 1` and `bench --rate 12500`, the store wrote 743, 758 and 751 B an insert in the first three minutes. With the log that was 936, 952 and 944 B, and by the kernel's count 940, 955 and 947 B. The largest round was 1.20 times its minute's median, or 1.16 with the log.

### The comparisons below

They are from a virtual machine with 32 Intel Emerald Rapids cores at 2.3 GHz and a disk that gives 72,000 random reads a second. Other work kept it busy, with load averages of 10 to 80, so rates are rough; counts of bytes and reads do not depend on load. They were taken with the journal at 32 rounds, where it stays empty, and count the bytes passed to `write`. Rounds have 150,000 inserts and run back to back, under a 2 GiB cap that counts page cache:

    cd benchmarks/storage
    GOMAXPROCS=8 go run . -dir /var/tmp -cap 2048 -engine store -leaves 200000000 -rounds 600 -window 100

### Beside Pebble

From 200M leaves to 290M, over the last 300 rounds. Pebble 2.1.7 has no write-ahead log and no compression, and runs with `-engine pebble -pace 300ms` so that its compactions keep up.

| | Leaf store | Pebble |
|---|---|---|
| Bytes written an insert | 710 | 1,170 to 1,250 |
| CPU an insert | 1.0 µs | 10.5 µs |
| Reads a bucket | 1.90 | 3.43, once compactions have finished |
| CPU a bucket | 69 µs | 138 µs |
| Scan of all 290M | 11.5 s, 15 core-seconds | 13.4 s, 80 core-seconds |
| Disk at the end | 19.3 GB | 23.0 GB |

### The tree beside a classic one

`-engine tree` does all of a leader's work on the tree: bucket reads, hashing, the witness and the store's upkeep. The classic trees end a path at one leaf, keep their top 22 or 23 levels in memory, insert sorted batches from 64 goroutines, and make no witness. `classic` stores its lower nodes in Pebble. `classic-leaves` stores only leaves, and hashes the lower nodes again.

| Engine | Starting leaves | Rounds run | Inserts/s | CPU an insert | Reads an insert |
|---|---|---|---|---|---|
| `tree` | 200M | 300 | 443,000 | 7.6 µs | 0.05 |
| `classic-leaves` | 200M | 36 | 35,300 | 89 µs | 1.65 |
| `tree` | 100M | 150 | 502,000 | 6.7 µs | 0.05 |
| `classic` | 100M | 10 | 18,800 | 212 µs | 2.52 |

That is 12 times the faster classic tree, and 27 times the usual one. `classic` needs `MALLOC_ARENA_MAX=2` to stay under the cap, and was not run at 200M leaves, where it would take about 39 GB.

## Witnesses in steps


A later step walks the upper paths again, and chains a shared bucket's earlier leaves again. These figures are for 200M leaves and rounds of 150,000, on six cores of a shared and busy AMD EPYC (Zen 5). Times are the mean of two runs, which differed by up to 17%.

    GOMAXPROCS=6 go test ./internal/store/tree -run '^$' -bench Round -benchtime 20x -leaves 200000000 -steps 0.5,0.25,0.125,0.085,0.04

| | One step | Five steps, in all | The last of them (6,000 inserts) |
|---|---|---|---|
| Witness, bytes an insert | 352 | 414 | 507 |
| Building, processor time an insert | 1.7 µs | 2.4 µs | 4.6 µs |
| Checking, processor time an insert | 0.7 µs | 1.0 µs | 1.5 µs |
| Garbage from building, bytes an insert | 489 | 930 | 3,741 |
| Witness, MB a round | 52.8 | 62.1 | 3.0 |
| Building, elapsed time a round | 47 ms | 69 ms | 5.9 ms |
| Checking, elapsed time a round | 18 ms | 26 ms | 1.7 ms |

Only the last step follows the round's close.

## The log


Time from the fault until a new leader's first mark, in simulated time, over 40 seeds (`go test ./internal/consensus/shardlog -run Failover -v`):

| Leader | Links under 1 ms each way | 30 ms round trip |
|---|---|---|
| Killed | median 50 ms, worst 52 | 215 ms, worst 217 |
| Silent | 682 ms, worst 696 | 824 ms, worst 862 |

On real files, on a 32-core Intel Emerald Rapids machine with one virtual disk, using 6 cores while other work kept the load average between 14 and 78. Each figure is the range of two runs.

| Thing | Figure | Command |
|---|---|---|
| Proposal to mark, 200 entries of 256 KiB a second, three replicas and seven certifiers on the one disk, no sockets | p50 2.4 to 3.0 ms; p99 25 to 40 ms | `go test ./internal/consensus/shardlog -run '^$' -bench . -benchtime 2000x` |
| Opening a log of 8,192 entries, 1 GiB | 235 to 260 ms | `go test ./internal/consensus/shardlog/wal -run '^$' -bench . -benchtime 3x` |
| Reading it back | 760 to 1,010 MB/s | The same |

To run more storms: `go test ./internal/consensus/shardlog -run RandomFaults -first-seed 1000 -seeds 5000`. `KEELSTONE_SIM_LOG=1` prints the nodes' logs.

## The search of the ballot rules

`TestExplore` runs the real voting code, with real signatures, against two liars and a sequencer that sends anything it
has the signatures for. Every block has two rival children. The test's comments list the symmetries that it uses; bounds
that end in `i` do without the one that orders Prepares before Commits.

    go test ./internal/consensus/ballot -v -run Explore                       # quick bounds, then with each rule removed
    go test ./internal/consensus/ballot -v -run 'TestExplore$' -bounds 3x2    # about 5 minutes of one core

| Ballots x rounds | `1x3` | `2x1i` | `1x2i` | `4x1` | `2x2` | `2x2i` (by flag) | `3x2` (by flag) |
|---|---|---|---|---|---|---|---|
| States, none with a fork | 11,244 | 6,670 | 55,167 | 53,872 | 208,972 | 7,360,066 | 24,987,114 |

With any one of eleven rules cut from the source, it prints an execution that forks.

## A gateway's single calls

Before gateways admitted by rate, one core took about 12,000 single HTTP/JSON spends a second on kept connections, and about 2,000 with a new TLS connection for each. That was on a busy Emerald Rapids, in front of a mock shard: `GOMAXPROCS=4 go test ./internal/gateway -run '^$' -bench 'Calls|JSON' -benchtime 1x`.

## On one machine, at 3addbc9

### 150,000 spends a second

Two runs on one network, built with the [fault controls](../docs/reference/testing.md#fault-controls), certified every spend.

| Leaves | Length | p50 | p99 | Longest | p99 in each minute, ms |
|---|---|---|---|---|---|
| 200M to 245M | 300 s | 717 ms | **1,032 ms** | 1,075 ms | 1,032 1,032 1,032 1,029 1,029 |
| 248M to 288M | 270 s | 719 ms | 1,032 ms | 1,094 ms | 1,029 1,032 1,032 1,034 1,034 |

| Process | Cores, in the first | Memory |
|---|---|---|
| Leader | 4.1 | At most 1,956 MiB, with page cache |
| Each follower | 0.74 | The same |
| Each certifier | 0.68 | 440 MiB |
| Each gateway | 1.6 | 400 MiB |
| `bench` | 5.5 | |

A round's certificate came 19 ms after its close, on average. Lookups had p50 3 ms and p99 23 ms. [Storage](#writes-in-each-round) has the writes in each round.

Between those runs, 20 s with `--hostile 0.1` left ordinary spends at p99 1,068 ms, and refused none.

### Faults and overload

The first release (fc66d87) and this one ran alternately, from 200M leaves. Each figure is one run.

| Load | First release | Now |
|---|---|---|
| 150,000/s for 20 s: p99, ms | 1,116; 1,116; 1,132 | 1,029; 1,032; 1,037 |
| Then 600,000/s for 12 s: certified a second, in thousands. The rest are refused | 263; 265; 207 | 234; 247; 250 |
| Those refusals' p99, s, of which `bench` sent 0.9 to 2.2 s late | 1.3; 2.4; 2.4 | 3.3; 1.7; 3.1 |
| Then 150,000/s, and `kill -9` of the leader: p99 over the 15 s around it, ms | 1,300; 1,285; 1,398 | 1,037; 1,029; 1,101 |
| Two certifiers killed, at 288M leaves: the same | | 1,034 |
| `--certify-delay 1.5s`: p99, ms | 2,514 | 2,565 |
| With that, four certifications take 3 s (`sequencer.slow`): the longest wait | 4.1 s | 4.1 s |
| With that, an attempt fails and 300,000 spends are re-queued (`sequencer.fail`): the longest wait | 3.6 s | 3.6 s |

Only the overload refused any spend. Cores bind it. Waits were normal within 3 s of the end of a slow or failed certification.

The cap limits the backlog. At 291M leaves, with `--certify-delay 1.5s`, eight slow certifications or one failed one led to refusals that had not stopped when the 22 s runs ended: 29% and 26% of the spends. Every accepted spend was certified.

### The same machine, on 2027-01-05

Its cores had become slower: the second release's leader took 6.2 where it had taken 4.1. At 150,000 a second:

| Build | Leaves | Length | p99 | Cores: leader, follower, certifier, gateway |
|---|---|---|---|---|
| c481835 | 10M | 10 s | 1,093 ms | 5.9, 0.9, 0.95, 1.7 |
| 366fa75 | 10M | 10 s | 1,108 ms | 5.2, 1.3, 0.96, 1.9 |
| c481835 | 200M | 35 s | **1,093 ms** | 6.2, 1.2, 0.99, 1.6 |
| 366fa75 | 200M | 35 s | **2,125 ms**; the lead moved once, for late proofs | 6.0, 1.7, 1.02, 1.8 |
| 366fa75 | 200M | 60 s | 3.3% refused; `bench` sent 1.35 s late | The lead moved |

So the new build takes 3 to 7% more in all, and on a machine that was already 88% busy it lost the headline that the old one kept. No one cause shows in a follower's profile: the outline is 0.1 core
a replica, and lookups 0.2 a follower. The leader was not profiled at 200M, where it saves nothing though followers now answer lookups. Look there first, and at the change of leader, which helps nobody when all replicas share a saturated machine.
A third run, at 120,000 a second, filled the disk after 7 s and says nothing.

## The archive and a mirror

One shard, with every node and `keelstone bench` on one 32-core AMD EPYC virtual machine that other work kept overloaded.

| What | Result |
|---|---|
| Writing to a folder | 1.5 µs of the leader's processor a spend, or 4% of its work. Its effect on p99 is not known, as the machine's noise was hundreds of milliseconds |
| MinIO frozen for ten minutes, at 12,000/s | The logs grew to 1.4 GB. The archive was current 29 s after it woke, with no gap |
| A mirror on four cores with AVX-512 IFMA, at 150,000/s | 8 to 10 µs a leaf. At most two rounds behind, and three in a run that overloaded the network |
| `export` of 8M leaves | 5.5 s |

## A change of leader

A new leader's first mark comes 50 ms after the old one is killed, and 680 ms after it falls silent; with 30 ms round trips, 215 and 825 ms. Those are medians in simulated time: `go test ./internal/consensus/shardlog -run Failover -v`.

## A year of rounds

A generated year of busy rounds with 12 shards takes 34.4 GB. On a busy AMD EPYC, with the files in memory, it opens in 0.5 s and gives a consistency proof in 0.4 ms. `backup` and `check` pass over it in 11 minutes, and copying it to a rebuilt replica is projected at 14. Verifying its votes adds a projected 1.9 core-hours: on one core for a running replica's backup, and otherwise on up to eight.

    go test ./internal/store/history -run '^$' -bench History -timeout 1h -rounds 31536000

## The leaf store beside other engines, in brief

With `benchmarks/storage`'s `-engine` flag, at 200M leaves under a 2 GiB cap, on a busy Intel Emerald Rapids:

| Engines | Result |
|---|---|
| `store` and [`pebble`](leaf-store.md#pebble) | Pebble writes 1.7 times the bytes, and takes ten times the CPU an insert |
| `tree` and [`classic-leaves`](classic-tree.md) | 443,000 inserts a second with a witness, against 35,300 for the best classic sparse Merkle tree that we could build |

## The cost of witnesses

For rounds of 150,000 random inserts, on a shared and busy 2.3 GHz Xeon (Emerald Rapids) with AVX-512. Times are processor time an insert. The leaf store is computed, so they leave out the disk.

    GOMAXPROCS=6 go test ./internal/store/tree -run '^$' -bench Round -benchtime 20x -leaves 200000000

| Leaves | 20M | 200M | 400M |
|---|---|---|---|
| Witness, bytes an insert | 261 | 352 | 385 |
| Checking it | 1.0 µs | 1.3 µs | 1.5 µs |
| Building the round and its witness | 2.1 µs | 2.6 µs | 3.1 µs |
| Folding the round into the tree | 0.4 µs | 0.6 µs | 0.7 µs |
| Making a new leaf's proof | 1.9 µs | 2.2 µs | 2.5 µs |
| That proof, bytes | 809 | 907 | 939 |
| Tree in memory after loading | 74 MiB | 744 MiB | 1,488 MiB |
| And after 20 rounds | 86 MiB | 771 MiB | 1,536 MiB |

Without AVX-512, checking takes 3.4 µs and building 5.1 µs at 200M leaves. Loading a tree takes 160 ns a leaf (400 without AVX-512), and serving an audit about 180 ns for each leaf scanned (`-bench 'Load|Audit'`).

An ID chosen to clash with or overflow a bucket adds up to 6 KB to a witness, and each level of a deliberately deep path 33 bytes.

A later step walks the upper paths again. At 200M leaves, five steps (`-steps 0.5,0.25,0.125,0.085,0.04`) take 414 bytes an insert, and 40% more processor time than one. But only the last follows the round's close, and on six Zen 5 cores it is built and checked in 8 ms, not 65.

## Importing

On a busy Intel Emerald Rapids, a million rows take 1.3 s as CSV with `state_id`, 1.9 s with `owner` and `source`, and 4.5 s as JSON Lines.

## Speed of the other paths

These figures are from before this release. Everything ran on one 32-core AMD EPYC virtual machine (Zen 3, 125 GiB) that did nothing else, with all nodes and clients on it. That processor has no AVX-512, so signatures and hashing take the portable paths, and it certifies about 100,000 spends a second at most ([ladder](baseline.md)). Loads are set well below that. A figure is from one run unless several are given, and no answer was wrong.

    go build -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB' \
        -rate 40000 -duration 75s lookups load audit follow rebuild

`run` starts a network, takes the named steps, and deletes it. `-h` lists the steps. The 200M network needs about 50 GB of disk; `-dir` says where. Every network below has `--gateways 3`, and those of 200M leaves or more have `--memory-cap 2GiB`.

### Lookups

Step `lookups`. The Go client verifies each proof.

| State, among 200M | One call: p50, p99 | 64 callers, a second | 16 streams, a second |
|---|---|---|---|
| Recent | 3.4, 4.3 ms | 14,400 | 610,000 |
| Unspent | 3.3, 4.2 ms | 14,900 | 743,000 |
| Old | 3.6, 4.6 ms | 11,600 | 49,000 |

A tree of 100,000 leaves gives the same within a tenth. At 439M on one replica, streams get 30,000 old states a second.

A call waits 2 ms in the gateway for batch-mates, so the callers' rate is set by that wait and is not a capacity. Each batch goes to the least busy replica that has the newest round. An old state needs a disk read unless it is hot, and step `old-lookups` measures that beside a load. Beside 40,000 spends a second at 200M leaves, lookups have a p99 of 31 ms.

### Consistency proofs and audits

Steps `consistency`, `audit` and `follow`.

| Path | Size | Time |
|---|---|---|
| Consistency proof, fetched and verified | 20 rounds | p50 1.2 ms, p99 2.0 ms; 18,000 a second by 64 callers |
| Audit of 1 insert | 100,000 leaves | 0.07 s |
| Audit of 1 insert | 200M leaves | 0.41 s |
| Audit of 1,680,001 inserts | 200M leaves | 30 s, with 3.5 cores of replicas |

An audit scans every subtree that changed, so on a busy network it costs a whole tree however close its rounds are. `audit --follow` checks every round of a small tree as it comes. At 200M leaves and 40,000 spends a second it audits in spans, and trailed by 42 rounds. It cost the replicas about 2.6 cores, and the spends' p99 was 1,170 ms, against 1,155 without it.

### Starting and rebuilding

Steps `rebuild` and `restart`.

| Path | Time |
|---|---|
| `up`, empty or 100,000 leaves | 0.7 to 0.8 s |
| `up --leaves 200000000` | 39, 39 and 50 s |
| Restarting every node, with one replica of 439M leaves and no outline | 19 s |
| A wiped replica of 200M leaves, beside 40,000 spends a second | Ready in 23, 28 and 43 s. The spends' p99 was 1,152, 1,193 and 1,283 ms |

In the two slower rebuilds, the load ended about 3 s before the replica was ready. These leaves are generated, so a wiped replica makes them again itself. Copying 200M leaves from a peer is not timed here.

### Carriers and short rounds

Steps `load` and `grpc`, at 40,000 spends a second for 8 to 10 s.

| Setting | p50, ms | p99, ms | Gateways' cores | Client's cores |
|---|---|---|---|---|
| WebSocket streams, empty tree | 627 | 1,068 | 2.2 | 2.2 |
| gRPC streams, the same network | 639 | 1,093 | 3.8 | 3.8 |
| `--round 250ms`, 20M leaves | 220 | 324 | 2.6 | 2.7 |

### Growing to the memory cap

    go run ./benchmarks/run -up '--leaves 438000000 --replicas 1 --gateways 3 --memory-cap 2GiB' \
        -rate 50000 -duration 12s fill lookups restart lookups

| Leaves in 2 GiB | At 50,000 spends a second |
|---|---|
| 400.0M to 402.8M | p99 1,149 ms, nothing refused |
| 438.0M to 438.6M | p99 1,170 ms, nothing refused |
| 439.0M | Refused as *full*. Lookups go on, and a restart works |

The replica's resident memory peaked at 1,977 MiB, and it was never killed.

These trees were freshly loaded. One that has grown carries about 3% of garbage, so expect it to be full at about 430M. A restart clears the garbage, and makes room for a little while. From about 355M leaves the store keeps fewer leaves in memory, and writes more for each insert; how much more has not been measured.

## The second release on many machines

There were 64 virtual machines with 4 GiB a core, on AMD EPYC (Zen 5) with AVX-512 IFMA: 7 certifiers, 12 first leaders, 11 gateways and 10 for `bench` at 8 cores each, and 24 followers at 4. Tunnels between them added 50 to 100% to a busy node's CPU, and carried 300 MB/s a pair, with round trips of 1 to 2 ms. The hosts were shared, so speeds can differ twofold.

    keelstone init --dir net --hosts hosts.txt --shards 12 --gateways 11 --leaves 2000000000 --seed 27
    keelstone token add --dir net bench --rate 2e6 --quota 20000000000 --streams 20000

Each `bench` sent an equal share of the default mix, and `bench merge` gave the figures. A refusal counts as an endless wait. No answer was wrong. 

### 150,000 a second, mostly single calls

This run had 62 smaller machines, with 330 cores in all. Eight each ran:

    keelstone bench --network network.json --rate 18750 --duration 20m --call-share 0.8 --connections 625 --start T --report r.json

All 180,000,000 spends were certified, at p50 641 ms and p99 **1,083 ms**. The worst minute's p99 was 1,155 ms, and the longest wait 1.95 s. Each replica's leaf store wrote 746 to 759 B an insert in every minute, and its largest second was 1.23 times the median.

| Node | Cores, without tunnels | Memory | MB/s in, out |
|---|---|---|---|
| Gateway | 1.9 to 2.5 | 1.3 to 1.7 GiB | 27 to 33, 28 to 37 |
| Leader | 0.8 to 1.7 | 1.4 to 1.7 GiB | 4, 91 |
| Follower | 0.2 to 0.4 | 1.4 to 1.7 GiB | 3, 0 |
| Certifier | 1.2 to 1.5 | 0.4 GiB | 107, 0 |

That table covers a second such run too, on the 64 machines, which [refused 13,031 spends](overload.md#a-stall-is-not-a-flood).

### Losing a machine

At that load, each fault once, over the 15 s around it. Nothing was refused, expired or unanswered.

| Machine | Goes silent: p99, longest wait, ms | Loses power |
|---|---|---|
| The sequencer's | **1,367**, 2,085 | **1,439**, 1,797 |
| Another leader's | 1,149, 2,020 | 1,060, 1,407 |
| A gateway's | 1,052, 1,345 | 1,052, 1,684 |
| Two certifiers' | 1,080, 1,399 | |

With two certifiers 500 ms late at 100 Mbit/s, p99 was 1,070 ms. With the certifiers in three sites 30 ms apart, it was **1,198 ms**.

### The highest rate

On 4,000 streams (`bench --rate R/10 --connections 400`), one run of 15 to 45 s each, so the table is rough. Up to 8 shards had 100M leaves each. None expired or left a spend unknown.

| Shards | Thousands offered a second: p99 in s, or the share refused | What binds, inferred from the bytes sent |
|---|---|---|
| 1 | **150: 1.32**; 180: 10%; 210: 21% | The leader's link: it sends everything seven times |
| 2 | **240: 1.44**; 280: 6%; 320: 10% | The slower leader's link |
| 4 | **340: 1.21**; 420: 4%; 540: 15% | A leader on a 4-core machine |
| 8 | 520: 1.24; **600: 1.51**; 660: 2.72; 720: 4% | The same, then the certifiers' links |
| 12 | 400: 1.08; **600: 1.44**; 700: 3.2%; 900: 19% | The certifiers' links, at about 430 MB/s each |

Past its limit, that last network certified 630,000 to 680,000 a second. Refusals had a p99 of 0.4 s at 700,000 and 2.2 s at 900,000, and waits were normal 4 s afterwards.

## Three builds side by side, on 2027-01-05

One machine, 10M leaves, 150,000 a second for 10 s after a warm-up, alternately. The host slowed by a quarter between the two sets.

| Build | p99, ms | µs a spend | p99, slower host | µs a spend, slower host |
|---|---|---|---|---|
| b192316 | | | 2,084; 3,830; 1,761 | 132, 126, 134 |
| c481835 | 1,037; 1,042 | 104, 110 | 1,103; 1,224 | 126, 121 |
| f3b5037, then 8797b61 | 1,060; 1,055 | 101, 100 | 1,211; 1,114; 1,157 | 127, 123, 125 |

So with IFMA a spend costs 0.91 to 1.02 of what it did, where the aim was 0.75. The leader saves 5 to 8 µs and the gateways up to 4, and followers take 5 to 6 more for lookups and the outline. The profiles are flat.
The 2.1 s at 200M leaves, above, did not come back: the same code gave 1,055 ms an hour later, on a faster host.

At 200M leaves the machine has too little to spare for a fault. These runs were not alternated, and the host's speed varied between them.

| `kill -9` of the leader, over 15 s | c481835 | This release |
|---|---|---|
| It stays down | p99 1,961 ms | p99 2,074 ms; in a traced build, 8.8% refused |
| It starts again at once | 6.6% refused; ready in 18.8 s | 2.6% and 20% refused; ready in 6.9 and 9.8 s |

In the bad runs proofs fell a second behind, and the lead then moved for that, which helps nobody on one machine. Before the outline's last changes, at a load average of 50 to 225, all replicas killed took 9.6 and 13.2 s, and one 14.5 and 11.0 s.

## Writes in each round

The kernel's counts of bytes written, without the outline, on 6 AMD EPYC cores with ext4. Each run is 1,200 rounds, or 600 for the last, and a minute is 60 of them. The first two rows are one of twelve shards. `-uneven` varies the load by half, and triples one round in 50.

    cd benchmarks/storage
    go run . -dir /var/tmp -log -idle 40 -window 60 -rounds 1200 -leaves 2000000000 -subtrees 21 -batch 150000

| Leaves | Inserts a round | B an insert, in any minute | With the log | Largest round over the median | With the log |
|---|---|---|---|---|---|
| 164M, 21 subtrees | 12,300 | 747 to 760 | 947 to 960 | 1.25 | 1.19 |
| | 12,300, uneven | 740 to 777 | 933 to 975 | 1.49 | 1.63 |
| 200M, all subtrees | 150,000 | 727 to 751 | 891 to 915 | 1.20 | 1.17 |
| | 150,000, uneven | 726 to 745 | 890 to 910 | 1.42 | 1.62 |
