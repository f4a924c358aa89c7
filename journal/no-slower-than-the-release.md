# No path may be slower than the seventh release

**The problem.** A spend had become a third cheaper, but nobody had timed the other paths against d23a4452. Two were known to be slower: lookups on streams, and the p99 of single calls.

**The result.** Lookups, bundles and audits are as quick as they were, or quicker, and the command starts within a millisecond of it. Calls now leave oldest first. ***Accepted* is still slower,** by design. The aims for a phone's cost and for twelve shards are still missed.

## Method

`benchmarks/run` has two new steps. `lone` times one request at a time on each carrier, on an idle network and beside a load. `prove` times bundles and lists, through the Go client and the command.

Most figures are from five virtual Xeon cores with IFMA, on a crowded machine, with data in memory. Two runs there, one after the other, could differ by half. So waits and costs were compared with both networks running at once, on the same cores. "Before" is dca3d364.

## What was slower, and why

### Readers that keep a window of lookups open

| Thousands of recent lookups a second, in turn | d23a4452 | Before | Now |
|---|---|---|---|
| 2 streams of 256 | 70, 70, 34 | 25, 25, 25 | 86, 93, 90 |
| 16 streams of 256 | 220, 254 | 199, 200 | 340, 388 |
| 16 streams, on 32 quiet Zen 3 cores, one run | 475 | 200, on an earlier day | 478 |

