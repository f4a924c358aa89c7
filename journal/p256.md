# Checking P-256 signatures

Secure chips in phones sign only with P-256. Go's library takes 56 µs a check, and each spend is checked eight times. With
half of 150,000 spends a second on P-256 that is 34 cores. The target was 6 µs with AVX-512 IFMA.

**Decision.** One equation a batch, on complete addition formulas: in eight IFMA lanes where there are any, and on
filippo.io/nistec elsewhere. A check takes 2.8 µs in lanes and 22 µs without.

Figures are from one core of a 32-core AMD EPYC virtual machine (family 26, 2.6 GHz, Go 1.26) at a load average of 14 to
23. Unless stated they are the best of four runs of one program. Every key is distinct, and they cover everything from the
bytes of key, digest and signature to the verdict.

    go test -run '^$' -bench . ./internal/crypto/sigcheck/p256

| µs a check, by batch size | 1 | 8 | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|---|
| `crypto/ecdsa`, key already decompressed | 56 | | | | | | | | | |
| `proof.P256Key.Verify` | 53 | | | | | | | | | |
| Portable | 53 | 49 | 49 | 48 | 34 | 30 | 28 | 24 | 21.6 | 20.0 |
| Eight lanes | 93 | 12.0 | 12.2 | 7.2 | 5.5 | 4.4 | 3.6 | 3.1 | 2.8 | 2.7 |

With the `purego` tag nistec loses its assembly too: 135 µs singly, and 31 in batches of 1,024. In the same minutes an
Ed25519 spend took 2.1 µs in lanes. This assembly has run only on this processor. The Ed25519 code takes 2.9 µs on Emerald
Rapids, so about 4 µs is likely there, but that was not measured.

| Where the time goes at 1,024, in lanes | Share |
|---|---|
| Adding points to buckets, with their digits and moves | 48% |
| Decoding the key and R (the square roots' squarings are 22%) | 30% |
| Adding up buckets, and doublings | 9% |
| Arithmetic mod n | 6% |
| The rest | 7% |

## The rule

ECDSA gives only R's x, mod n, which leaves up to four points. A sum needs the one. So x must equal r, and y must be even.
`crypto/ecdsa` does not show R, so the single check is on nistec, where the rule is one comparison: R, compressed, is 2 and
then r. A signer's chip does not show R either, so `Normalize` computes it from public values, at the price of one check.
It also means that nobody else can turn a signature into a second valid one by negating s.

## Choices

These were weighed by counting operations. Only the chosen side was built, since it met the target twice over at first try.

| Chosen | Instead of | Why |
|---|---|---|
| The complete formula of Renes, Costello and Batina: 13 multiplications to add an affine point | Jacobian (11), with a test for equal, opposite and infinite points in each lane and a slow path | The slow path would run only when an attacker chose, and a mistake in it splits a leader from its certifiers. Six of the 13 share three reductions, which narrows the gap |
| The same formula to double (14) | A doubling of its own (13), or a Jacobian one (8) | Less to trust. It costs mostly when signatures are checked singly |
| Lanes are digits, each with its own buckets, moved by transposes | Sorting each lane's points, as the Ed25519 code does | No sort, and far less code, for two additions a bucket instead of one. The moves measure 3% |
| [e/s]G + [r/s]Q - R, with one inversion a batch | [e]G + [r]Q - [s]R, with none | R's multiplier stays 128 bits, which saves a quarter of the additions |
| Signed limbs, and a reduction that takes either sign | Adding a multiple of p before each subtraction | Five 52-bit limbs hold only 16p. One bound, 2.01p, then covers every number in memory, and the generator checks it |
| nistec's points for the portable path | Field arithmetic in Go | It has assembly for arm64 too, and its addition is already complete |
| Range checks, scalars, digits and the search written once for both paths | Two verifiers | Only decoding and point arithmetic can differ between processors |

A repeated key is decoded and multiplied again each time. Phones each have their own.

## Forged signatures

| µs a check; forged of batch | 1 of 1,024 | 4 of 1,024 | 16 of 1,024 | 102 of 1,024 | All 1,024 | 26 of 256 | 6 of 64 |
|---|---|---|---|---|---|---|---|
| Eight lanes | 5.9 | 15.3 | 15.7 | 13.3 | 16.1 | 14.8 | 18.7 |
| Portable | 64 | 61 | 59 | 50 | 48 | 48 | 56 |

In lanes, a failed sum is followed by a probe of 32 signatures, and then by halving, as for Ed25519. Checking singly, one
signature a lane, takes about 12 µs. The probe is drawn at random, so no order of the batch fools it. The worst case
measured is a third of the library's single check.

The portable path probes *before* its sum, because a wasted sum would add 40% to checking singly. At first it halved as
well. The best of several runs hides that cost, since it picks the runs whose probe was lucky, so these are means of 60
batches. The machine was busier, and the single check took 72 to 76 µs beside them.

| Portable, µs a check; forged of 1,024 | 0 | 1 | 4 | 16 | 102 | All |
|---|---|---|---|---|---|---|
| Probe, sum, probe, halve (4c16d94) | 27 | 61 | 90 | 81 | 66 | 56 |
| **Probe, sum, then singly** | 26 | 77 | 73 | 65 | 56 | 65 |

An attacker picks the worst column, so halving went. A lone forgery pays for that.

## Why trust it

There are 3,643 edge cases, each with a verdict that follows from how it was made. The single, portable and vector checks
must all give it, and `crypto/ecdsa` is a second opinion. A digest is free here, so a case can have any multipliers, R or
key that is wanted: [e/s]G equal or opposite to [r/s]Q, R at infinity, keys and Rs that are ±G or each other's opposites,
R.x just under and over n, a key's x of 0 or past p, every prefix byte and every flipped bit.

Random coefficients keep a real batch from meeting most collisions, so the sums are also given chosen terms: a few
multipliers over seven related points, up to 1,500 times. Another test forbids single checks, which would quietly correct a
sum that failed wrongly. `FuzzVerify` ran 90,545 batches in 150 s without a difference.

Of 18 planted bugs the tests caught 15. A wrong sum for a batch's second half changed no verdict, and nothing makes the
three zeros that `atInfinity` refuses; each now has a test. The last, leaving the digest unreduced, turned out to be no
bug: Montgomery's multiplication takes one factor up to 2^256.

## Wrong guesses

- I expected one search to suit both paths. The second table of forgeries shows that it does not.
- The first fuzzing run did only 8,424 batches in 100 s. With `-fuzzminimizetime 1x` it stopped stalling, so pass that.
