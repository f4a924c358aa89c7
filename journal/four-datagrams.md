# A spend in four datagrams

## The problem

[Packets bind a gateway](roofline.md). A new phone's spend took two datagrams in and four out: Hello, Key, Request, notice and two parts of the proof. At an eighth of the peak one gateway collapsed, with the released code and with [pacing](pacing-proofs.md) alike. The least possible for a phone that has kept nothing is two each way.

The link in these runs is a tunnel whose one thread takes about 8 µs a packet, behind a queue of 2,000 that drops in bursts. The machines were virtual, with 8 cores, and their hosts took up to half of those away at times.

## Each change by itself

One gateway, 60 ms, 1% loss each way, four requests in five from new phones. One run each, of 15 to 20 s, so waits within 40 ms of each other are the same.

| | Spends a second | Packets out | Repeats a request | p50, p99 in ms |
|---|---|---|---|---|
| Paced, two parts (ee29a87) | 14,100 | 68,000 | 0.31 | 962, 1,310 |
| A proof in one datagram (e06cb0e) | 14,100 | 54,000 | 0.25 | 938, 1,265 |
| The same | 18,750 | | | Collapsed |
| A `bench` that keeps up | 14,100 | 53,000 | 0.15 to 0.28 | 905, 1,255 |
| No notice, and [fewer packets for HTTPS](https-connections.md) (1ee5ccc) | 9,400 | 26,000 | 0.016 | 848, 1,215 |
| The same | 18,750 | 53,000 | 0.06 | 919, 1,278 |

So packets out fell from 4.8 a spend to 3.8 and then 2.8. By their counts, the notice is about 0.85 of that last step, and HTTPS 0.15.

## One datagram for a proof

A final answer leaves out the network's ID, an empty next committee, the leading zeros of six numbers, the seats' numbers, and the spend's own leaf. One key seals all of a request's answers, under a counter, which saves 14 bytes and three HMACs each.

| Leaves | Bytes, on average | In one datagram of 1,472 |
|---|---|---|
| 20 million | 1,234 | All |
| 400 million | 1,372 | All |
| 1 billion | 1,417 | All |
| 2 billion | 1,449 | 91% |

| Option | Verdict |
|---|---|
| Stay within 1,232 bytes, and send the deep siblings ahead in the notice | The shard would make a second proof for each spend, and the notice could never go |
| Leave out the root too, which the phone can compute | 32 bytes, for hashing each proof twice. Not needed for nine in ten |
| Aggregate the five signatures | 128 bytes, but the phone could no longer store an ordinary checkpoint |
| Let the phone state its path's MTU | Node cannot learn it, and Android restricts it |
| Probe the path with a padded Key | 800 more bytes for every request |
| **Whole over IPv4 the first time, with fragmenting allowed; parts otherwise** | Chosen. It needs no field and no memory. IPv6 phones gain only up to about 10 million leaves |

A proof used to go in two parts so that either showed the other's loss. [The forecast](pacing-proofs.md) now does that job, 100 ms later. An idle gateway has no forecast, and there a lost proof would cost up to a round, for 1% of phones: just the p99. So it still sends two parts.

## No notice

We first decided to keep the notice. By calculation the marks could be met with it on a link of 120,000 packets a second, and dropping it needs state for each Hello. Then repeats stayed at 0.22 with one datagram, and we counted them by cause:

| The repeat came | Share |
|---|---|
| Before the shard had answered, or as the notice was on its way | 74% |
| As a lookup's answer was on its way | 8% |
| After an answer that was really lost | 12% |
| Because the proof was later than forecast | 6% |

A sixth of all notices left over 60 ms after their Request, during a round's proofs. The notice was not only a quarter of the packets, but also the cause of most repeats.

| Option | Verdict |
|---|---|
| Pace the shard's proofs six times more slowly | Three runs gave 0.09 to 0.25 repeats, against 0.15 and 0.28. The shard answered sooner, but the notices were still late in the link |
| A notice at once, without the acceptance | No late ones, and no fewer packets |
| A longer wait before a repeat | Halves the repeats, for 60 ms on each lost Request |
| No notice and nothing else | A lost Request, 1%, would cost a whole round |
| Send each Request twice | One more packet in, for 0.8 fewer out |
| **The Key says when to expect the proof, and a Reminder goes to a phone whose Request does not follow** | Chosen. About 3% of Keys draw one |

The price is that a phone learns its deadline only with the proof, as over HTTPS, and that a lost Request costs 150 ms and not 120. [The review](reviews/quiet-requests.md) found four more costs, and removed them.

## Wrong guesses

- **That a cold gateway could behave as an idle one.** With no forecast it sent notices and two parts, so the first two seconds of a surge were its most costly. It now counts Keys to tell the two apart.
- **That eight gateways would behave as one does.** With eight shards and sixteen generators, a gateway at 12,500 spends a second passed 41,000 packets each way, where a lone one at 18,750 passed 55,000. Its tunnel was as busy, since it batches for each peer. And a host that took three or four of one gateway's cores moved that load to the others, which had no room. All five runs at 150,000 a second collapsed, and twelve gateways held.
- **That the storm which followed was the phones'.** Generators sent ten packets a spend. A third of that was `bench`'s: a handshake that it held back failed at once, and each failure repeated a Hello. Another part was real: after a late Busy, a phone dropped the Hello that it had sent to another gateway, and sent a new one.
- **That only a third Hello need be empty.** That saves a round trip after one loss, about 12 ms of p99 by calculation. In the [simulated full link](full-link.md) with a long queue, it served 7% of capacity and not 50%. Taken back.
- **That admitting less always helps.** On gateways bound by packets, the link's controller left 12% certified, promptly; without it 80% were, after a median of 3 to 4 s, in one run each. In the simulation no variant served anything at three times a cap in packets, and each that cut less also lost the links that are capped in bytes. It stays.
