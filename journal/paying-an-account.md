# Paying an account, and what an issuer owes

## The problem

A model ran a voucher business on the library, and got two wrong answers from `Tally`.

- After a voucher's lapse, its holder redeemed it for a friendly shop's account, and was credited like any sale.
- The issuer's seed, opened on a second store, issued 1,000,000. The first store, which had issued 50, said that it owed all of it.

The issuer also heard of a sale only when the shop redeemed it, and got only totals.

## Which moment counts

| Rule | Why not |
|---|---|
| The voucher's last handover was before the lapse | Every holder got it before the lapse, so this refuses nobody |
| It had at least two handovers | The holder pays itself first |
| A grace period for redemptions | The same hole, with a later date |
| The issuer lists its shops' keys | Each sale has a new key, so it needs a registry and signed invoices, and a listed shop can still take a voucher to hold for its friend |
| The bill's last round, or a date in the report | The parties choose them |
| The date of the round that completed the payment to the account | Chosen |

Only the last was built. Before the payment to an account, a till is a holder like any other, and nothing on the network tells them apart. So an honest till that redeems after the lapse is refused too. That is the price, and it is why a till needed a way to be paid straight to its account. Such amounts are listed as `Late`, so an issuer that trusts a shop can still pay.

The date is that of the *last* leg, guard included. With the first, a holder binds its voucher in time, keeps the guard back, and decides later.

A payment that is signed just before the lapse can be certified just after. So `Collect` applies the issuer's rule too, and releases no goods for what will not be credited. The payer loses a voucher that has lapsed anyway.

## An invoice to an account

The format needed nothing new: a redemption was already a payment to a name that is no key. Only the payer's refusal of such a payee had to go, so payers upgrade first.

A wallet knew its own invoices by deriving the payee's key. With no key, a restarted till dropped the open deal as a stranger's, and with it the only report.

| Way to know it | Why not |
|---|---|
| A new kind of record | Every rule of reconciliation would need a case for it |
| Whoever is not the payer is the payee | `Import` would take anybody's report, and a payment with no guard has no sure payer |
| The account's name in the wallet's settings | A device without the setting loses reports |
| Six bytes of the nonce are a keyed hash of the rest, and of the account | Chosen. One function changes, and the seed alone is enough |

The mark only prevents accidents. Anyone could always make up a bill in a wallet's name, and a sale's ID covers the whole bill.

## The books

An issuer's signature shows that the seed was used, and not that these books issued the voucher. So each voucher is set against the batches. A report is not refused whole: `Redeem` packs 32 vouchers in a deal, and a shop cannot tell which of them the books lack.

`Check` keeps nothing, as the back office has a database, and a row under the deal's hash makes a repeat harmless there. So it cannot see a thief of the seed who copies one true serial into many reports. `Tally` can, and each part carries the issued amount for a constraint in that database. Keeping a record for each credit was not chosen: every `Sign` and `Sync` lists the store, and two back offices would race with no compare-and-swap.

Nor can the books tell the thief's copy from the true voucher, since a restatement leaves no record. The first report wins, and the total stays within what was issued.

## Cost

Counted in requests to a gateway. `Check` takes one more than `Tally` took for a report, for the round's date. `Tally`, and `Collect` for an account, take that one only if the terms lapse. `Collect` needs no lookup for the round's number, as it keeps the proofs of its own spends. The issuer holds its serials in memory, and lists its store only when it meets one that it has not read.

## Wrong guesses

- **That the proofs of spends could be cached wherever they are sent.** The kill tests use that function to play a seller who walks away, so the buyer learned what it should not have known, and a story's store calls changed in 9 runs of 12. They are cached where a deal is driven.
- **That a voucher whose last deal named an account had come back from a failed redemption.** It may now be a payer's change, and `Redeem` would have given each a deal of its own. Only a refund counts.
