# Clients that notice a network going back

[The servers' half](witnessed-rounds.md) acts on a round that a client shows. This entry is about how a client knows that it should.

## The problem

A client that holds round H can see at once that round H, or H+1, is another. But a network that went back passes H within seconds, and a later round shows nothing without a consistency proof. That proof comes over HTTPS, and a phone's spend otherwise needs no handshake, which costs a gateway ten times a datagram.

## Options

| Option | Verdict |
|---|---|
| Compare only equal and neighbouring rounds | Free, and misses every client that was idle for a few seconds |
| A proof once for each process | Misses a terminal that sleeps through the restore. If the held round then moves on unlinked, the evidence is gone |
| A proof for every answer that is no neighbour | A handshake for nearly every phone's spend |
| Name the held round in the request, and get the path in the answer | The right end state, and not built. The path is about 25 hashes, so the answer takes a second datagram, and gateways would have to keep the history tree, or ask a replica at each spend |
| **A proof unless the dates show no missed tick** | Chosen |

The sequencer ticks on a fixed grid, and never makes up for a missed tick. Going back loses at least the dropped rounds' ticks. So if two certified rounds are as far apart in date as in number, to within half a round, nothing went back between them. The dates are signed, and the client's clock is not read. Real one-second rounds were within 20 ms of the grid. The same dates give a free proof of a fork: a lower round that is dated later.

## What it costs

`TestAPhoneLinksItsRoundsWithNoHandshakeUnlessTheNetworkHasStalled` counts it: no handshake while ticks are unbroken, and one after a stall. A busy client pays one call after each stall at most. But a phone that spends days apart will nearly always have missed a tick, so **it pays a handshake for most spends**, and all phones pay one just after a stall. Where HTTPS is blocked, such a spend ends *unknown*. Only the path in the answer removes that.

The shortcut trusts that a restored network's clocks moved on. A snapshot of memory whose clocks did not is still on the grid. So a connection's first answer always gets a proof, as that costs it no handshake, and so does any round below the held one.

## Wrong guesses

- **Sending the held round as `min_round`.** The SDKs did so, and a network that has gone back then makes the lookup wait, and shows no round at all. Confirmations make it needless, so it is now checked on the client.
- **`Status` on every new connection of a stream.** It doubled the handshakes of spare links, and with full links 89% of spends were certified where the test wants 90%. A restore breaks every connection, so only a link with no other beside it asks.
- **A child of any linked round is linked.** The first new round of a network that went back names a true old round as its parent. Only a child of the held round is.
- **Keeping a held round while five of its signers sit.** Operators who knowingly go on from a backup change one certifier, and their clients would have been stuck for ever. A round is held only until its epoch ends.

Tests of the nodes' own guards use the command line, which now stops such a network by itself. Their harnesses delete its held round before each spend, or they would pass with the guards gone.

The shortcut by dates and the proof at first contact were later replaced by [the gateway's word in the answer](linking-in-the-answer.md), and the test of their cost by `TestAPhoneThatWasIdleForDaysAndThroughStallsNeedsNoHTTPS`.