A busy gateway read its streams only just before a dispatcher took its inbox, so a reader got one window in each 20 ms. It takes two changes, and [the first alone had gained nothing](the-cost-of-one-more-spend.md#reading-streams-less-often-slowed-readers):

- An inbox that is mostly lookups is full at 256.
- For 40 ms after such an inbox, streams are read every 2 ms.

The plan had been to read again at once any stream whose last read held many lookups. That would miss hundreds of streams with small windows. It would also let one stream split everyone's batches, where now no batch leaves early with fewer than 256.

Lookups of unspent states stay at one window for each poll of the seats, in both programs: 203,000 a second on the quiet cores.

### A lone lookup at a busy gateway

| Median ms, at 2,500 spends a second; two runs each | On a stream | Each after the last's answer | By datagram | By HTTPS |
|---|---|---|---|---|
| d23a4452 | 8.8, 9.7 | 13.7, 14.4 | 14.0, 14.7 | 10.3, 10.6 |
| Before, with only the change above | 13.8, 15.3 | 19.0, 19.5 | 16.3, 17.1 | 10.1, 12.6 |
| Reading again 1 ms before the inbox is taken | 12.6, 13.1 | 19.0, 19.2 | 17.3, 17.2 | 12.9, 11.6 |
| And 1 ms after | 10.7, 12.6 | 18.1, 17.6 | 17.4, 19.3 | 11.7, 11.7 |
| **Reading before every taking,** in a later pair | 8.1, 8.7 | 11.3, 14.2 | 11.3, 14.0 | 8.1, 9.9 |
| d23a4452 beside that | 8.8, 7.7 | 13.4, 16.3 | 13.9, 11.7 | 9.5, 11.1 |

Our guess was that the 3 ms allowed for reading were the loss. They were only part of it. A dispatcher also takes its inbox at each sweep, twenty times a second, and when it sends a poll. Streams and datagrams were not read for those.

**This is a trade.** It costs the gateway 1.3 and 2.0 µs a spend in two pairs at 10,000 a second, and all servers 1.6 and 2.4%. On four shards it was 1.8%, and by datagram nothing. The cheaper design is dca3d364. We chose the wait: a wallet's `Sync` pays it for each lookup that depends on the last.

Sweeps on a grid of 50 ms would let a large gateway's dispatchers share those reads. That moved two seeds of the load simulation past their marks, and was dropped unmeasured.

### Single calls

A round's proofs reach a gateway in 20 to 40 ms, and calls take over 100 ms to write them. They were written in the order that they came. Across shards that order says little: the oldest fiftieth of the spends came, on average, a third of the way through. Now the call that began first goes first, as datagrams already did.

| What that queue adds to a round's p99, ms; one run each at 4,500 a second | Before | Now |
|---|---|---|
| One shard | 14 | 4 |
| Four shards | 54 | 9 |

These are medians over rounds, from a trace of each call's birth, answer and turn. Admission's sign is unchanged, as it still sees the wait of a queue in order of arrival.

On quiet cores at 20,000 a second, before this change, the p99 was 1,093 ms against d23a4452's 1,052, and on streams 1,052 against 1,039. The gateways also took 5% more time for calls there. Our cores showed neither gap, and 7 to 8% less time. So we do not know that the queue was the cause.

### The command's start

`keelstone version` took 16.7 ms against 11.7, and now takes 12.6 (means of 200 runs). Every message's layout was worked out before `main`, and three patterns that count to 63 or 253 were compiled.

### Acceptance, which was left

| Median ms, two runs each | d23a4452 | Now |
|---|---|---|
| `Submit`, idle | 12.5, 11.8 | 15.7, 14.9 |
| `Submit`, at 2,500 a second | 14, 15 | 31, 32 |
| A stream's notice, at 50 a second | 9, 9 | 63, 60 |
| A stream's notice, at 20,000 a second on the quiet cores, one run | 43 | 214 |

That is the price of [keeping no separate evidence](evidence-from-witnesses.md): *accepted* waits for a step's witness. The proof comes no later.

## What was not slower

| | d23a4452 | Now |
|---|---|---|
| `Prove` of 1 state and of 64, ms, quiet cores | 6.9, 19.8 | 7.0, 19.4 |
| `ProveAll` of 100,000, s, quiet cores | 2.04 | 1.90 |
| An audit of 50,000 inserts in 4M leaves, s | 0.91, 0.94, 0.99 | 0.90, 0.87, 0.95 |
| TypeScript: a lookup, ms | 13.0, 12.9, 15.4 | 12.8, 13.3, 15.2 |
| TypeScript: `prove` of 64, ms | 42, 42, 35 | 43, 47, 35 |
| TypeScript: `lookupAll` of 2,000, s | 1.13, 1.18, 0.76 | 1.16, 1.12, 0.83 |
| TypeScript: `spendAll` of 2,000, s | 3.8, 3.9, 3.8 | 3.8, 3.7, 3.9 |

Spends by datagram had a p99 of 1,055 and 1,119 ms here, against 1,062 and 1,137. One pair on the quiet cores gave 1,080 against 1,050, which is not explained.

## Cost

**Signers' tables.** A profile of four shards, 9 to 21 s into a load, had 2% in building tables of multiples, and 0.8% in checks that had none yet. Each of a table's points took an inversion. With one for all, a table takes 0.5 ms where it took 3.8, so a key earns it after 20 signatures and not 128. One pair gave 219 µs a spend against 226. **A settled network gains nothing by it.** It shortens the warming after a start, which is when the step `cost` measures.

**A phone's spend** by datagram is 0.81 of d23a4452's in two pairs here, and 0.77 in one on the quiet cores, where the aim is 0.75. With four in five from phones it was 0.86 there, and by HTTPS 0.94. What stands in the way, in shares of a gateway's profile:

| | By datagram | Four in five from phones |
|---|---|---|
| X25519 in lanes | 18% | 8% |
| Sending and reading datagrams | 15% | 7% |
| Tokens, of which signatures are three fifths or more | 14% | 6% |
| Handshakes, inside `crypto/tls` | | 17% |
| Go's scheduler | 7% | 9% |

Half of a handshake is its hybrid key exchange, which we will not give up. Nothing else that code could remove has over about 1%.

**A wide network's** profile is as flat: system calls take 23%, the scheduler 9%, and seats' answers to polls 4%. Tables for followers' acknowledgements would save 0.3%, which is too little for a change there.
