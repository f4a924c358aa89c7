# Overload, beside the last release

**The problem.** [The earlier figures](overload-on-two-cores.md) for overload were mostly single runs on a crowded machine, with short surges. They could not say what had been gained, or which marks hold.

**The result.** At 46bc19b4 no case collapses, where 90694c0 does. Three marks are still missed: quick refusals, calm after a tenfold surge, and, in one run, calm after a surge of calls.

## Method

The two commits ran alternately, three times each, on a 32-core AMD EPYC (Zen 3, no AVX-512) that ran nothing else. Four networks ran side by side. Each had one shard, seven certifiers and a gateway on two cores, `bench` on six more, and its data in memory. Each case had a new network. Certification took 1.5 s, and a fifth of the clients were impatient. The driver was 46bc19b4's, and each commit used its own `bench`, and so its own client. A model did the work.

    go build -tags faults -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -dir /dev/shm -up '--leaves 1000000' -server-cores 0-1 -load-cores 2-7 \
        -capacity 8274 -duration 60s -cases surge-4x-streams overload

Each commit's capacity, C, was measured **once, before the runs,** by the same step without `-capacity`. So the newer commit was offered more in every case. The rungs were these, in spends a second, with p99 in seconds:

| | 90694c0 | 46bc19b4 |
|---|---|---|
| Streams | 5,000: 2.7; 5,916: 2.8; **6,435**: 2.9; 7,000: over 1% had no proof | 6,429: 2.6; 7,606: 2.7; **8,274**: 3.0; 9,000: 3.7 |
| Calls | 1,500: 3.0; **1,775**: 3.0; 1,931 and 2,100: over 1% had no proof | 1,929: 2.7; 2,282: 2.7; **2,482**: 2.8; 2,700: 3.9 |

The host stole 0.87, 0.22 and 0.01% of all the cores' time in 90694c0's runs, and 0.25, 0.32 and 0.01% in 46bc19b4's. That is 46, 12 and 0.5 s, and 13, 17 and 0.5 s, beside 1,400 to 1,700 s used in each. Both commits certified most in their last, quietest run, so the third figures are the fairest pair.

## Pauses and floods

Each cell has the three runs in order. No spend expired in any case, and no run reported a wrong answer or a dead node.

| Case | Figure (mark) | 90694c0 | 46bc19b4 |
|---|---|---|---|
| 0.8 C, certification fails for 10 s | Seconds until calm (5) | 12+; 12+; 6 | 4; 4; 3 |
| | Refused, of 146,000 and 187,000 | 58,920; 45,230; 17,787 | 18,554; 35,746; 23,037 |
| | Unknown | 2,142; 1,024; 54 | 53; 599; 170 |
| 0.8 C, it fails for 2 s | Refused or unknown (0) | 2,370; 0; 0 | 0; 0; 0 |
| 0.8 C, it takes 3 s | The same | 22,534; 0; 0 | 0; 0; 0 |
| 0.8 C, the leader is killed | The same | 0; 0; 0 | 0; 0; 0 |
| 0.5 C, a flood of forgeries | The same | 0; 0; 0 | 0; 0; 0 |
| 0.5 C, a flood of old lookups | The same | 4,978; 0; 0 | 0; 0; 0 |
| 0.5 C, three seats' syncs take 500 ms | The same | 22,494; 25,653; 17,841 | 0; 0; 0 |

Calm means that 99% of each later second is certified. "12+" means not in the 12 s watched.

## Surges of a minute

"Certified" is the worst 10 s, as a share of C. The older `bench` does not count a spend that was refused and then certified on an impatient client's retry, so compare the rows without those. The driver judges the mark with them. The newer commit's misses are bold.

| Case | Figure (mark) | 90694c0 | 46bc19b4 |
|---|---|---|---|
| 4 C on streams | Certified, % (90) | | 125; 138; 143 |
| | Without those refused first | 38; 51; 55 | 110; 112; 113 |
| | Refusals' p99, ms (250) | 2,273; 1,124; 1,761 | **1,710; 1,828; 1,231** |
| | Seconds until calm (5) | 12+; 9; 10 | 5; 1; 2 |
| | Unknown, of 1.6M and 2.1M | 961; 288; 475 | 436; 270; 417 |
| 10 C on streams | Certified, % (90) | | 104; 106; 135 |
| | Without those refused first | 0; 0; 55 | 79; 78; 103 |
| | Seconds until calm (5) | 12+; 12+; 12+ | **9; 8; 9** |
| | Unknown, of 4.0M and 5.1M | 817,586; 61,036; 2,650 | 549; 604; 1,171 |
| 4 C as calls | Certified, % (90) | | 135; 121; 155 |
| | Without those refused first | 4; 15; 29 | 122; 112; 140 |
| | Refusals' p99, ms (250) | 2,703; 3,758; 1,659 | **719; 1,347; 714** |
| | Seconds until calm (5) | 12+; 12+; 12+ | **7**; 4; 2 |
| | Unknown, of 446,000 and 624,000 | 25,211; 2,519; 74 | 16; 18; 18 |

Apart from the killed leader, the lead moved 15, 10 and 5 times in 90694c0's runs, and never in 46bc19b4's.

## What this does not show

- C is the highest rate with every proof and a p99 within 3.5 s, beside lookups. The servers can certify more, so a share of C flatters both commits.
- Refusals on streams are no quicker than before. In the quietest pair, the 10 s failure refused 12% on both commits: the gain there is only the recovery.
- `bench`'s send lag had a p99 of 99 to 133 ms at 10 C, and at most 65 ms otherwise. The exceptions were in 90694c0's first run: 1,039 ms at 10 C, and 177 ms for calls.
- Left out for time: surges of 2 C, datagrams, and full links. With the data in memory, old lookups cost no disk reads.
