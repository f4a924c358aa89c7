# A phone's spend in one sealed datagram

Four spends in five come from a phone that connects once and leaves. Its TLS handshake cost a gateway five times all the
rest of the spend, and one lost SYN cost the phone a second.

**Decision.** A spend travels as one UDP datagram sealed with HPKE, and both SDKs use that by default.
[docs/reference/datagram.md](../docs/reference/datagram.md) specifies it.

## The comparison

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of 50 to 130, which makes
everything costlier: the second release's HTTPS had taken 500 to 640 µs on a quiet one. Every phone was
new, so a datagram took two round trips. Runs alternated. Each has a real certificate chain, and the new build checks a
device token for each phone.

| A gateway's CPU for a request, all of it | Spends a second | µs |
|---|---|---|
| The second release, HTTPS | 1,500 | 961, 1,113, 1,259 |
| This release, HTTPS with a token | 1,500 | 1,079, 1,203, 1,405 |
| Datagram with a token | 20,000 | 116, 123, 133 |
| Datagram with no token, before two savings below | 10,000 | 103, 104 |

So the target of 100 µs was missed.
After each 390,000 new devices of those three runs, the gateway held 937, 989 and 915 MiB.

Scaling by the old HTTPS had suggested 60 to 80 µs on a quiet machine. A quiet 32-core EPYC without IFMA did not bear that out,
and no quiet one with IFMA was measured:

| On the quiet machine | Cores that a node may use | Spends a second | µs |
|---|---|---|---|
| The second release, HTTPS | 4 | 1,500 | 1,190, 1,095, 1,006 |
| This release, HTTPS with a token | 4 | 1,500 | 1,178, 1,178, 1,134 |
| Datagram with a token | 4 | 20,000 | 185, 188, 176 |
| The same | 32 | 20,000 | 240, 208, 199 |
| The same | 32 | 10,000 | 251, 230, 217 |

Four cores were too few for 20,000: every spend was certified and none refused, but p99 was 4.0 to 5.0 s. With 32 it was 1.04 to 1.07 s,
apart from 4.6 s in the run that cost 240 µs, which the host disturbed.

Behind `benchmarks/mobilelink`, at 60 ms and 1% loss each way, with three gateways and 500 spends a second:

| Carrier | Spends, p99 | Longest | Lookups, p50 | Lookups, p99 |
|---|---|---|---|---|
| HTTPS | 1,623, 1,864, 1,751 ms | 2,489 ms | 197 to 223 ms | 1,198 to 1,219 ms |
| Datagram | 1,157, 1,175, 1,172 ms | 1,354 ms | 132 to 135 ms | 257 to 261 ms |

HTTPS is the Go SDK's: HTTP/2 with its default key exchange. Cheaper settings would still take three round trips.
TCP's losses are modelled there and not real. Its tail is the second that a lost SYN or SYN-ACK costs 2% of phones.

| On the same link | Spends a second | Phones' p99 |
|---|---|---|
| Four in five from phones, a twentieth of them on HTTPS | 6,000 | 1,229 ms |
| One gateway of three frozen | 2,000 | 1,761 ms over 10 s; 1,853 in the worst second |
| The same, with that mix of phones | 4,000 | 1,751 ms; 1,766 in the worst second |
| A flood of ten datagrams a request | 3,000; 4,000; 4,000 | 1,257; 1,172; 1,155 ms |
| The same, while bench itself sent 177 ms late | 4,000 | 1,592 ms |
| One device, at the same address, offering ten times the load | 1,000 | 1,226 ms |

## Making it cheaper

Readers now check a batch's tokens themselves, where each request had a goroutine. They gather for 4 ms in place of 1 and 3, and keep their core through a system call.
Tokens are parsed without reflection, and X25519 has AVX2 lanes. The gateway had four cores, and 10,000 spends a second:

