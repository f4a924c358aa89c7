# A phone's spend at the gateway, again

The aim was 0.75 of 90694c0's processor time. **It was missed: 0.80 to 0.87 by datagram, and about 0.97 by HTTPS.** [An earlier pass](gateway-cycles.md) had taken every large item, and [the handshake](https-connections.md) is out of a program's reach.

## Method

`benchmarks/run`'s steps `phones`, `phones-datagram` and `phones-https`, with one gateway and 1M leaves. Both builds' networks ran at once on the same four crowded cores (EPYC, IFMA), so that drift fell on both. The rates are low, since `bench` fell behind there at 5,000 a second. Fixed costs therefore weigh more than at the peak. The new build includes [timed batches](timed-batches.md) and [the quiet network](a-quiet-network.md).

| µs a spend, three runs | 90694c0 | Now | p99, ms: then; now |
|---|---|---|---|
| Datagrams, 2,500/s | 150, 150, 151 | 131, 120, 122 | 1,103 to 1,162; 1,083 to 1,160 |
| Four in five from phones, 2,500/s | 180, 193, 179 | 170, 177, 175 | 1,196 to 1,618; 1,231 to 1,293 |
| HTTPS, 300/s | 1,665, 1,781, 1,799 | 1,607, 1,740, 1,733 | 1,121 to 1,213; 1,129 to 1,213 |

Lookups by datagram had a p99 of 89 to 140 ms then, and 116 to 214 now. Six later runs of the new build gave 76 to 124, so that is probably the crowded cores.

## The roofline

Shares of a gateway's `perf` profile. The datagrams' is from a run at 8,000 a second in which `bench` fell behind.

| Carrier | Set by the protocol and the libraries | The rest |
|---|---|---|
| Datagram | About 45%: sending 22, reading 3, X25519 8, HPKE's hashes and ciphers 8, the token's signature 4 | Dispatch 10, the shard's link 12, the scheduler 10, the token's text and limits 7 |
| HTTPS | About 45%: the handshake 31, and the sockets' system calls | HTTP/2's goroutines, the scheduler 10, growing stacks 4, our handler 5 |
| Stream | 28%: a read for each request, and the writes. A third of that is bare ACKs | Dispatch 21, the shard's link 11, the scheduler 9, the poller 5 |

## What was kept

| Change | Gain by itself |
|---|---|
| HPKE's seven HMACs are taken for a whole batch at a time, in the tree's SHA-256 lanes | 8.8 to 9.2 µs an opening became 6.8 to 6.9 (`BenchmarkOpen`, three runs each) |
| A table of multiples for each key that signs often: makers', and nodes' in polls, marks and attestations | Below |
| A spend's proof is no longer encoded just to learn that it fits two datagrams | At most 1.3% of the profile. Not timed alone |

| µs a signature by one key (`BenchmarkOneSigner`, one run) | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| IFMA: a batch; tables | 37; 8.7 | 10; 4.6 | 4.7; 3.1 | 2.1; 3.8 | 1.1; 3.0 |
| AVX2: a batch; tables | 37; 24 | 24; 14 | 18; 11 | 6.5; 11 | 4.1; 11 |

The guess was that tables would win at every size. But a batch by one key multiplies that key only once, so tables serve batches of up to 32. They check the same cofactored equation, with no random coefficients.

## What was not

- **Tables behind every single check,** by setting `sigrule.Verify` in the command (commit "Keep a table of multiples for each key that signs often"). `test/layers` rightly lets nothing in the program replace that check. Callers ask for tables by `sigcheck.One`.
- **Fewer hand-offs:** a reader that empties the socket keeps its turn, and no writer wakes for a phone that needs no notice (commit "Wake fewer threads for a batch of datagrams"). Three pairs gave 144, 123 and 122 µs with it, and 139, 122 and 119 without. It was taken out after the first table was measured.
- **Timer slack for all nodes and threads,** inherited from the parent. Go's monitor thread is 4% of a one-shard network's profile. One pair at 5,000 a second gave 214 µs against 220, which is noise on crowded cores. Idle cores may show more.
- **Chasing page faults.** Clearing huge pages was 8% of that network's profile, but most of it ends about 14 s into a load of 20,000 a second, once the heaps have grown.
- **Gathering datagrams for 8 ms, not 4.** One pair at 2,000 a second gave 147 µs against 159, on crowded cores. But a read is already full in 4 ms at 8,000 spends a second, and there a longer wait could overflow a socket with Linux's default buffer.

On machines of their own, at 6,250 spends a second each with four in five from phones, gateways spent 20% on HTTPS and streams' connections, 15% in the scheduler, 11% sending datagrams, 11% in dispatch, 9% reading from shards, 6% on tokens and 5% opening requests. One phone in twenty came by HTTPS, and their handshakes alone took 12%.

A later pair of each step, at 2,000 a second on three crowded cores, gave 0.90 of 90694c0 by datagram, 1.07 with four in five from phones, and 0.96 by HTTPS.

Two still later pairs by datagram, at 4,000 a second for 5 s, gave 131 and 134 µs against 90694c0's 111 and 113. **That is 1.18 of its time,** and we did not find why. Each build ran its own `bench`, and only the new one's lookups ask for confirmations. The new profile is flat: the scheduler 18%, sending 15, tokens 13, opening 12, the shards' link 11 and dispatch 10. Setting up AES-GCM is 2%. Nothing was changed for it.
