// Package voucher is for wallets, tills and issuers. docs/tasks/take-payments.md is its guide, and
// docs/reference/voucher-format.md gives every byte.
//
//	sale, err := till.Invoice(ctx, price)                // the till shows sale.Invoice()
//	invoice, err := voucher.ParseInvoice(shown)          // the phone shows invoice.Price()
//	payment, err := phone.Sign(ctx, invoice)             // and hands the payment over
//	err = sale.Collect(ctx, payment)                     // nil, once: release the goods
//
// Keelstone sees only hashes, so these rules are all the clients'. The invariants:
//
//   - A state's ID covers its terms and amount, so no state can pass for two vouchers.
//   - Value moves only in a deal, which commits or aborts as a whole, and never does both.
//   - Of one seed's payments of one bill, at most one commits.
//   - A deal is in the wallet's store before any signature that could bind a voucher to it leaves.
//   - A record leaves the store only on a proof, and after what follows from it is stored.
//     So an old record that comes back costs a lookup, and loses nothing.
//   - A spend is sent only by a call that names its payment, and never by Sync.
//   - An issuer credits only serials that its books issued, and what was paid to an account before the lapse.
package voucher

import "errors"

// Errors about what another party sent. Nothing was signed or spent, unless a payment to an account was certified too late.
var (
	ErrMalformed   = errors.New("malformed")
	ErrTooLarge    = errors.New("too large")
	ErrForeign     = errors.New("foreign")     // of another issuer, terms, sale or wallet
	ErrCounterfeit = errors.New("counterfeit") // a signature or a history is false
	ErrLapsed      = errors.New("lapsed")
)

// Errors about a payment.
var (
	// ErrFunds means that the vouchers that are free do not cover the amount.
	ErrFunds = errors.New("not enough vouchers")
	// ErrAborted is final: nothing has changed hands, or ever will, by this payment.
	ErrAborted = errors.New("the deal has aborted, and nothing was paid")
	// ErrUnsettled means that the payment may yet go either way. Call again: Sync finishes only
	// what is stored, and Collect stores a payment only once the network has borne its vouchers out.
	ErrUnsettled = errors.New("the deal is not settled yet")
	// ErrClosed means that the sale takes no payment now, and that no goods are due.
	ErrClosed = errors.New("the sale is paid, cancelled or busy with another payment")
)

// ErrClaimed is final: a link has gone to another wallet, or was taken back.
var ErrClaimed = errors.New("the link is used")

// ErrUsed means that a gate of the group has admitted the pass before.
var ErrUsed = errors.New("the pass has been admitted before")

// ErrUnissued means that a report has value that the issuer's seed signed for, and that its books never issued.
var ErrUnissued = errors.New("never issued")

// ErrDamaged means that a record in a store cannot be read. It is left there, unless a sound copy can replace it.
var ErrDamaged = errors.New("damaged")
