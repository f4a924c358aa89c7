# The roofline of a phone's request

The load is `bench`'s default mix with four requests in five from new phones, a twentieth of those on HTTPS. That makes 1.01 requests by datagram for each spend, of which 0.78 are spends and the rest lookups, and 0.053 new HTTPS connections. The gateway is a virtual machine of 8 AMD EPYC cores with AVX-512 IFMA, at 14,100 spends a second.

The first tables are of the datagram's first version. [How near we came](#how-near-we-came) is at the end.

## Packets

| For each spend | In | Out |
|---|---|---|
| Hello, Key | 1.01 | 1.01 |
| Request, notice | 1.01 | 0.78 |
| Answers, in two parts | | 2.02 |
| Repeats at 1% loss each way, calculated | 0.06 | 0.08 |
| HTTPS, streams and the shards: the measured rest | 1.0 | 0.8 |
| Measured, in all | 3.1 | 4.7 |

The bare link passed 100,000 datagrams a second each way on one set of machines, about 120,000 on another, and 45,000 to 100,000 on a third. Beside the gateway's own work, the first began to drop at about 90,000 out.

Of the 4.7, 1.5 are a round's proofs, which can leave only after its close. With C packets a second and R spends, they take 1.5 R / (C − 3.2 R) seconds, and the median wait rises by half of that:

| C | R | The proofs take | Median, from a floor of 0.72 s |
|---|---|---|---|
| 90,000 | 14,100 | 0.47 s | 0.96 s |
| 120,000 | 14,100 | 0.28 s | 0.86 s |
| 90,000 | 18,750 | 0.94 s | No slack at all |
| 135,000 | 18,750 | 0.38 s | 0.91 s |

The p99 does not rise while that is under a round, since the oldest go first. So **packets bind**, both the median and the highest rate.

## Bytes

A spend takes 3.1 KB in and 2.9 KB out, measured. Could a proof be one datagram, which would halve the burst and save 1.0 of the 4.7? These sizes are calculated, for a form that leaves out all that the phone knows or can work out:

| Leaves | Siblings | Tags and chain | Header | Five votes | Seal | In all |
|---|---|---|---|---|---|---|
| 20 million | 608 | 124 | 118 | 324 | 44 | 1,218 |
| 400 million | 736 | 124 | 118 | 324 | 44 | 1,346 |
| 2 billion | 832 | 124 | 118 | 324 | 44 | 1,442 |

Only 1,232 bytes are sure to cross any path. So one datagram needs either larger ones with a fallback, or part of the proof sent ahead in the notice. The first [was built](four-datagrams.md). With [a forecast for each spend](pacing-proofs.md), the early sign of loss that two parts give is no longer needed.

The notice, 0.78, is the other candidate. Without it a lost Request would cost a whole round, for 1% of phones, unless the gateway prompted those that took a Key and sent nothing.

## Processor time

From a profile of 10 s. The process used 193 µs a spend in that run. Timed alternately on other machines, it used 209 to 215, and 117731d 220 to 228.

| For each spend | µs | Floor, and what sets it |
|---|---|---|
| HTTPS, with its share of scheduling | 72 | A connection takes about 1,350 µs. The two X25519 operations, ML-KEM and the signature are 310 of that, and system calls about 250 |
| Sending datagrams | 24 | The kernel, at 6 µs a datagram |
| Opening requests | 15 | 8 for X25519 in lanes |
| Device tokens | 15 | 7 for the signature |
| Sealing answers | 8 | 2.5 with one key a request |
| Dispatch, the shards' link and streams | 15 | |
| Reading, tables, scheduling and collection | 44 | |

One phone in twenty thus costs over a third of the whole. Its cost is spread through `crypto/tls` and `net/http`: the largest single item is ML-KEM, at 130 µs a connection, which we would not give up. We guessed that an HTTP/2 server of our own would halve it; [it saved a tenth](https-connections.md).

## The wait

A new phone waits 60 ms for the key, 60 in transit, up to 990 for the close at the 99th percentile, and about 90 for certification: 1.2 s. [The measured p99](earlier-figures.md#phones) is within 40 ms of that while the link has room.

## How near we came

One gateway at 18,750 spends a second, in the best of three runs of five minutes.

| For each spend | Roofline | Before | Now | What is left |
|---|---|---|---|---|
| Datagrams in, out | 2.02, 2.02 | 2.4, 4.3 | 2.11, 2.22 | Repeats, Reminders, and old states' long proofs |
| All packets in, out | About 2.7, 2.6 | 3.4, 4.8 | 2.9, 2.8 | HTTPS is 0.62 and 0.5, and streams 0.27 and 0.2 |
| Bytes in, out | 2.1, 2.4 KB | 3.3, 2.9 KB | 2.3, 2.6 KB | The shard's proof is half of those in |
| Gateway's µs | About 75 | 209 to 215 | 131 | See below |
| p50, p99 in ms | 723, 1,213 | Collapsed | About 815, 1,229 | The proofs take 0.25 s to leave |

The roofline of processor time is 27 µs for TLS handshakes, 13 for the kernel's sending of datagrams, 8 for receiving them, 6 for X25519, 7 for the token's signature, and about 14 for dispatch and streams. The rest of HTTPS is 34 µs more. [The other items](gateway-cycles.md) are each under 10.

With eight shards a gateway passes about 3.3 packets a spend each way, and takes 156 to 238 µs, on hosts that our own 43 machines crowded. The difference is the messages to and from the shards.
