# Review of the proof in one datagram

Version 2 of the datagram (e06cb0e) was ported to TypeScript, and then tested by someone who had not written it. One fault was found in the protocol and one in the changelog. Both are fixed. One weakness of the pace is measured and left.

## A certified result could lack its acceptance

The final answer left out the acceptance, because the notice had carried it. But a notice can be lost, and a retry whose round is already certified gets none. `Result.Deadline` is documented as zero only if the spend was never accepted. With the notice dropped, the real client returned *certified* with deadline 0 and position 0. `bench` would then write no acceptance in its history, and the promise checker would skip that spend's deadline and position without a word. No money was at risk, as an expiry still carried its acceptance.

The gateway cannot know whether a notice arrived, so the acceptance must always go. The question was where to find the bytes. Each row is 2,000 modelled fresh proofs for each tree, from `TestAFreshProofComesBackWholeAndMostlyInOneDatagram`.

| The usual final answer | Mean bytes at two billion leaves | In one datagram at one billion | At two billion |
|---|---|---|---|
| Protobuf, with the acceptance put back | 1,467 | 99.2% | 66% |
| No protobuf, four varints for the acceptance, and a length before the checkpoint | 1,451 | 99.95% | 88% |
| **The same, with the spare bit of `seats` in place of that length** | **1,449** | **100%** | **91%** |

The last is as short as the answer was with no acceptance, and passes that test's limits unchanged. It costs a second layout in each SDK. A spend that is certified in the checkpoint's round with no acceptance at this gateway now gets its whole proof, which is 72 bytes longer.

## Other versions

Real processes on loopback, with three gateways and rounds of 100 ms, on a loaded machine. One run each, so the times are rough.

| SDK | Gateways | First spend | Next two | Set to datagrams only |
|---|---|---|---|---|
| Go, 117731d | New | 692 ms | 74, 92 ms | *Unknown* after 15 s |
| TypeScript, 117731d | New | 758 ms | 57, 96 ms | The same |
| Go, new | 117731d | 690 ms | 101, 93 ms | The same |
| TypeScript, new | 117731d | 728 ms | 67, 98 ms | The same |

The changelog had said that earlier phones still get their proofs. That is false for a client that is set to datagrams only, and the changelog now gives the upgrade step. The 0.6 s also comes back every five minutes, when a client tries datagrams again.

## Narrow paths

**Fragments.** Three network namespaces, with a router whose second link takes 1,400 bytes. The first 1,472-byte datagram from `udp.Socket` arrived whole, from an IPv4 socket and from a dual-stack one, and the router counted two fragments for each. A socket on `::1` opens and sends, and Linux takes the IPv4 option on an IPv6-only socket.

**A path that drops datagrams over 1,200 bytes.** `TestAPathThatDropsLargeDatagramsCostsAProofOneRepeat` runs the real client over one. Every spend is certified with no HTTPS, and no phone is sent a second large datagram.

Such a phone asks again, and the pace takes that for a full link. To measure it, a share of phones lost the first datagram of their proof from the third second on. The clock was simulated, with 300 spends a second and a round trip of 60 ms. Waits are p50 / p99 in ms.

| Share | Others, 24 to 29 s | Others, 64 to 69 s | Those phones, 64 to 69 s |
|---|---|---|---|
| 0 | 662 / 1,115 | 643 / 1,115 | |
| 10% | 919 / 1,117 | 643 / 1,113 | 885 / 1,251 |
| 20% | 918 / 1,119 | 640 / 1,113 | 859 / 1,250 |
| 40% | | 920 / 1,115 | 1,078 / 1,254 |
| 100% | | | 1,070 / 1,251, at 24 to 29 s |

The first guess, from the shorter run, was that a tenth of such phones holds the pace down for good. It does so only until the pace has forgotten the seconds with no loss, which takes half a minute. By the pace's rule, the lasting limit is about 22%. Above it, everybody's median is 280 ms longer, and the others' p99 does not move.

This is left as it is. Ignoring repeats for large datagrams would blind the pace, since from 20 million leaves most proofs are large. The likely way to reach that share is a firewall at the gateway's own site that drops fragments, and `docs/reference/datagram.md` now names it.

## What held

| Question | Why it holds | Checked by |
|---|---|---|
| A nonce used twice | One `Exchange` holds the only key that seals, under its lock, for at most 256 Answers. A second copy of the Request is dropped before it seals, and the entry outlives the stamp | Reading |
| A false proof through the left-out leaf | The phone verifies the rebuilt proof in full | Reading |
| An honest gateway blamed | Only `CERTIFIED` leaves the leaf out, and only spends that are equal byte for byte share a reply. Rivals, polls and expiries get whole proofs | Reading, and vectors for a conflict, a lookup, an earlier round and a handover |
| Parts of two copies mixed | The final reply never changes, and the cuts depend only on its length and `count` | Reading |
| Amplification by a short Hello | At most three times, for certificates of 400 to 2,600 bytes | A new test |

A certificate from `init` has 410 bytes, or 470 with two more names, and a short Hello pays for about 620. A longer chain under a network's own `ca`, such as any with RSA, now costs a first request one more round trip.

The tests that e06cb0e changed are as strict as before. The test of the HKDF went with the HKDF, and its successor also opens each Answer with the library's cipher. `TestNothingInTheClearLinksTwoSpends` compares the same two Requests as it did. A Request's size now shows whether it has a cookie, which was already in the clear.
