# Five seats sign each lookup's nonce

**Problem.** A proof of *unspent* is true of its round only. A client judged the round by its own clock, so a lying gateway could use one
[30 s old](bugs/unspent-is-out-of-date.md#a-liar), and a [slow clock](bugs/slow-clock-hears-expired-of-certified-spend.md) made that worse. No client that only
listens can do better. An honest gateway already polled the seats before it said *unspent*, but could not show a client their answers.

**Design.** The lookup carries a nonce. The gateway polls the seats with the root of its waiting nonces, and each signs the root and the higher of its
newest and locked rounds. Five statements that name no round after the proof's are the confirmation.

## What it costs

Benchmarks on four cores of a shared AMD EPYC, three runs each: `BenchmarkStatement` and `BenchmarkPoll` in `internal/gateway/dispatch`, and
`BenchmarkVerifyConfirmation` and `BenchmarkCovers` in `proof`. The rates are counted: a gateway polls at most 50 times a second, however many lookups it has
(`TestAFloodOfLookupsCostsASeatFiftySignaturesASecond`).

| Who | Work | At most |
|---|---|---|
| A seat | One signature a poll, 19 to 24 µs | 50 a second for each honest gateway, or 0.1% of the loop. A lying one gets 60, after a burst of 100 |
| A gateway, for each poll | Five checks, 172 to 179 µs. Seven if two seats lie | 250 checks a second, or 0.9% of a core |
| A gateway, for each nonce | 0.5 µs: a poll of 1,024 takes 696 to 720 µs | 2.6% of a core at 50,000 different nonces a second |
| A client, for each poll that answers it | Five checks, 138 to 152 µs | A phone: once a lookup, as much again as the checkpoint. A busy stream: 250 checks a second |
| A client, for each lookup | 1.7 to 2.9 µs with a path of ten hashes | |

| Bytes, without protobuf's 2 or 3 for a field | |
|---|---|
| The nonce | 16. A datagram's padding hides it |
| The confirmation | 402, once a poll on a stream. Its checkpoint has 563 |
| The path | 1, and 32 for each doubling of the poll's nonces: 161 at 1,600 nonces a second, 321 at 51,200 |

A phone's *unspent* so takes two datagrams, where it took one. A *spent* answer and a spend's proof gain no byte.

With three seats down, or out of a gateway's reach, that gateway gives no *unspent* at all. Before, the sequencer's word served for the first 20 rounds
of such a pause. It cannot be shown to a client, and keeping it for lookups with no nonce would have kept two rules, so it went.

## Choices

**Which round a seat names.** Its newest is not enough: a round is certified elsewhere before a seat hears of it. With the lock left out, the
simulation's first seed of hidden rounds gives a stale *unspent* (the planted bug `seat-confirms-without-its-lock`). Naming only a lock that is synced would be
safe too, and was not built, as it gains almost nothing: a round waits for the fifth sync, and the first three already stop a confirmation.

**Each seat signs its own round.** One common round would save 32 bytes. But the gateway would have to name it, and poll again whenever three seats were past it.
As it is, a poll that names a round under way is completed by that round's arrival. The lookup then needs one more proof and no more polls, so it ends even if the seats
are always a round ahead. It waits up to 4 s for that, where it waited 1.5 s, because the sequencer can no longer vouch for its own slow round.

**Handovers.** A first sketch required only the proof's epoch. That is wrong at a handover: the old committee truly has nothing after its last round, for as long as its
seats have not heard that the round is certified, while its successor goes on. So a round that names a next committee is confirmed only by that one. A client takes only the newest committee that it knows.
One that has missed a handover can still be deceived by two liars, a retired key, and two honest seats that missed it too, as with any certificate.

**Polling when the lookup is sent, or when its proof says unspent.** The second was built first, as a spent state then costs no poll. But a lookup then waited for the
replica and the seats in turn, and missed polls that had left since it came. `TestAStreamOnANarrowLinkIsRefusedSoonAndAlone`, which gives a lookup 10 ms, failed once in about
seventy runs. Polling first costs spent states 0.5 µs each, and no seat more than its 50 signatures.

**A lost poll.** Sending it again would multiply a seat's work just when it is slow. A lookup that has waited 250 ms joins the next poll instead, and stays in its
earlier ones, so a link of any delay under 4 s still ends it. That also covers a seat that was starting, and a change of epoch.

**The tree.** Sorted pairs need no index in the path. Hashes of 16 bytes would halve it, but a gateway could then prepare a root that it later fits to any nonce, with about 2⁸⁵ work.

**Mirrors** have no seats. They answer with no confirmation rather than refuse, so that a client with a maximum age needs no second request.
