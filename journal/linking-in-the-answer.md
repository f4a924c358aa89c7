# Linking the held round in the answer

## The problem

[A client that holds a round](clients-as-witnesses.md) takes an answer only from that round's chain. It linked the two by their dates if no tick was missed, and otherwise by a `Consistency` call over HTTPS. Over days some tick is always missed. So a phone paid a handshake for most spends, at ten times a datagram's cost to the gateway, plus a fetch from a replica. Every phone paid one just after a stall, and one with no HTTPS heard *unknown* of a certified spend. The dates also missed a snapshot of memory whose clock had not moved.

The request now names the held round. The question was what the answer should carry.

## Options

Five years are 158 million rounds. Sizes are worked out from the formats, and only the table's time was measured.

| | (a) A history path | (b) The gateway's word: chosen |
|---|---|---|
| In the answer | 22 hashes after a month, up to 28 after five years: 700 to 900 bytes | 4 bytes, and up to 124 over a connection if the held round is recent |
| Datagrams | Always two, as a fresh proof has 1,230 to 1,450 of 1,472 bytes | One, as before |
| A gateway's link at 150,000 spends a second | About 1.1 Gbit/s more, on 1.6 | 5 Mbit/s more |
| Its memory for 97 days | 537 MB with every node. 268 MB with leaves only, and then 127 hashes an answer | 40 MB |
| Its memory for five years | 10 GB, or the same fetches as (b) | The same 40 MB. Older blocks share 1,024 places |
| Its time for an answer | About 25 scattered reads and a second seal and packet | Two reads: 1.1 µs in `BenchmarkHash`, with the window full, in one run on a crowded machine |
| The phone | 28 more hashes, and twice the chance of a lost datagram | A comparison |
| A gateway that lies while the whole network has gone back | Is caught | Can pass, if it knows the dropped round's hash |

The last row is all that (a) buys, and the fault model does not cover it. A liar can in any case drop the client's `Witness` call. Links are the first thing that a gateway runs out of, so (a) would have cost about 40% of its phones for that.

Two smaller choices:

- **The hash goes in the answer, and not in the request with a yes or no.** That costs 4 bytes of the answer, where the request has padding to spare. But a gateway cannot then say yes out of laziness or a bug, and the client keeps no note of what it asked: it compares the bytes with the round that it holds now.
- **4 bytes.** They need to tell two chains apart only by chance, which fails once in four billion, for that one client. 8 would double the table.

## What a liar can do

- **No `ForkError`.** A wrong or missing hash only makes the client ask for the proof. A fork still takes two certified rounds.
- **Nothing on a sound network,** where all rounds of the sitting committee are on one chain. It can cost the client a handshake.
- **On a network that has gone back,** a gateway that kept or learned the dropped round's hash can get its answer taken. If that answer's round is later, the client then holds it in place of its evidence. That fails if the round is the held one's neighbour, if the dates run the wrong way, or once the client has seen the fork.

Before, the first answer on a connection always had a true proof. That rule is gone, with the dates' and the state that they needed for each connection.

## The table

`gateway/ancestry` takes each round as the gateway sees it, and fetches older ones when first named, 128 headers at a time (30 KB). A spend waits a round anyway. A lookup waits for the fetch, for up to 0.5 s.

- **It must be the answer's chain.** My first sketch kept hashes by number, and checked the votes of what it fetched. But a gateway that is cut off while the rest goes back would then, in all honesty, vouch for dropped rounds beside the new chain's answers. So the table has one top round, a block comes with its history path to that, and a round that does not descend from the top empties the table. That needs no signature check either.
- **Whole rounds were too heavy to fetch.** Each has its votes, cut, roots and frontier. `RoundsRequest.Top` asks for only headers and the path.
- **Bounds.** 16 fetches at once. 256 a second within the newest 65,536 blocks, which ends when those are known, and 16 a second for older ones, which cannot push a recent one out. Only a request within its caller's rate starts one.
- **A cold gateway.** Phones that last spent evenly over 30 days need 20,250 blocks, so 79 s at that rate. Until its block has come, a phone that finds the ration used pays the handshake, as all did before. Filling the table at the start would cost 2 GB of fetches for each restart, used or not. Keeping it on disk is the next step if that minute matters.

## Wrong guesses

- **A stream's first request waits for the fetch.** An answer on a stream cannot wait. But with silent replicas a spend was then 0.5 s late and missed its round. Only a lookup waits now.
- **One hash is enough.** A word about a round that the client once held will not do, as two branches can both descend from that. So if the held round had moved since the request left, the client asked for the proof, which I took to be rare. On full links it is usual: answers are seconds late, and come from two gateways. The proofs filled the links further (`TestSecondTriesDoNotSwampGatewaysWhoseLinksAreFull`, no limit, 12 runs each, on a crowded machine):

  | Linking | Certified | Submitted |
  |---|---|---|
  | By dates | 97 to 100% | 105 to 112% |
  | One hash | 76 to 93% | 122 to 138% |
  | **And those of the rounds between, within 32** | 99% | 103 to 112% |

  The client finds the round that it now holds among them, and keeps them for answers that come later still. A stream that sees every round gets no more bytes, as its gateway starts from the highest round that it has sent. A datagram has only the first hash. Taking the word about any recent round would have been less code, and would have let both of two branches pass.

## What it costs

A request tells the gateway in which second the wallet last got an answer. The `Consistency` call did too, but only after a missed tick.
