# Five seats check, and two are in reserve

**Decision.** A busy shard sends each slice to five seats. It calls a reserve for one slice at a time, when the third attestation shows that another is overdue. A slice still needs five attestations, and a reserve checks the whole of it, so nothing about safety changed. The code is `internal/shard/propose/reserves.go` and `rota.go`.

## The problem

Seven seats checked every signature and witness, and the leader threw two of their attestations away. Seats were 91 of the 207 µs that a spend cost, and [the first to give way](where-the-time-goes.md) on many machines.

## Options

| Option | Result |
|---|---|
| Five seats and no reserves | An earlier trial: the p99 was 1,940 ms with two frozen |
| Call both reserves 60 ms after the third attestation, and use all seven for 5 s | A prototype: 9 to 14% cheaper, and 5 ms on the p99 with two frozen. But two of four runs made a needless call, and one call erased most of a run's gain |
| Stream the entries to all seven, and only the witness to five | Not built. Signatures are the larger half of a seat's work |
| Keep no parts, and build the slice again for a reserve | A fault would cost all five their work twice. It is only the fallback, where memory is short |
| Three attestations | 30% cheaper, and within the fault model, but three stolen keys could then attest a forgery |
| **Call one reserve for each late seat, for one slice. Choose again for the next** | Chosen |

The step that mattered was to tell two things apart. *Calling* a reserve costs a fifth of the seats' work on a slice, and time. *Choosing* other seats for the next slice costs only the few entries that were streamed meanwhile. So calls can be patient, and the choice quick to change.

## When a reserve is called

Whenever five of the seven work, three of any five do. So the third attestation always comes, and two liars cannot move it outside the honest seats' times. The other two are due when they have had twice as long for the work as the third took, their own round trip, and 40 ms. A slow leader, a thin link or a large step delays the third too, and so calls nobody, where a fixed timeout would double the load just when it is too high.

A reserve is also called for a seat whose connection breaks, or that misses two probes. A slice that gets little attested sends the next to all seven, so whatever these rules miss ends in the old behaviour.

## Which five

Each of the 21 choices gets a cost, and the least wins.

| Term | ms |
|---|---|
| A seat's round trip | As measured |
| Its lateness on last steps, against the third attestation | Averaged over 8 slices |
| A reserve had to do its work, or it was gone | Doubles that, and adds 250 |
| A reserve was called for it in vain | 20 |
| It is not among the present five | 4 |
| It is one of the two that this shard should rest | 6 |
| Each far site that is used | 8 |

Lateness halves in 30 s, since a seat that rests can show nothing better. It is an average, and not a peak. Waits are spread evenly over a round, so the p99 rises by about the *average* delay of the rounds, however a liar deals that out. A liar can therefore stay chosen only while it costs the small terms above, or the distance that it saves, which it could have cost before by being silent.

## Light shards keep all seven

Under 2,048 spends a slice, a quarter or more of it lies in its last step. Across sites a call makes that step miss its round. Two liars who each did that once in three minutes would, on a shard with one step a round, put 1.1% of the spends a round later, and so double the p99 (calculated). Five seats saved 2% on such shards.

## Results

On 32 quiet Zen 3 cores, without IFMA, one shard of 4M leaves at 90,000 a second took these. They are 8 s each. The first time, the cores and the bytes are from the one run of three whose host was quiet.

| | µs a spend | Seats' cores | Bytes between nodes |
|---|--:|--:|--:|
| d23a4452 | 194; 179 | 7.0 | 7,530 |
| 113ec90f | 182; 166 | 7.0 | 7,539 |
| With five seats | 152; 158 | 5.1 | 6,501 |

The same shard at 15,000 a second, on four crowded cores with IFMA, with data in memory. One run each, so a tenth is noise. At this rate much of the cost is fixed.

    go run ./benchmarks/run -keelstone PROGRAM -up '--leaves 4000000 --gateways 1' -rate 15000 -duration 8s cost

| | µs a spend | Of that, seats |
|---|--:|--:|
| d23a4452 | 157 | 67 |
| 113ec90f | 149 | 67 |
| With five seats | 139 | 53 |
| And with no separate evidence | 126 | 47 |

A profiled run at 20,000 a second made no call. One that overloaded the cores made four, three of them needless.

In the simulation's theme 112, two of the five go bad after 11 s, in one of ten ways. Over the next 26 rounds, in six seeds that were read, 0 to 6 of a run's 26 to 54 slices were widened, and the average last step rose by 2 to 9 ms. `frozen-seats` does the first of those to real processes: on those crowded cores, the p99 of 12 to 15 s rose by 31, 33 and 120 ms, and by 7 with all seven checking. That is probably the one round in which they stop, when the reserves catch up on cores that the others are using.

## What is left in the seats

A profile without AVX-512, as on the older machines, gives signatures over half of a seat's time, hashing an eighth, and nothing else over 3%. The kernels are near their limits, so only fewer operations would help. These were calculated, and not built:

| Change | µs a spend, in all | Why not |
|---|--:|---|
| Windows of 11 bits, with half of the coefficients shifted by 128 bits to fill the lanes | 2 to 3 | It needs batches of 4,096 or more, which double the time that the last entries of a round take on one core |
| A seat keeps the nodes of a slice's earlier steps, and hashes no path twice | 0.5 | A second form of witness |
| A table of SHA-256 schedules for the one-byte second block of a node | 0.5 | The rounds, and not the schedule, bound the SHA extensions |

## What went wrong on the way

- A needless call first cost a seat only its lateness. Two liars in the leader's own site, 90 ms late in every third round, then stayed chosen and had 8 of 26 slices widened. Hence the 20 ms.
- The first version called the second reserve only while the step that the first was called for still waited. A liar in reserve could attest that step and stop.
- A seat that was replaced for its silence was not charged, so it could come and go in every round.
- A reserve that is called late has the whole round to check, some 25 times the work of the last step. So a seat that fails *at the close* costs that round its last step, and no timeout can mend that. It can only be made rare.
