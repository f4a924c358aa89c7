# A busy shard makes nine entries a round

**Problem.** A log entry costs about 4 ms of processor time across the network, whatever it holds: some 30 messages, 10 syncs and 19 signature operations. A leader gathered for
4 ms, or 12.5 ms once batches were large, so a shard with 500 spends a second made an entry of every three or four. A wide network, whose shards are each lightly loaded, paid
mostly for that. Yet a spend that is logged early in a round gets its proof no sooner.

**Design.** A leader that is offered over 16 spends a second makes its entries 800, 600, 400, 200, 100, 50, 25, 12.5 and 0 ms before its *cut-off*: the time of its last step, less
what its quickest entry of the last round took to be marked. Gateways send to arrive just before those beats. Full batches do not wait: 128 spends at a gateway, and 512 at a
leader. So at the peak there are no bursts, and batches are about as large as they were. A leader [now waits for 2,048](the-cost-of-one-more-spend.md).

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The gaps | They halve towards the cut-off | A fixed 80 ms saved as much in a rough trial, and added 100 ms to the p99 |
| What the beats count back from | Each leader's own cut-off | The close, as in that trial. It needed 15 beats, and across sites the real cut-off falls where their gaps are long |
| Who keeps the beat | The leader. A gateway that misses one costs a wait, and no entry | Only the gateways: sites 30 ms apart then make an entry each |
| How a gateway learns it | The leader answers a poll with the time to its cut-off, and the gateway adds that to the poll's sending. That allows for distance, with no clock or estimate | In the status: it is late by one trip, and the spends by another |
| Late or failed rounds, and floods | The beats go on | Stopping them multiplies the work of a wide network just when it is behind |
| Where a spend waits | Unsent, in the dispatcher, so it can still be joined or honestly refused, and the simulation runs the code | In the pipe's batch it would count as tried, and end as *unknown* when a leader died |

**What it costs.** At a busy shard an acceptance, a conflict or a leader's refusal comes up to 215 ms later. A call with `return_accepted`, or a datagram with `tag` 2, skips the beats, and
a leader makes such an entry at most every 12 ms. A shard whose callers all ask for that gains nothing. A phone that is not quiet now usually gets two notices, and the first tells it to wait 400 ms.

## Measurements

On the simulated clock, with a spend every 5 ms (`TestBeatsSaveEntriesAndCostAProofLittle`). The gateway's margin adds up to 4 ms.

| Each link | Entries a round, without beats and with | Longest wait, ms |
|---|---|---|
| 0.1 ms | 87, 9 | 1,017, 1,025 |
| 15 ms | 86, 9 | 1,250, 1,248 |

On real processes, with `bench`'s default mix and data in memory. The nodes and `bench` shared four cores of a crowded virtual machine, so times are noisy. One build ran with the beats off and on, alternately.

| | Beats | µs a spend | Messages a spend | Entries a second | p99, ms |
|---|---|---|---|---|---|
| 4 shards, 3 gateways, 2,000 a second | Off | 1,386, 1,563, 1,669 | 9.8 | 300 | 1,065, 1,106, 1,101 |
| | On | 703, 856, 760 | 4.3 | 36 | 1,060, 1,103, 1,062 |
| 1 shard, 2 gateways, 12,000 a second | Off | 175, 177, 154, 191 | 0.63 | 78 | 1,047, 1,047, 1,042, 1,044 |
| | On, full at 256 and 2,048 | 164, 155, 177, 191, 185 | 0.37 | 16 | 1,075, 1,080, 1,119, 1,088, 1,147 |
| | On, full at 128 and 512 | 197, 125, 170 | | | 1,080, 1,050, 1,078 |

So beats halve the cost of lightly loaded shards. On one busy shard any gain is within the noise, and large entries lengthened the p99, which is why the smaller batches were chosen. The host took a quarter of
a core away in the two worst runs. The four shards were measured with the larger limits, which their batches do not reach.

## Smaller changes

Three runs each on the four shards. The machine's speed drifted by a quarter, so times are given as shares of the certifiers', which these do not touch.

| Change | Result | |
|---|---|---|
| Wake the dispatchers for a poll's fifth answer, not all seven | Gateways 0.89, 0.90, 1.01 before; 0.84, 0.87, 0.88 after | Kept |
| The proofs of a round's younger entries share a message, and absence proofs leave with the acceptances | Leaders' answers fall from 240 to 170 a second, and their writes by 3%. No time that could be told from noise | Kept, as these grow with shards times gateways |
| Prove up to eight lookups on the loop, with no job | Followers 0.71 to 0.72 before; 0.69 to 0.70 after | Dropped: under 1% of all, and the loop would wait for the tree's locks |
| One multiproof for each gateway | Not built. At 12,000 a second, making proofs took 1 µs of 147, and reading them at the gateways about 3. A multiproof could save half, less the cost of cutting it apart again | |

## Wrong guesses

- **The age of the oldest unmarked entry shows how slow the log is.** With gaps it dips after each mark. On a distant shard the leader then seemed well once a second, forgot that the last move of the lead had
  not helped, and moved it again: `far-shard` failed on seven seeds of eight. `tempo.logWait` fills the gap. The wait for a beat is likewise left out of the wait for screening.
- **A new leader can gather for 4 ms until it has beats.** At the peak that made three times the entries, just as it took a backlog. Hence the 12 ms.
- **Merging queued deliveries saves messages.** The first try saved none, as each was started before the next was queued.

## Open

With the larger batches, `outage-of-one-shard`, whose leader has one core that is nine tenths busy, refused some spends on 4 seeds of 30, against none without beats. `committee-stands-still-near-peak` missed on 4 of 16,
against 2. The cause is not known. Entries of 256 while catching up gave 3 and 1.
