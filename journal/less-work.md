# Less work a spend

The servers were to use at most 0.75 of the second release's processor time for a spend, with AVX-512 IFMA and without. They used 1.03 to 1.07 of it, since followers now serve lookups and keep an outline, and gateways admit and join.

Unless stated, runs are on a 32-core AMD EPYC (Zen 3, no AVX-512) virtual machine that ran nothing else: one shard of 10M leaves, three gateways, and `bench`'s default mix on 4,000 streams. Time is user plus system, from `/proc`, over 5 to 10 s after a warm-up. Runs of one build differ by about 5%, and a fresh machine's first is slower.

| µs a spend at 60,000/s, three alternating runs | Leader | Followers | Certifiers | Gateways | All | p99, ms |
|---|---|---|---|---|---|---|
| Second release (c481835) | 69 to 72 | 21 | 203 to 209 | 52 to 54 | 353, 347, 354 | 1,073 to 1,093 |
| With AVX2 signatures alone (eb42fc9) | 53 to 55 | 32 to 34 | 124 to 128 | 66 to 69 | 287, 280, 275 | 1,047 to 1,052 |
| With all that follows (316abae) | 39 to 42 | 21 to 23 | 96 to 102 | 43 to 46 | 210, 200, 212 | 1,060 to 1,068 |

That is 0.58 to 0.60. The middle row alternated with runs of its own, which gave 356, 349 and 351.

**With IFMA the aim was missed.** The only such machine (Zen 5) was never quiet: its load average was 41 to 108. At 150,000/s, six alternating pairs gave the second release 68, 70, 75, 91, 55 and 75 µs, and f379573 70, 76, 66, 88, 74 and 83. Two of the new build's runs refused spends (1.5% and 11%), and one of the old (0.1%). The two pairs in which both kept p99 under 1.2 s give 0.97 and 1.11: the leader saved about 4 µs, the followers cost 4.5 more, and the certifiers 1 more. I had estimated 0.8 to 0.9. Busy cores need no waking, which may hide that gain, but this was not shown. Before this work no function but the system call had over 7% of the time.

## Signatures with AVX2

The IFMA verifier's Go code sees eight lanes of five 51-bit limbs. The AVX2 kernels take that same layout, half the lanes at a time, and cut each limb in two as they load it. So decoding, the sums, the search for forgeries and all their tests are shared, and the generator emits one set of curve formulas in either arithmetic. A native layout of ten limbs would save the cutting, under a tenth of the instructions by count, for a second copy of all that.

| µs a signature, by batch | 8 | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 | 1,024 on all cores |
|---|---|---|---|---|---|---|---|---|---|
| The library | 26 | 24 | 23 | 23 | 20 | 19 | 18 | | 26 (an earlier run) |
| AVX2 | 34 to 40 | 26 to 30 | 18 to 28 | 15 to 18 | 12 | 11 to 12 | 9 to 11 | 9 to 11 | 13 |

Batches under 24 go to the library. The X25519 ladder came almost free, and takes 0.45 of the library's time.

| Not built | Why |
|---|---|
| Sending x coordinates with each spend | Square roots are 22 of the certifiers' 122 µs with AVX2, and 4 of 103 in all with IFMA. Hints add 9% to the leader's links, which bind at scale, and a new leader has none for the spends in its log |
| Products by double-precision FMA | A quarter fewer instructions on paper, but signed limbs and a much harder bound to prove |
| SHA-512 in four lanes | At most 3 µs of 210 |
| Windows wider than 8 bits | They pay only from about 8,000 signatures a batch, whose points overflow the second-level cache |

## Hashing

Without AVX-512, `crypto/sha256` took 34 µs a spend, two fifths of it outside the compression function. A kernel that interleaves two messages on the SHA extensions took the certifiers' part from 22 to about 8. It also takes the narrow waves of AVX-512 machines. State IDs, hashed ten times a spend, now go in waves.

## Waking up

With IFMA a spend took 177 µs at 60,000/s and 103 at 150,000/s. So several cores went on something that does not grow with the load: waking threads, which on a virtual machine costs more than the small message that they wake for.

| Change | Result |
|---|---|
| Streams are [read together](../internal/sys/paced/paced.go) every 2 ms, and only if they have something | Gateways 72 to 55 µs at 60,000/s. On one core offered twice and four times its capacity, a gateway certified 43,700 to 55,100 a second with it, and 22,300 to 54,500 without, on a host that was short of cores. An earlier run with it, on a far busier host, gave 20,600 and 28,600 |
| One write a message, and writers woken on a 4 ms grid | Not timed apart. In the profile, second writes went from 2.6 µs to none, and timers from 4.5 to 3.0, but at a higher rate |
| Huge pages for every heap that is not capped | 240 and 231 µs to 231 and 224, at 75,000/s. That is within the noise, but it is one line. The kernel could refill pages that a capped aggregator has given back |
| Timer slack of 0.3 and 1 ms | 278 and 270, against 293 and 278. Not kept |
| Four threads for every node | 262 in that same set, with p50 80 ms higher. Not kept: the close needs the cores |

The largest gain was the simplest. Each batch at a leader is a log entry, for which three replicas and seven certifiers wake and sync.

| The leader gathers for | A gateway for | µs a spend at 75,000/s | p99, ms |
|---|---|---|---|
| 4 ms | 2 ms | 229, 231 | 1,073, 1,065 |
| 12 ms | 2 ms | 212 | 1,073 |
| **12 ms** | **6 ms** | 207 | 1,070 |
| 24 ms | 10 ms | 192 | 1,103 |

The longer waits apply only after a large batch, and shrink with the round, so a lone request and a short round lose nothing.

## What went wrong

- Wrapping each client's socket hid its `SyscallConn`, by which a local gateway tells TLS from plain HTTP. An end-to-end test failed for it. I blamed a load average of 380 and landed the change, and HTTPS to local gateways was broken for over twenty minutes.
- The longer gathering failed the test of a shard 600 ms from its certifiers. With any gathering time from 1 to 16 ms it certified between 7,600 and 13,500 of 40,000, against a limit of 10,000, so it had passed by luck. Admission counted spends that were still being marked as a queue for steps. Allowing for that trip gives 27,500 to 28,200.
- The poller's first design, on paper, blocked in `epoll_wait` when idle. That holds one of Go's processors until the runtime notices, which a gateway with one core cannot afford. So Go watches a second epoll set, armed only while all is quiet.
