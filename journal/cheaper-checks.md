# Cheaper checks, with the same safety

**Decision.** All ten nodes still check every signature, and all seven seats every witness. A leader passes on the square roots that it has taken, within its site. Marks are verified in batches. The rest is small gains in kernels and copies.

Figures are from four virtual cores of a Zen 5 whose other 28 were busy. "AVX2" is the same machine with `GODEBUG=cpu.avx512f=off`, not a Zen 3. Neighbours moved timings by up to a half, so a figure for a signature is the fifth percentile of 30 or more short runs, and its range is over three such sets, with the versions taking turns.

    go test -run '^$' -bench GivenXs/2048 ./internal/crypto/sigcheck
    go test -run '^$' -bench Round -benchtime 8x ./internal/store/tree -steps 0.3,0.3,0.2,0.12,0.08
    go test -run '^$' -bench Widest -benchtime 1x ./internal/consensus/fence

## The problem

The aim was 0.65 of the fifth release's processor time on one shard. A profile of whole processes, on 20M leaves at 20,000 spends a second, was flat. No function had a tenth of any node.

| µs a spend, before | Leader | Each follower | Each seat | All ten |
|---|---|---|---|---|
| Owners' signatures | 2.3 | 2.3 | 2.2 | 22 |
| Building or checking the tree | 4.2 | 2.4 | 1.8 | 22 |
| Sending and receiving | 6.4 | 1.7 | 1.5 | 20 |
| Go's scheduler, monitor and stacks | 2.3 | 1.8 | 1.7 | 18 |
| The loop | 3.1 | 1.1 | 0.9 | 12 |
| Proofs, lookups and screening's look at the tree | 5.8 | 1.1 | | 8 |
| Leaves, outline, log, kept spends and archive | 4.4 | 2.9 | 0.2 | 12 |

## Signatures

| µs a check, in batches of 2,048 with a fifth from repeated owners | IFMA | AVX2 |
|---|---|---|
| With square roots | 1.95 (one run) | 6.36 to 6.64 |
| Given the x coordinates | 1.14 to 1.24 | 4.18 to 4.33 |
| Digits sorted one lane at a time | 1.08 to 1.12 | |
| Products in pairs, and coefficients from ChaCha8 | 1.02 to 1.08 | 4.19 to 4.34 |
| Karatsuba's multiplication | | 3.67 to 3.75 |
| SHA-512 in four lanes, and one test fewer of a right x | | 3.27 to 3.56 |
| The leader, which still takes the roots | 1.61 to 1.70 | 5.31 to 5.57 |

**The x coordinates.** The decoder already guessed a root and then tested it, turned it by √−1 if need be, and gave it the encoded sign. A given x simply takes the guess's place. If any of sixteen fails the test, their roots are taken as before. So there is no second rule to keep in step with the first, a false x costs only what a missing one does, and nothing needs storing. A new leader has none for the spends in its log, and sends none.

They are 64 bytes a spend to nine nodes, a tenth more than the 5.9 KB that nodes exchanged. Sending them takes about 1 µs in all, and they save 6 with IFMA and 19 with AVX2. But the leader's link is a shard's first ceiling, and bytes between sites cost far more than that time. So they go only to nodes in the leader's site. **A network in four sites gets about a fifth of this gain.**

The bytes also hurt where a link is too narrow. On a simulated link a third of what 1,000 spends a second need, the longest wait over twelve seeds rose from 1.6–2.2 s to 2.1–2.7 s. So entries of under 256 spends go without. That rule came after the measurements below. A busy shard on a failing link still sends the extra tenth.

Half the bytes would do in principle: x is a fraction of two 128-bit numbers, and the denominator gives the numerator by an integer square root. By estimate, finding the fraction and two batched inversions cost most of the gain. It was not built. Nor were coordinates for P-256, which the default mix lacks.

**Karatsuba.** We had counted AVX2's multiplications, but each also loaded a vector, and the processor loads two a cycle while it computes four. The even and the odd digits are each a five-digit number, whose product fits in the registers. An addition of points went from 616–620 ns to 509–513 (medians).

A seat also fills a small batch from its other shards' queues. That was not measured alone.

## Marks

At 256 shards a seat gets 6,400 marks a second, with two signatures each. They now wait, one for each replica, and a batch starts at most eight times in the spacing of one shard's marks: every 0.6 ms on one shard, and every 5 ms on 256.

