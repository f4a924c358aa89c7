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
