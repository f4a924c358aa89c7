# A withheld proof locked an abandoned payment for good

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone with no token signed three vouchers away, and nobody sent them. One had a neighbour in the tree. All three stayed locked, across restarts.

**Cause.** Settling needed a proof of each of the wallet's legs, and stopped at the first that it could not get. A gateway never gives that one to a caller with no token. `Await` also gave up at once on a first leg of that kind, even if the deal then committed.

**Fix.** Lookups pass over such a leg. A deal that is proved aborted leaves the outbox at its last round, and its receipt is kept and replayed until every leg is proved. While a deal is undecided, each voucher that is found unspent past the last round is free.

**Test.** `aWithheldProofLocksNoVoucher`, `aDealThatOnlyAWithheldProofDecidesStaysOpen` and their TypeScript twins, and `aWithheldProofEndsNoAwait`.

**Cost.** A gateway that falsely withholds a proof can have a phone count a spent voucher, while `Sync` fails. No record is deleted, and no deal decided, on that word.

**Not chosen.** Taking the refusal as proof of an abort would let one gateway have an invoice paid twice. So if every unspent leg is withheld, the refunds of the bound legs wait until one is spent, or for a token.