| A second of those, on a simulated disk | Of the loop | Of a core, in jobs | Syncs |
|---|---|---|---|
| Each verified on the loop (one run) | 0.50 | 0.37 | 971 |
| In batches (three runs) | 0.04 to 0.06 | 0.10 to 0.14 | 200 |

At first every batch went to a job. The test of elections on slow machines then failed, since each mark waited for two jobs in a row. A lone mark is now verified on the loop, where it costs about as much as waking a thread.

**A sync still rewrites every shard's record,** about 90 KB at 256 shards, or 18 MB a second (calculated). A ring of cells would mend that: each sync writes to the next cell what has changed, and what only that cell held. But it is a new stored format, with new ways to lose one file unnoticed, in the data that guards against rollback. Up to about 24 shards all the records take one or two pages, so it was left until a network is that much wider.

Marks, acknowledgements, attestations and answers to polls are signed with curve25519-voi, in 12 µs against 20. On eight shards all nodes' signatures together are now under 3% of the time.

## The tree

| ns an insert, in three alternating runs | Before | After |
|---|---|---|
| A proof, with 64 proofs' siblings hashed together | 2,142; 1,725; 1,863 | 2,016; 1,565; 1,526 |
| A leader's build, which searches a draft's keys before its leaves | 3,389; 3,081; 3,112 | 3,387; 2,878; 2,839 |
| A seat's check, with several subtrees' tops in one wave | 1,159; 1,088; 1,059 | 1,163; 1,033; 1,023 |
| The same, merging a step's leaves in place | | 1,126; 1,051; 969 |

These are near the noise. In an earlier set, one pair of three went the other way.

## The roofline

Estimated from this machine's kernels, counts of their calls, and the profile:

| µs a spend, in one site | IFMA | AVX2 |
|---|---|---|
| 5.2 eight-lane additions, on ten nodes | 4.7 | 25 |
| The rest of a check, on ten nodes, and the leader's roots | 6.5 | 11 |
| About 38 compressions of SHA-256, on ten nodes | 5 to 7 | 12 |
| 6.5 KB encrypted, sent, received and decrypted | 7 | 7 |
| Misses of the cache in three replicas' trees | 3 | 3 |
| Storing | 4 | 4 |
| **Replicas and seats** | **About 32** | **About 62** |

## Whole networks

One shard and two gateways, on 20M leaves, with `bench`'s default mix and the archive on. Data was in memory, and `bench` shared the four cores. The new build also has timed batches and the quieter transport. The figures are all servers' µs a spend, in three alternating runs.

| | 90694c0 | With no x coordinates | With them | Ratio to 90694c0 |
|---|---|---|---|---|
| IFMA, 20,000/s, seconds 12 to 20 | 166; 175; 170 | 145; 132; 147 | 148; 126; 130 | 0.89; 0.72; 0.76 |
| The same, seconds 34 to 44 | 173; 165; 174 | | 135; 132; 138 | 0.78; 0.80; 0.79 |
| AVX2, 16,000/s, seconds 12 to 20 | 233; 231; 244 | 210; 217; 218 | 198; 184; 215 | 0.85; 0.80; 0.88 |

**The aims, 0.65 with IFMA and 0.75 without, are missed here.** In the second row seats are at 0.70 and replicas at 0.85, and together they take 3.5 times the roofline. At this low rate much of that is work that does not grow with the load: waking threads, and writing and checking the archive's first base, which took 4 to 5 µs of each replica in the profile and is left out of the first table.

## What did not help

- Shortening the chain of dependent instructions in SHA-256's round: 7% at the fifth percentile, nothing at the median, for one more instruction.
- Two other orders of an addition's products were no quicker than the plain pairs.
- Windows of 11 bits, by count: a quarter fewer additions of terms, all lost again on buckets at 2,048 signatures.
- Coefficients of 64 bits would save a fifth of the additions. That is less safety, so it was not tried.

## Wrong guesses

- I expected one or two large costs beside the signatures. There were none.
- One test binary took 10 µs a check with AVX2, and a copy of the same file took 4.4. The profile showed a stall at every 64 bytes of two pages of one kernel. I blamed the size of the code, but it can only have been where the machine had put those pages. **Copy a binary afresh before believing a difference.**

## What is left

| | µs a spend |
|---|---|
| AES-GCM with VAES, which Go's TLS lacks | About 2.5 |
| A round in one step: 260 B of witness against 335, a check of 0.63 µs against 0.97, and a build of 1.6 against 2.7. But steps are what keeps the p99 down | 4.5; about 1 with three steps |
| Replicas that skip hashing the old tree, by which they notice damaged memory | About 1 |
