# Checking signatures

Each spend's signature is checked eight times: by its shard's leader and by seven certifiers. At 150,000 spends a
second on one machine, each microsecond a check takes costs 1.2 cores.

**Decision.** An AVX-512 IFMA batch verifier, with curve25519-voi on other processors, and all seven certifiers check
every spend. A check takes 2.9 µs where the library takes 17.7. It later gained [AVX2 kernels](less-work.md#signatures-with-avx2).

Figures are from a 32-core Emerald Rapids virtual machine (2.3 GHz, Go 1.26) that was also running other builds and
tests, at a load average of up to 8. Unless stated they are the best of three to five runs on one core. They cover
everything in `sigcheck.Spends`, state ID included, with every owner distinct.

    go test -run '^$' -bench . ./internal/crypto/sigcheck/...
    GODEBUG=cpu.avx512f=off go test -run '^$' -bench . ./internal/crypto/sigcheck    # the library

## The problem

The first version was voi's batch verifier. With all cores busy, eight checks at peak need more than the whole machine.

| µs a spend, by batch size | 1 | 8 | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|---|
| voi, at most 256 an equation | 56 | 27 | 27 | 24 | 24 | 19 | 17.6 | 17.6 | 17.8 | 17.7 |
| Eight lanes | 70 | 9.3 | 8.5 | 6.0 | 5.1 | 3.9 | 3.5 | 3.1 | 2.9 | 2.8 |

| Batches of 1,024 on all 32 cores at once, three runs | µs a spend | Cores for eight checks at peak |
|---|---|---|
| voi | 29.2 to 34.2 | 35 to 41 |
| Eight lanes | 3.9 to 4.2 | 4.7 to 5.1 |

The second table includes time lost to the machine's other work. The library's cap of 256 limits how much one forgery
makes it redo. It was later raised to 1,024: see [the other paths](other-paths.md#without-avx-512).

## How it is built

The package comment of `internal/crypto/sigcheck/edwards` gives the rule and the soundness bound. These are the choices behind it.

- **Lanes are digits, not points.** The multi-scalar multiplication is Pippenger's. With eight points in the lanes, two
  can want the same bucket, and every addition gathers and scatters 20 limbs. With eight digit positions in the lanes,
  nothing is shared. Each lane sorts the points by digit and adds them to one running sum, so the buckets need no
  scatter and one addition each, not two. The bucket-array form was rejected on instruction counts, and not built.
- **Points are kept as (Y−X, Y+X, Z, T).** IFMA takes 52-bit limbs and ours are 51, so a sum must be carried before it
  is multiplied. Adding products before their carry makes an addition 7 multiplications and 8 carries. The generator
  tracks a bound on every limb and refuses to emit code that could overflow.
- **Two digit widths.** Eight bits always: 16.3 µs a spend at 16, 5.9 at 64, 2.9 at 1,024. Five and six bits always: 8.2,
  4.6 and 3.3. They cross between 128 and 256 spends, so the width is chosen by the number of terms.
- **A repeated owner is decoded and multiplied once.** With a fifth of the spends from three owners a spend takes
  2.7 µs; with all of them, 1.5.
- **A list of idle verifiers, not `sync.Pool`.** The pool allocated a fresh 2 MB verifier in the middle of one benchmark,
  and can hold one for each of 32 processors inside a replica's memory cap.

Where the time went at 1,024, on commit f6f7479:

| Part | Share |
|---|---|
| Square roots, to decode R and the key | 36% |
| Point additions and doublings | 36% |
| Sorting digits | 8% |
| State ID (SHA-256, standard library) | 5% |
| SHA-512 in eight lanes, and its reduction | 5% |
| The rest | 10% |

An eight-lane multiplication takes 18.5 ns, a squaring 14 ns and a point addition 150 ns. The square roots would go only
if spends carried x coordinates, 64 more bytes each on every link and in every log. That was not tried.

## Forged signatures

A failed batch says only that something in it is bad. Anyone can send forgeries, so the leader's worst case matters;
certifiers see them only from a lying leader. Every option below reuses the decoded points and the hashes. *Singly* is
eight separate equations in the lanes, about 7 µs a signature. *Halving* sums one half and gets the other by subtraction.

| µs a spend; forged of batch | 1 of 1,024 | 4 of 1,024 | 8 of 1,024 | 102 of 1,024 | All 1,024 | 1 of 256 | 26 of 256 | 6 of 64 |
|---|---|---|---|---|---|---|---|---|
| voi | 25.3 | | | 48.0 | | | | |
| All singly | 9.9 | 9.8 | 9.8 | 9.9 | 9.8 | 10.5 | 10.5 | 11.6 |
| Halve down to 16 | 5.0 | 7.2 | 9.3 | 18.3 | 19.5 | 6.8 | 17.2 | 16.2 |
| Halve until four or more parts all fail | 5.0 | 7.2 | 10.9 | 11.6 | 11.6 | 6.8 | 13.2 | 16.6 |
| The same, from eight parts | 5.0 | 7.2 | 9.2 | 12.8 | 12.7 | 6.7 | 15.6 | 16.5 |
| **Probe 24 singly, then halve while it pays** | 5.4 | 7.5 | 10.9 | 10.1 | 9.8 | 7.7 | 10.6 | 11.0 |

Commit f6f7479 holds the middle four, as settings in `search_amd64.go`. The chosen one is close to the better of the two
pure ways at both ends. If the probe passes, its signatures leave the search without changing the sum. Halving goes on
only while a quarter of the halves pass, so keeping one part clean cannot drag it out. Batches made to fool the probe
(24, 280 or 600 valid spends, then only forgeries) cost 11.0, 10.7 and 8.0 µs. The worst case measured at 1,024 is
11.3 µs, with 16 forged. At that cost a leader needs 1.7 cores for 150,000 spends a second, where it usually needs 0.4.

## Wrong guesses

- I thought that stopping once four parts had all failed would be enough. With 6 forged in 64 it was 43% slower than
  checking singly, which led to the probe. Halving all the way, with a tenth forged, is nearly twice as slow:
  each sum has about 0.1 ms of fixed cost, much of it 240 doublings that use one lane. It wins only below about one
  forgery in 128.
- Intel runs 512-bit multiplications and shifts on one port, so I moved the shifts of the reduction to the other, as byte
  selections. An addition took 151.6 ns against 150.5 without. It was removed, and with it the need for VBMI.
- I thought that the processor would overlap two squarings written one after the other. Interleaving them in the
  generator was still 4% faster (14.0 ns against 14.6), and stayed. Both schedules are in f6f7479.
- avo could not allocate registers at first. It takes `VPXORQ r, r, r` for a read of `r`, which kept every accumulator
  alive from the top of the function.

## Why trust it

One signature that a leader accepts and certifiers refuse blocks a shard, so both paths are tested against
`(*Spend).Verify`: all 64 pairs of torsion parts in the key and R, all 14 encodings of small-order points in either
place, every unreduced y, s plus multiples of L, every flipped bit, errors that cancel in pairs, and a forgery at every
place in a batch. Kernels are compared with `math/big` at the limb bounds. `FuzzSpends` ran 171,582 batches in 150 s
without a difference.

Verdicts alone cannot show that the batch equation is right, because the single checks would quietly correct a sum that
failed wrongly. So the sums have their own test.

Of ten planted bugs (equal coefficients, a cofactor of 4, s checked only by its top bits, and so on) the tests caught
nine. The tenth let points that are not on the curve into the sums. It changed no verdict, but the soundness argument
does not cover such points, so it now has a test.

The assembly has run only on Emerald Rapids. On a processor without IFMA its tests are skipped.

## Five checkers instead of seven

Each spend could be checked by a fixed five certifiers, with the other two taking it on trust. This is argued, not built.

**Safety holds, with nothing to spare.** A quorum of five and a set of five share at least three of the seven. Two may
lie, so one honest checker is in every quorum, and a forged spend gets at most four votes: two liars and two who did not
look. Four checkers would not do. The five must follow from something that the leader cannot show differently to each
certifier, such as the state ID and the epoch. If they followed from the log position that a spend is streamed under, a
lying leader could tell every certifier that it was someone else's turn.

**Liveness is the same.** Nobody waits for a checker: any five that are up vote, each having checked its own share.

**What is lost.** Today a forged spend needs five bad verdicts. It would need three. Three liars can already fork the
history, but a fork leaves two certificates as evidence, while a forged leaf keeps no signature and leaves none. It would
also use up the margin against faults that are not lies: with two liars, one honest machine that miscomputes is enough.

**What is saved.** Two checks of eight, less the state IDs (0.15 µs) that all still need:

| Verifier | Cores saved at 150,000/s, one core busy | All cores busy |
|---|---|---|
| Eight lanes | 0.8 | 1.2 |
| voi | 5.3 | about 9 |

That is under 4% of the machine, and with certifiers on their own machines about 0.15 of a core each. It would not have
rescued the library either: six checks at 29 µs are 26 cores. All seven keep checking everything.
