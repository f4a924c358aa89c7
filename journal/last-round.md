# Spends, second version

Phones' secure chips sign only with P-256, and no spend could ever be shown to have failed: after *expired* or *refused*,
anyone who had seen it could still get it certified. [p256.md](p256.md) covers the arithmetic.

**Decision.** One more layout, 8 bytes longer, with the first's offsets. A leader logs a spend only if its last round is
at or after the entry's deadline, and a checker refuses an entry in any round after the earliest last round in it.

## The format

| Chosen | Instead of | Why |
|---|---|---|
| A compressed key's first byte, 2 or 3, is the scheme byte | A scheme byte and then 33 bytes | Every offset stays, and a state ID is still the hash of bytes 1 to 65 |
| The version byte gives the length, and a batch has no framing | Batches of one scheme each, or padding all to 170 | Old log entries are valid batches, and Ed25519 spends cost the same 162 bytes. An entry for each scheme would double the entries |
| Ed25519 with no last round must be version 1 | Allowing both | A spend is then a plain struct with one binary form, and no SDK needs a version field |
| A last round is below 2^53 | 64 bits | A TypeScript spend must survive JSON |
| `spend_v2` is a new key in a proof file | Reusing `spend` | A released verifier ignores it and still says *spent*, so old terminals can take new wallets' files |

In Go, `proof.Spend` is a released array of 162 bytes. Making it a struct breaks `spend[:]` at compile time, and making it
170 bytes breaks it silently. I first kept it and let `Client.Spend` take an interface. That broke `bench`, whose own
interface names `Stream.Spend`'s signature, as a user's mock would. Hence `SignedSpend` and the three `…Signed` methods.

## The rules

- **Why the entry's deadline.** If a spend could die inside a live entry, replay would have to skip it, and it would hold
  its state until the deadline, so the same payment signed again would join a dead one. The price is that a last round
  must be ten rounds away.
- **Joining.** A duplicate is found by payload, so it may be another signature. One whose last round is before the
  entry's deadline is refused, or its client would be promised a deadline that it never signed for.
- **One number an entry.** Given the first rule, the earliest last round of an entry never refuses an honest leader. So a
  checker keeps 8 bytes an entry, and not 8 a spend.
- **A late spend gets its proof.** The design only refused it. But a client whose earlier try may have been logged cannot
  believe a refusal, and would stay *unknown* for ever. From the last round on, the leader answers with the absence proof.
  Gateways count those apart, or any client could set off the alert on expiries.

"An expired spend with a last round is dead" is not quite true: one that missed its deadline can be sent again until its
last round. `dead` is reported only from that round on.

## Evidence

The simulation's theme at 9,000,000,000 mixes both schemes with last rounds that are past, inside the deadline and just
beyond it, and signs payments again. Its five planted bugs were each caught within two seeds. Its first run failed every
seed, through my own mistake: its clients kept sending a spend that had been proved dead.

## Cost

    go test -run '^$' -bench 'P256Share|Size/^1024$' ./internal/crypto/sigcheck

One core of a 32-core EPYC with IFMA, at a load average of about 50. Figures are the best, median and worst of 15 short
runs, from the spend's bytes to its verdict, with its state ID and digest.

| µs a spend; P-256 share | Batches of 1,024 | Batches of 128 |
|---|---|---|
| 0 | 2.2, 2.4, 3.4 | 3.2, 3.4, 4.1 |
| Half | 2.8, 2.9, 3.1 | 4.6, 4.6, 4.9 |
| All | 3.5, 4.0, 4.3 | 5.2, 6.0, 6.2 |

At a load average over 200, all P-256 took 4.4 to 5.1 µs and 6.5 to 7.6. For first-version spends, three alternating
medians were 3.1, 2.4 and 2.4 µs before the change, and 2.5, 3.1 and 2.3 after: no difference shows through the noise.

**The one-machine peak with half the owners on P-256 is not established.** Other work kept the load average at 90 to 190.
These are 15 s runs at 150,000/s on 10 million leaves, in the order run. No answer was wrong, but no run of either kind
came near the usual wait.

| P-256 share | Certified, of 2.25 million | p99 | CPU a spend: one certifier | Three replicas |
|---|---|---|---|---|
| 0 | 2.18 | Endless | 5.4 µs | 49 µs |
| Half | 2.21 | Endless | 6.6 | 54 |
| 0 | 2.19 | Endless | 5.7 | 57 |
| Half | 2.25 | 3.5 s | 6.6 | 48 |
| 0 | 2.25 | 5.2 s | 5.4 | 50 |
| Half | 2.24 | 9.6 s | 6.6 | 52 |
| 0, on a later build | 1.46 | Endless | 7.9 | 92 |
| Half | 2.24 | 18 s | 7.3 | 61 |
| 0 | 1.53 | Endless | 6.7 | 82 |
| Half | 1.90 | Endless | 6.9 | 60 |

In the first six, half P-256 costs each certifier about 1.1 µs a spend. With the leader's check, that is about 1.3 cores at peak.
