# A waiting room for phones

## The problem

When a sale opens, 30 million phones come in a minute: 3.3 times the capacity, C. A gateway refused the excess at random. The refused came straight back, a phone with a kept key was refused only after a key exchange, and a wallet that had sent nothing was often told *unknown*.

The hard case was a link that is limited in packets. On one of 6.4 C packets a second, earlier designs certified about a tenth of C, because newcomers' Hellos crowded out the packets of those who had been let in.

## What was built

A phone that can wait **knocks** before it sends its spend. It is told to come in, or gets a sealed ticket and a time to come back. The gateway keeps the last number given out and the head of the line. [The protocol](../docs/reference/datagram.md#turns) is one datagram of 30 bytes in, and one of 35 out. The room takes about 0.3 µs for each, and allocates nothing.

| Choice | Options | Why |
|---|---|---|
| Where the ticket is asked for | In the Hello; **in a message of its own** | A Hello is 256 to 800 bytes, and its answer must lead to a Request on the same socket. A Knock needs no cookie, key or session, so it can go to another address, through any relay, or by HTTPS from a browser. The price is one more exchange for a patient phone |
| Who waits | Any call with a long timeout; a mark on the call; **a call of its own, `AwaitTurn`** | Existing programs with long timeouts would have queued behind a sale. And a spend should be signed after the wait, or its last round and its token may run out in line. Any spend still takes a turn after a refusal, if its timeout allows |
| The second address | A second socket and a setting; **only an entry in `network.json`** | A gateway already listens on all of its machine's addresses, and replies from the one that was asked |
| What a ticket holds | A time; **a number** | Times are wrong as soon as the pace changes. Numbers keep the order through a stall |

**Kept keys.** A sealed Request cannot be refused cheaply and truly: it has left, and a refusal that is not sealed could be anyone's. We worked out, and did not build, a secret from the phone's last exchange with which the gateway could sign a refusal without opening the Request. It needs a table against replays, and helps no phone that has only prepared. A patient phone simply knocks first, and then uses its kept key.

## The line

We tuned it in `turns/crowd_test.go`: 3.3 C for a minute, in front of a window that is served at C. Each figure is the share of C that was used, and the 99th percentile of how far a phone was from its place in order. Hoarders take 13 C of turns and never come back.

| Change | Calm | A stall of 10 s | A restart after the rush | A third never return | Hoarders |
|---|---|---|---|---|---|
| Come back at seven eighths of the wait. Overbook by the share who came | 99%, 3 s | 34%, 385 s | 68%, 105 s | 95%, 18 s | 54%, 241 s |
| Give times by the best recent speed. Rebuild the line from tickets | 99%, 3 s | 94%, 4 s, and 3% gave up | 97%, 29 s | 99%, 4 s | 99%, 52 s |
| Count only real movement as speed. Stay away a minute at most. Give up only if the best speed is too slow | 99%, 4 s | 94%, 115 s | 97%, 17 s | 88%, 52 s | 66%, 156 s |
| Keep the attendance until the line is empty, and use it at once | 99%, 3 s | 94%, 106 s | 97%, 16 s | 99%, 59 s | 99%, 20 s |
| **In a line's first 15 s, come back at half the wait** | 99%, 3 s | 94%, 13 s | 97%, 15 s | 99%, 3 s | 99%, 13 s |

The first row's shares count until the last phone, and the others' until 99%. A phone knocked 3.7 times in the first row, 4.8 in the second and 4.3 in the last.

- **A wait that is too long cannot be taken back.** Nothing can fetch a phone early, so each one leaves a gap, which newcomers fill, and then a clump. A wait that is too short costs one packet. Every gain above came from being more hopeful.
- **The gaps of hoarders stay in the line** long after they have failed to return. An average over time forgot them halfway through.
- **Attendance is measured against the times that were given,** and not against the head's progress. Otherwise holders who are merely late look absent, the head speeds up, and more look absent.
- **After a restart,** calling old tickets at their own times took each holder's early knock for its turn. Each ticket now says about how many stand behind it.
- Hoarders who come back once, or are called and send nothing, leave 86 and 90% of C, but no order. We stopped there: they could as well walk in, since nothing tells a sale from an everyday payment.

## On real processes

One shard and seven certifiers shared a core, the gateway had one, and `bench` two, on a busy machine. The gateway's capacity was stated, so that C was about 1,500 spends a second; it was not measured. Certification took 1.5 s. Half of the phones had kept keys, and a fifth were impatient once their turn had come. Terminals and everyday phones added 0.05 C, with their lookups. Admission was still being changed between these runs. Each row is one run of `benchmarks/run`, at 3.3 C.

| Link, in packets each way | The crowd comes for | Certified, of C | Phones not served | The others' p99 |
|---|---|---|---|---|
| No limit | 15 s | 97% | 0 | 2.6 s |
| One address of 6.4 C | 15 s | **19%** | 62% | Refused |
| One address of 12 C | 10 s | 61%; 92% | 7.5%; 0 | Refused; 2.6 s |
| Two addresses of 6.4 C | 15 s | **95%** | 0 | 2.8 s |
| The same | 60 s | 83%, in 250 s | 1.4% | 7% refused |
| The same, and a phone that is refused after its turn keeps its place | 60 s | **91%, in 231 s** | 42 of 297,000, all *unknown* | 1% refused |

With no limit, a first knock was answered in 10 ms at p99, and phones were 2 s out of order. Every run was calm as soon as its crowd had gone.

**The second address is what holds.** Turns alone do not save one address of 6.4 C: knocks reach 6.4 C by themselves, with those that come back. On two, the room's link was full throughout the rush, and the gateway's went on serving.

**What is still missed.** In the last run the gateway twice cut its rate to 64 a second, which is the floor of its guess that its link is full. That caused the refusals. We suspect pauses of `bench`, which holds 200,000 sleeping phones on two cores and was up to 0.3 s late, and did not confirm it.

## Silence

The aim was that a phone which hears nothing adds less to a full link. We measured in the simulated town of `datagramserver`, with phones that do not knock: 3 C on a link of 4.3 C packets, which the shard shares. One run each.

| Phones | Served in the crowd, of C | Hellos each | Served 9 s after it |
|---|---|---|---|
| As they were | 0 | 6.3 | 49% |
| Waits grow fourfold, and one Hello races the handshake | 0 | 4.1 | 65% |
| The same, and HTTPS only after 2.5 s | 0 | 4.3 | 69% |
| Waits grow eightfold, and never HTTPS | 5% | 2.7 | 97% |

First packets alone take six sevenths of that link, so **no back-off saves a crowd that does not knock.** On links that are capped in bytes, none of these changed the result by more than chance.

We first let a new phone's waits grow to 4 s (5fbf35d8). With a fifth of the packets lost, a phone that has only datagrams then failed 3 times in 10,000, and a test failed 7 runs in 160. So we kept only the two places where silence made a phone *quicker*: its Hellos began again at 125 ms when it turned to HTTPS, and after each pause. In 15 s of silence it now sends about 14. A phone that knocks has time, and waits 1, 2, 4, 8 and 16 s.

## Refused, for a spend that never left

A refusal needed two things: a record that shows no earlier send, and the shard's word that the spend is not logged. An overloaded gateway cannot get that word, and a phone that reaches nobody has no word at all. So every such spend was *unknown*, unless its caller promised that all its spends were new.

Now the record is enough if the spend never left, or a busy gateway turned it away. The cost falls on a wallet whose record is wrong, because it shares its key or its disk went back. It could already hear *refused* while an earlier send was on its way. In an overload, or offline, it can now also hear that of a spend that is certified. The shard's word is still required for every other refusal.

Two things nearly went wrong:

- A spend that never left ended at its timeout, which left no time to ask the record, so it was still *unknown*. It now ends a second early.
- While a refused spend waits in line, another request for it may be sent. So it counts as under way, and the client's memory is asked again when the wait ends.