| Machine | µs with a token |
|---|---|
| With IFMA, at a load average of 50 | 80, 86, 81, 84 |
| The same, at a load average of 120 to 170 | 72, 85, 112, 113 |
| Quiet, without IFMA, before the AVX2 lanes | 193, 199, of which X25519 was 39% |
| The same, with them | 153, 161, 139 |

So 100 µs is met only with IFMA. On the quiet machine, with no added delay, 4,000 phones a second beside a flood of ten datagrams a request had a p99 of
1,052, 1,047 and 1,042 ms. 2,000 beside one device that offered 20,000 had 1,032, 1,034 and 1,029. None was refused.

That device at first got half of the honest phones refused: silence made its SDK send 37 datagrams for each request. A shunned sender's Hello now draws Busy.

## Choices

| Question | Chosen | Set aside |
|---|---|---|
| Who certifies a gateway's key | Its TLS key, under the `ca` that `network.json` has. Existing networks need no new key, file or command, and renewal is the same | A new Ed25519 authority: every wallet would need a new `network.json` first. A fixed key in that file: one round trip even for a new phone, but no rotation |
| One key for all gateways | No. Each has its own, in memory, so one table stops every replay, and a restart kills them all | A shared key lets a replay use quota once at each gateway |
| Freshness | The gateway's signed time, plus the time since on the phone | The phone's clock: a fast one makes a datagram that can be replayed later. The cookie's age: see below |
| The cookie | Outside the seal, so that a request sent again with one is the same request | Inside: each Retry makes a second request, the first of which may have been logged, so every refusal under load would become *unknown* |
| A reply over three times the request | Retry, then all its parts | Referring it to HTTPS, as first designed: three more round trips, and a second mechanism |
| A lost part of a proof | A proof is always two parts or more, so that either shows the other's loss after 20 ms | Sending it twice: 3.3 KB a spend, and a request padded to 1,200 B to pay for it |
| When to expect the proof | A round and 120 ms after the request came | Predicting the next round: a tenth of spends miss it and ask again, and only a wholly lost proof gains |
| A shunned sender's Request, or a full table | Silence | A refusal would have to be remembered, or a copy could be taken after it |
| X25519 | Eight IFMA lanes, 6.7 µs, handed to `crypto/hpke` through `ecdh.KeyExchanger` | The library alone: 40 µs |
| Calls that overlap | HTTPS. A socket and a key exchange for each would cost a busy server more than its standing connection | |

## Wrong guesses

- X25519 was expected to be the largest cost. In lanes it is 8%. Sending is a quarter to a third, HPKE's key schedule 14%,
  and the token 20%. `crypto/hkdf`'s allocations for the answers were 14% until they were spelt out.
- A stamp too far ahead was called stale, but was not remembered, so a replay was taken once its time came. A test found
  that, and [the review](reviews/the-datagram.md) had it remembered.
- The first refusal was taken as the answer. A gateway that stalled for 200 ms had by then caused a second request, so the
  spend was unknown, and retried. The phone now asks the other gateway once more.
- Bench's phones first cost 370 µs each, a third of it their two multiplications on the curve. Stepping the one-time keys,
  as bench does for owners, brought that to about 200 µs on the busy machine, with a token's signature.

## On real machines

[The figures](earlier-figures.md#phones) missed the aim of 1.25 s, and did not show the lead over HTTPS that the simulated link had. At 20,000 a second, phones had p50 870 ms and p99 1,439. On HTTPS alone, at an eighth of that load,
they had 789 and 1,434. Their lookups took 140 ms against 200 (p99 339 against 603). My guess is that a round's proofs queue in the tunnels between the machines, which pass each packet through a process; it was not tested.
The datagram stays the default, for a seventh of the gateways' time a spend in those runs.

## Not done

- Segmentation offload would send a proof's two parts in one pass through the kernel.
- No Swift or Kotlin client has been written. The TypeScript one uses another HPKE library, and gives the vectors' bytes.
