# Five sitting signers, and keeping stored proofs useful

Later, [commit votes were made final](bugs/retired-key-completes-abandoned-round.md), and [spends' proofs got seven votes](bugs/stored-proof-fails-after-one-replacement.md).

## The problem

[Retired keys](retired-keys.md) let a finished epoch's proof pass offline while three of its signers still sat. Three include an honest one. But one honest vote does not show that a round was certified: honest certifiers also vote for rounds that get too few votes and are abandoned.

A review showed it with real voters. Two honest seats and two liars signed a round that bound a state to one shop. The next ballot certified a round that bound it to another. Then one honest seat was replaced, and its old key added the fifth vote to the first round. Both proof files verified, against an up-to-date `network.json`. The docs listed this as a limit that took three bad certifiers. But we assume nothing of a retired key, so it lay within the faults that we promise to survive. The same certificate also passed as evidence of a fork, signed by certifiers that had done nothing wrong.

## The rule

A finished epoch's round needs a history path, or five signers who still sit. At most two of those lie, so three locked the header before they signed. Every later quorum included one of the three, so the header was never abandoned.

- **A key that moved seat counts.** The key is the signer, and a committee cannot hold it twice.
- **A key that left and came back does not.** The old code compared only the first committee and the last. One could argue that a returned key is covered by "at most two lie", but nobody guarded it while it was out. Requiring every committee in between also means that learning a handover never makes a verifier believe more.
- **A known handover needs nothing,** as the verifier already holds that very header.

Go had the exceptions written three times: in the verifier, the client and the evidence files. All now ask `Verifier.CheckTrusted` or `NeedsPath`. TypeScript already had one copy.

The monitor pays a little. A fork in a finished epoch raises its alarm only if five of the forged round's signers still sit. With fewer, the round is still refused, but it could be an abandoned one, so it accuses nobody. [It now does for three](bugs/monitor-misses-a-fork-in-a-finished-epoch.md).

## The price: a proof has just five votes

So five replacements in seven would make it need a refresh, where it used to outlast any two. We built two remedies.

**Late votes.** The sequencer passes the sixth and seventh votes to the gateways as they come, and later proofs carry them.

**A list in the handover** (a prototype, in commit 0729aab). The handover commits to the last round that each ballot certified. The headers that one ballot prepares form one chain, and an honest certifier signs only those. So one honest vote for a listed round shows that it is in the history, and three sitting signers are enough again. A certifier keeps no history, so before it votes for the handover the sequencer must show it each ballot's last certificate. The prototype has the verifier's rule and that check. It has no sequencer and no binary form.

The prototype's test tried every set of seats. This is the share of them after whose replacement a proof still verifies:

| Proof | 1 seat | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Five votes | 29% | 5% | 0 | 0 | 0 |
| Six votes | all | 29% | 0 | 0 | 0 |
| Seven votes | all | all | 0 | 0 | 0 |
| Five votes, and the list | all | all | 71% | 29% | 0 |
| Seven votes, and the list | all | all | all | all | 0 |

| | Late votes | The list |
|---|---|---|
| Safety rests on | The rule above, unchanged | That rule, a second one, and a new check by certifiers |
| Helps | Lookups, bundles and refreshed proofs | Every proof, a spend's too, with nothing asked of its holder |
| Bytes in a proof | 130 more; none in a spend's | None |
| Other bytes | Two messages of about 700 B to each gateway a round | 24 B a ballot in `network.json`, for ever |
| Formats | None change: every release reads seven votes | The handover changes. Every released verifier refuses the next one, and with it every later round |
| Code | About 150 lines, whole | About 70 lines, before the sequencer's index of ballots, two formats and TypeScript |

Every new sequencer and every failed attempt starts a ballot, so nothing bounds the list. One run on a busy machine:

| Ballots in the epoch | The list | Shown to each certifier | Its check |
|---|---|---|---|
| 10 | 240 B | 5.6 KB | 2 ms |
| 100 | 2.4 KB | 56 KB | 19 ms |
| 1,000 | 24 KB | 563 KB | 0.2 s |
| 10,000 | 240 KB | 5.6 MB | 1.6 s |

**The list is the better remedy for a holder, and we chose late votes.** Most stored proofs are spends' proofs, and only the list saves those untouched. But it would stop every wallet that is not upgraded at the next replacement. A bundle that carries its handover would also have to carry the list, and 100 ballots all but fill a QR code. It does nothing for epochs that are already finished. And it makes a replacement harder after a spell of failed attempts, which is when one is needed. If the header ever gets a new version for another reason, look at it again: the two remedies add up.

## Getting late votes to clients

No node stores them. Lookups are answered at the newest round, so the sequencer collects them only for that one, and sends the whole certificate again. The gateway verifies it, and keeps it beside the round that it already believes. A certifier that is over a round late is never counted.

**Refresh asks for a bundle.** A lookup just after a round has five votes, and a refresh that got those would be useless. Waiting for seven would delay every call while a certifier is down. So a bundle waits for as many votes as the round before got, until 500 ms after its round came. The gateway does that once for both SDKs.

**We first left datagrams out,** to keep them small. On a running network, 100 of 100 refreshes then had seven votes, and 100 of 100 lookups had five: the command line looks up by datagram. Always adding them is wrong too. A new address may be sent 2,400 bytes, which is two datagrams, and a state that was spent long ago comes close to that. In a test, late votes took such a lookup from two datagrams to three, which costs a round trip. They now go only where two still hold the answer.

**The Go stream took the oldest checkpoint of a round,** of the four that it keeps, so it would have dropped votes that it had been sent. It now takes the newest, as TypeScript's did.

From the command line, on an idle network on one machine, at random moments in the round:

| | 5 spends | 100 lookups | 100 refreshes | A refresh: median, longest |
|---|---|---|---|---|
| All certifiers up | Five votes | Seven | Seven | 50 ms, 66 ms |
| One killed | Five votes | Six | Six | 50 ms, 65 ms |

Certifiers on one machine vote within milliseconds of each other. With distant ones, a lookup early in a round will have fewer.

We did not measure the cost at peak. By calculation, a gateway checks 13 more signatures a round, and so does a client that looks states up all through the round.
