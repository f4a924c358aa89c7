# A payment that was paid is called lapsed

**Found by** the tester of issuers (a model), in plain use.

**How it showed.** Bob bought a ticket, and asked `pay --wait` how that had ended after the ticket's lapse. It exited with 5, as if nothing had been signed.

**Cause.** The command finds its payment by signing again, and `Sign` checked the lapse before it looked for an earlier payment.

**Fix.** In Go and TypeScript a lapse forbids only a new payment. `Claim` and `Collect` already had that order.

**What remains.** A device whose store has no record of the payment still says *lapsed*, which is about what it was asked to sign.

**Tests.** `aLapsedVoucherIsDeclined` in `TestATillTakesOnlyWhatItCanRedeem`, and `voucher-limits.test.ts`.
