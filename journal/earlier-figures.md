# Earlier figures

The manual held these until [newer runs](../docs/reference/performance.md) replaced them. Several cases have not been run since.

The figure that matters is the wait from a spend's scheduled send to its verified proof, under open-loop load. A refusal counts as an endless wait. The load is [`bench`'s default mix](../docs/reference/bench.md), safety settings are the defaults, and no run had a wrong answer. Unless a section names its commit, the figures are from the fourth release, 87f357c, or earlier ones.

## One machine, 150,000 spends a second

One virtual machine ran seven certifiers, three replicas, three gateways and `bench`, on 4,000 WebSocket streams. It has 32 AMD EPYC (Zen 5) cores with AVX-512 IFMA, 125 GiB and one disk. Its host is shared, so its cores' speed varies by a quarter.

    keelstone up --dir net --leaves 200000000 --gateways 3 --memory-cap 2GiB --archive none
    GOMAXPROCS=16 keelstone bench --network net/network.json --rate 150000 --duration 40s --connections 4000

That takes 60 GB of disk, and `up` is ready in about a minute. Each figure is one run of 15 to 40 s, and some needed the [fault controls](../docs/reference/testing.md#fault-controls).

| Case | Leaves | p99 | Refused |
|---|---|---|---|
| No fault | 200M | **1,068 ms** | None |
| Beside other work that keeps 8 cores busy | 200M | 1,231 ms | None |
| The leader's syncs take 1.8 s | 10M | 1,674 ms | None |
| With an [archive](../docs/design/archive.md) in a folder | 10M | 1,088 ms | None |
| Half the owners on P-256 | 10M | 1,114 ms | None |

With no fault the leader takes 4.1 cores, each follower 1.3, each certifier 0.8, each gateway 1.5 and `bench` 6. That leaves this machine little for catching up after a fault.

The servers use 100 to 127 µs of processor time for a spend. On a Zen 3, which has only AVX2, they use 200 to 212 µs at 60,000 a second, and fill 32 cores at about 105,000.

## Four sites

55 virtual machines with IFMA ran 1a3e138 in four sites, 30 ms apart: seven certifiers of 4 cores, twelve shards of three replicas of 3, eight gateways of 8, and four for `bench`. The tree had two billion leaves, under 2 GiB a replica, with no archive. The load was on 4,000 streams. Traffic passed tunnels that used the machines' own cores, and their speeds varied. Each row is one run.

| Case | A second | p50 | p99 | Refused |
|---|---|---|---|---|
| No fault, 75 s | 150,000 | 932 ms | **1,490 ms** | None |
| The sequencer's site, with two seats, is cut off for 60 s of 110 | 150,000 | 924 ms | 1,577 ms; 99.997% within 3 s | 446 as the load began, and none in the cut |
| A surge of 25 s, with `bench` up to 1.7 s late | 375,000 | 3.9 s | Endless | 15%, and 0.9% unknown |

The servers took 187 µs a spend. [The journal](four-sites-on-many-machines.md) has runs with phones and with an S3 archive.

## Against the fifth release

These runs alternate 90694c0 with 9f212ad on that machine, with the archive on. Only 90694c0 refused any spend.

    go run ./benchmarks/run -keelstone PROGRAM -up '--leaves 20000000 --gateways 3 --memory-cap 2GiB' -rate 150000 -duration 25s load
    go run ./benchmarks/run -keelstone PROGRAM -up '--leaves 20000000 --gateways 3 --memory-cap 2GiB' -rate 90000 -duration 10s cost
    go run ./benchmarks/run -keelstone PROGRAM -up '--leaves 2000000 --gateways 12 --shards 24' -rate 30000 -duration 10s cost

| Three runs of each | | 90694c0 | 9f212ad |
|---|---|---|---|
| One shard, 150,000 a second, with e8a3555 | p99, ms | 1,190, 1,188, 1,155 | 1,116, 1,124, 1,449 |
| One shard, 90,000 a second | p99, ms | 1,057, 1,055, 1,057 | 1,050, 1,065, 1,047 |
| | Servers' µs a spend | 143, 144, 143 | 116, 122, 106 |
| 24 shards, 30,000 a second | p99, ms | 2,785, 3,830, 2,458 | 1,098, 1,111, 1,098 |
| | Servers' cores | 25.7, 25.6, 25.5 | 13.2, 12.9, 13.4 |
| 24 shards, idle | Servers' cores | 14.7, 16.9, 15.9 | 3.0, 3.3, 3.2 |

[The journal](what-a-spend-costs-now.md) says where the time goes.

## Against the fourth release

Since 87f357c, seats [sync each spend](../docs/design/archive.md#until-a-round-is-archived) for an archive that is on by default, and followers check every signature. These runs alternate that release with 8f14d51, each with its defaults, on a machine of 32 Zen 3 cores (AVX2 only) that ran nothing else.

    go build -tags faults -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -seed 1 -up '--leaves 20000000 --gateways 3 --memory-cap 2GiB' \
        -rate 60000 -duration 40s bursts slow-committee

| Three runs of each | 87f357c | 8f14d51 |
|---|---|---|
| Cores that the host took | 1.1, 4.0, 0.1 | 5.3, 0.3, 0.0 |
| `bursts`: p99, ms | 1,088, 1,239, 1,068 | Endless, 1,103, 1,103 |
| `bursts`: spends refused | None | 12%, none, none |
| `bursts`: the three replicas' cores | 4.5, 4.8, 4.1 | 6.6, 6.3, 6.3 |
| `slow-committee`: p99, ms, with none refused | 3,738, 4,045, 3,727 | 3,789, 3,779, 3,748 |
| Processor time of the whole run, `bench` included, s | 1,602, 1,560, 1,513 | 1,742, 1,762, 1,732 |

So replicas need about 40% more processor time here, and the whole run 12% more. [The journal](what-the-fixes-cost.md) has runs past this machine's limit.

## Uneven traffic and faults

These are from the same machine on a slow day. Its servers then took 124 µs a spend, and a plain 150,000 a second used all its cores, so the load is three quarters of that. Other work kept about four cores busy. Each row is one run, from 200M leaves unless it says otherwise.

    go build -tags faults -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB --archive none' \
        -rate 110000 -duration 5m bursts slow-committee

| Step | Load a second | Run | p99 | Spends refused | Moves of the lead |
|---|---|---|---|---|---|
| `bursts` | 110,000, doubled for up to 0.5 s, and 14,700 old states | 5 min | 1,137 to 1,326 ms in each minute | None | None |
| | 150,000, and 20,000 old states | 45 s | 6.9 s, of which 4.3 s was `bench`'s own | 0.7% | 2 |
| `mix`, 60M leaves | 72,000 with bursts and uploads, and 35,000 old states | 35 s | 1,198 ms | None | None |
| `old-states` | 73,000, and 44,000 old lookups | 80 s | 1,190 ms | None | None |
| `slow-committee`, 235M leaves | 99,000, with eleven spells | 5 min | 5.4 s | None | 2 |
| | 135,000, with two spells | 45 s | Endless | 4% | 1 |
| `leader-killed` | 110,000 | 80 s | 2,140 ms in the worst 20 s | None | 2, one a fault |
| `leader-starved` | 110,000 | 80 s | 3,041 ms, likewise | None | 2, one a fault |
| `leader-old-disk`, 100M leaves | 110,000 | 45 s | 1,546 ms, likewise | None | 1 |
| `hostile` | 110,000 | 80 s | Endless | 3.5% | 2 |

The disk read about 40,000 old states a second. Past that, old lookups wait one or two seconds and the excess is refused, while spends go on.

## Sick machines

Twelve virtual machines with 64 such cores ran four shards and `bench`, at 60,000 spends a second from 4M leaves, a tenth as single calls. Tunnels between them added about half to their processor time. One machine of four cores was impaired for 25 s, once. Nothing was refused, expired or left unknown. The figures are p99, in ms, from before this release.

| Impairment | Sequencer | Leader | Follower | Gateway | Two certifiers |
|---|---|---|---|---|---|
| Disk at 100 IOPS and 5 MiB/s | 1,157 | 1,236 | 1,088 | 1,101 | 1,098 |
| 200 ms of delay | 1,638; again, 1,124 | 1,224 | 1,083 | 1,155 | 1,078 |
| Link at 200 Mbit/s (a gateway's, 100) | 1,129 | 1,377 | 1,111 | 1,134 | 1,152 |
| 5% of packets lost | 1,126 | 1,157 | 1,083 | 1,088 | 1,093 |
| One core of four | 1,149 | 1,132 | 1,096 | 1,098 | 1,101 |

| On the same machines | p99, ms |
|---|---|
| The certifiers 30 ms from the sequencer | 1,236 |
| Two certifiers go silent | 1,108 |
| A gateway and a follower go silent | 1,132 |
| Two of shard 0's five replicas go silent, its leader among them | 1,531 |
| Two of shard 1's three go silent, which stops that shard. The other shards, with `bench` starved by its own retries | 2,391 |
| Eight shards at 50,000 a second, two [checkers](../docs/tasks/checkers.md) a seat. Two seats go silent, and then a checker in three others. The worst second | 1,490 |

## Restarts, backups and recovery

| At 200M leaves | Takes |
|---|---|
| A killed replica is ready, on the one machine at peak load | 7 to 10 s |
| All three are killed, and proofs come again | 7 s |
| A start with no [outline](../docs/design/storage.md#the-outline), which reads every leaf | 15 to 27 s |
| Shard 0 loses every disk at 35,000 a second, and [`recover`](../docs/tasks/recover-a-shard.md) ends. Three new replicas read one S3 server | 213 s |

A shard of 3M leaves is recovered in 31 to 35 s. A gateway or two certifiers are ready in 0.2 s. A backup of a follower ran at 58 MB/s, and added 16 ms to the p99.

## Large shards

These are single runs of a3657d3, on nine cores of the one machine. Writes are the kernel's counts for leaves and outline. The second row holds two subtrees of a tree of 100 billion.

    cd benchmarks/storage
    go run . -engine replica -leaves 200000000 -batch 40000 -rounds 300 -dir D
    go run . -engine replica -leaves 100000000000 -subtrees 2 -batch 1280000 -rounds 1600 -window 200 -dir D

| Leaves | B an insert | Largest round over the median | Memory a leaf: tree and store | The whole process |
|---|---|---|---|---|
| 212M | 854 | 1.03 | 4.24 B | 5.04 B |
| 797M | 872 | 1.24 | 4.40 B | 4.53 B |

On the whole machine, one replica of 750M leaves, with no memory cap, served 40,000 spends and 4,000 old lookups a second at a p99 of 1,032 ms. It refused nothing. Killed three times, it was ready in 2.3 to 2.5 s.

    go run ./benchmarks/run -up '--leaves 750000000 --replicas 1 --gateways 2 --archive none' -rate 40000 -duration 2m large-replica

## Phones

Four requests in five came from a new phone with its own device token, and a twentieth of those used HTTPS. The round trip was 60 ms, with 1% loss each way. The floor for a new phone's p99 is then about 1,200 ms.

    keelstone bench --network network.json --rate 6250 --duration 5m --phone-share 0.8 --phone-maker-key maker.key

**One gateway** had a virtual machine of 8 cores, the rest of the network a second, and `bench` three more. The tree began with 4M leaves, and the load was 18,750 spends a second, an eighth of the peak. Each row is one run on other machines, as one of its generators saw it.

| Run | Cores that the host took from the gateway | p50 | p99 in each minute | Refused | Repeats a request | Gateway, µs a spend |
|---|---|---|---|---|---|---|
| Five minutes | 0.1 | 796 to 852 ms | **1,206 to 1,262 ms** | None | 0.04 | 131 |
| Five minutes | 0.4 | 865 to 919 ms | 1,242 to 1,341 ms | None | 0.06 | 146 |
| Five minutes | 0.8, and 1.9 from a generator | 950 to 1,139 ms | 1,336 ms in one, and endless in four | 14% | 0.16 | 172 |
| Three minutes | 0.2 | 845 to 893 ms | 1,249 to 1,308 ms | None | 0.02 | 149 |
| Three minutes | 0.1, and 0.6 from the shard's machine | 932 to 975 ms | 1,398 ms or more in two, and endless in one | 3.5% | 0.10 | 150 |
| Two minutes, `--certify-delay 1.5s` | 0.2 | | 2,857 ms overall | None | 0.07 | 161 |

A spend takes 2.9 packets each way, and **packets are what limit a gateway**: these links dropped some in every round. A new HTTPS connection takes 21 packets and about 1,150 µs, of which the TLS handshake is 510.

**Twelve gateways** served eight shards from 400M leaves at 150,000 spends a second, on 27 machines with 188 cores. `bench` had 16 more. A gateway took 156 to 238 µs a spend. Eight gateways could not carry that load: their links filled, and most spends were refused.

| Case, in one run | p50 | p99 | Refused | Unknown |
|---|---|---|---|---|
| No fault, five minutes | 942 ms | 1,469 ms; 1,545 in the worst minute | 0.015% | 19 of 45 million |
| A gateway goes silent, 20 s | 985 ms | 1,665 ms | None | None |
| Two certifiers go silent | 1,011 ms | 1,575 ms | None | None |
| A leader's machine goes silent | 945 ms | 1,680 ms | None | None |

**A full link** is simulated at three times its capacity. One that is capped in bytes then serves 82 to 110% of that, and one capped in packets 38%, as the refused phones' packets take the rest. Real processes did far worse: [a crowd's Hellos alone can fill a link](../test/known/list.csv).

The next table is from the one machine, while it was busy with other work. The link is `go run ./benchmarks/mobilelink`, at 60 ms and 1% loss each way, and the load is `bench --phone-share 1 --phone-carrier C`.

| Carrier | Gateway's CPU | Spend, p99 | Lookup, p50 and p99 |
|---|---|---|---|
| Datagram | 80 to 86 µs | 1.16 to 1.18 s | 0.13, 0.26 s |
| HTTPS | About 1,000 µs | 1.62 to 1.86 s | 0.2, 1.2 s |

A kept key saves a round trip. That machine has AVX-512 IFMA. On a quiet AMD EPYC without it, a datagram took 140 to 160 µs, and HTTPS about 1,100. The gateway had four cores, and 10,000 datagrams or 1,500 connections a second.

On that quiet machine, with no added delay, phones kept a p99 under 1.06 s beside one device that offered ten times their load, and beside `--phone-flood 10`.

## Overload

One shard, the committee and a gateway shared two cores of a busy machine, at cffec37, with `bench` on others. Certification took 1.5 s, and a fifth of the clients were impatient. Capacity is the highest calm rate with lookups, so a surge can certify more. Surges lasted 20 s, and each figure is one run.

    go run ./benchmarks/run -up '--leaves 1000000' -server-cores 0-1 -load-cores 2-6 -rate 20000 -duration 20s overload

| Surge | Certified, of capacity | Calm after | Refusals' p99 |
|---|---|---|---|
| Fourfold, on streams | 125, 144% | 3, 4 s | 0.8, 0.9 s |
| Tenfold, on streams | 123% | 11 s | |
| Fourfold, by single calls | 98% | 9 s | 3.4 s |

At four fifths of capacity, full service returned 2 and 4 s after certification had failed for 10 s.

## Other paths

These are from before this release, on a quiet 32-core AMD EPYC (Zen 3). It has no AVX-512, and certifies about 100,000 spends a second at most. Unless a row says otherwise, there were 200M leaves, and any load was 40,000 spends a second.

    go build -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB --archive none' \
        -rate 40000 -duration 75s lookups load audit follow rebuild

| Lookup of a state | One call: p50, p99 | 64 callers, a second | 16 streams, a second |
|---|---|---|---|
| Recent | 3.4, 4.3 ms | 14,400 | 610,000 |
| Unspent | 3.3, 4.2 ms | 14,900 | 743,000 |
| Old | 3.6, 4.6 ms | 11,600 | The disk's limit: about 45,000 |

| Path | Result |
|---|---|
| A consistency proof across 20 rounds, fetched and verified | p50 1.2 ms, p99 2.0 ms |
| An audit of 1 insert; of 1,680,001 | 0.41 s; 30 s |
| `audit --follow` under load | Trails by 42 rounds, and costs the replicas 2.6 cores |
| A wiped replica under load, making its generated leaves again | Ready in 23, 28 and 43 s |
| WebSocket; gRPC streams, on an empty tree | p99 1,068; 1,093 ms, on 2.2; 3.8 cores of gateways |
| `--round 250ms`, 20M leaves | p50 220 ms, p99 324 ms |
| One replica's fresh tree under 2 GiB, at 50,000 a second | p99 1,170 ms at 438M leaves; *full* at 439M |

## The sixth and seventh releases

### With `up`'s defaults, at aae22def

Every node and `bench` shared 32 cores, with the archive on.

    keelstone up --dir net
    keelstone bench --network net/network.json --rate 30000 --duration 20s

In three runs the p99 was 1,132, 1,050 and 1,055 ms, and no spend was refused. The first was disturbed by its host. [The sixth release did the same](cost-of-the-fixes.md).

### 200M leaves, at eb3be7e

One virtual machine ran all the nodes and `bench`, with the archive on. It has 32 AMD EPYC (Zen 5) cores with AVX-512 IFMA, 125 GiB and one disk. Its host is shared, so its cores' speed varies by a quarter.

    go build -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB' -rate 150000 -duration 25s load

That takes 60 GB of disk. In one run of eb3be7e the p50 was 829 ms and the p99 **1,308 ms**, with none refused. The replicas took 6.8 cores, the certifiers 5.1, the gateways 3.7 and `bench` 7.7.

### Without IFMA, at 851f436

The next are from 32 Zen 3 cores, which lack IFMA. Their host was busy in the second and third runs.

| Three runs of each | | 90694c0 | 851f436 |
|---|---|---|---|
| One shard, 60,000 a second | p99, ms | 1,096, 1,106, 1,628 | 1,057, 1,157, 1,098 |
| | Servers' µs a spend | 251, 275, 332 | 177, 262, 230 |
| 24 shards, 30,000 a second | p99, ms | Endless in all | 1,160, 2,642, 1,551 |
| 24 shards, idle | Servers' cores | 18.7, 19.4, 21.0 | 3.8, 6.8, 5.4 |
| `phones`, 10,000 a second, two runs | Gateway's µs a spend | 206, 299 | 207, 283 |

[The journal](threads-for-the-close.md) says where the time goes.

### Surges, at 46bc19b

At 46bc19b, all the servers shared two Zen 3 cores, with `bench` on six others. Certification took 1.5 s, and a fifth of the clients were impatient. Capacity is the highest calm rate, measured once, so a surge can certify more. Each cell has three runs, and surges lasted a minute.

    go build -tags faults -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 1000000' -server-cores 0-1 -load-cores 2-7 -rate 9000 -duration 60s overload

| Surge | Certified with no refusal, % of capacity | Calm after, s | Refusals' p99, s |
|---|---|---|---|
| Fourfold, on streams | 110, 112, 113 | 5, 1, 2 | 1.7, 1.8, 1.2 |
| Tenfold, on streams | 79, 78, 103 | 9, 8, 9 | |
| Fourfold, by single calls | 122, 112, 140 | 7, 4, 2 | 0.7, 1.3, 0.7 |

At four fifths of capacity, full service returned 3 to 4 s after certification had failed for 10 s. Nothing was refused for a failure of 2 s, a killed leader, slow seats or another caller's flood. [The journal](overload-against-the-release.md) compares these with the fifth release.

### Upgrades

The one machine switches programs, back, and forward again, and then finishes. A certifier, a replica and a gateway are dead throughout. The step prints each pause, and fails if one reaches 3 s, a spend is refused or lost, or the promise checker objects.

    go build -tags nextrelease -o bin/keelstone-next ./cmd/keelstone
    go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB' -rate 40000 -duration 2m upgrade

| A second | Longest gap between rounds at each step, s | Refused | Unknown |
|---|---|---|---|
| 40,000, with 20M leaves for 90 s on 32 AMD cores, at 18a8f908 | Under 3 in two runs of three, and 3.09 at one step of the third | 0 | 0 |
| 100,000, in one run at d626f01 | 6.3, 2.9, 3.1, 3.9 | 1.8% | 496 |
