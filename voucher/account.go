package voucher

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// A report is a payment to an owner that is no key: a zero byte, and the name of an account
// with the issuer. Nobody can spend that, and nobody else can claim the report as theirs.
func accountIn(payee proof.Owner) string {
	if name := strings.TrimRight(string(payee[1:]), "\x00"); payee[0] == 0 && isPlain(name) {
		return name
	}
	return ""
}

func accountOwner(account string) (payee proof.Owner, err error) {
	if copy(payee[1:], account); account == "" || accountIn(payee) != account {
		return payee, fmt.Errorf("%w: an account is 1 to 32 bytes of text", ErrMalformed)
	}
	return payee, nil
}

// markAt is where the mark begins in the nonce of an invoice to an account.
const markAt = 10

// marked ends a nonce with a keyed hash. An account is no key, so this is how a till's devices know its own invoices.
func (k keys) marked(n nonce, account proof.Owner) nonce {
	copy(n[markAt:], k.derive("invoice", slices.Concat(n[:markAt], account[:])))
	return n
}

// isPayee reports whether a bill is in the name of this copy of the wallet.
func (k keys) isPayee(b *bill) bool {
	if accountIn(b.payee) != "" {
		return k.marked(b.nonce, b.payee) == b.nonce
	}
	return k.owns(b.payee, b.nonce)
}

// committedIn returns the round in which a deal's last leg was bound. It is ErrAborted or ErrUnsettled unless the deal has committed.
func (w *Wallet) committedIn(ctx context.Context, d *deal) (round uint64, err error) {
	q := w.inquire()
	q.recall(d)
	if err := q.allSpent(ctx, d.ids()); err != nil {
		return 0, unsettled(err)
	}
	return d.lastBound(q.known), map[decision]error{undecided: ErrUnsettled, aborted: ErrAborted}[d.decide(q.known)]
}

func (d *deal) lastBound(known facts) (round uint64) {
	for _, l := range d.legs {
		round = max(round, known[l.id].Round)
	}
	return round
}

// checkInTime is ErrLapsed for a committed payment to an account that its issuer will not credit, as it came too late.
func (w *Wallet) checkInTime(ctx context.Context, p *payment) error {
	if accountIn(p.payee) == "" || p.price.Lapses == 0 {
		return nil
	}
	round, err := w.committedIn(ctx, p.deal)
	if err != nil {
		return err
	}
	return w.checkRound(ctx, p.price.Terms, round)
}
