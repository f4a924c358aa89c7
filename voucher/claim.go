package voucher

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// A claim is a deal in which a link pays a bill of the claimant's. It has one leg and no guard, so it
// commits as soon as the link is bound to it, and one that aborts leaves the link as it was.

// takenBack is the payload of a link that was cancelled. It is no deal's, so nothing comes of it.
var takenBack = hash("keelstone/voucher/takenback1")

// Claim moves a link's voucher into this wallet. It is ErrClaimed if another wallet was first, or the link was
// taken back. After ErrUnsettled, call it again. The wallet that has claimed a link gets nil each time, on any of
// its devices, even if its store has lost the claim. So nil is no reason to release goods. A claim that went to a chip
// is ErrClaimed on a device that has neither the chip nor the claim in its store.
func (w *Wallet) Claim(ctx context.Context, link *Link) error {
	h, owner, err := link.open(w.network)
	if err != nil {
		return err
	}
	q := w.inquire()
	lapsed := w.now().checkLapse(h.Terms)
	if lapsed == nil {
		if err := w.tryClaim(ctx, h, owner); errors.Is(err, ErrLapsed) {
			lapsed = err
		} else if !errors.Is(err, ErrAborted) {
			return err
		}
	}
	if err := q.survey(ctx, []proof.Hash{h.id}, w.proved.reach(0), func([]proof.Hash, error) error { return nil }); err != nil {
		return errors.Join(lapsed, unsettled(err))
	}
	switch spent := q.known[h.id]; {
	case spent.Spent:
		return w.recoverClaim(ctx, q, h, owner)
	case lapsed != nil:
		return lapsed
	}
	return unsettled(errors.New("the claim was not certified in time"))
}

// claimRounds is how far ahead a claim's last round is, at any length of round. Every
// release's wallet looks just that far to find a claim again, and no person has to read one.
const claimRounds = 60

func (w *Wallet) tryClaim(ctx context.Context, h *history, owner keys) error {
	latest, err := w.latest(ctx)
	if err != nil {
		return unsettled(err)
	}
	if err := w.now().checkLapse(h.Terms); err != nil {
		return err
	}
	p, err := w.claimOf(h, owner, latest.Round+claimRounds)
	if err == nil {
		err = w.enter(ctx, p)
	}
	if err != nil {
		return unsettled(err)
	}
	return w.drive(ctx, p, p.spends())
}

// claimOf makes this wallet's claim. Only its last round is free, so the wallet can find it again from the leaf.
func (k keys) claimOf(h *history, owner keys, last uint64) (*payment, error) {
	n := nonce(k.derive("claim", h.id[:]))
	p := &payment{bill: bill{nonce: n, last: last, payee: k.receiver(n), price: h.Value}, paid: []*history{h}}
	return p, owner.signPayment(p)
}

// recoverClaim settles the claim that a spent link is bound to, if that is this wallet's.
func (w *Wallet) recoverClaim(ctx context.Context, q *inquiry, h *history, owner keys) error {
	spent := q.known[h.id]
	if spent.Payload == takenBack {
		return fmt.Errorf("%w: the link was taken back", ErrClaimed)
	}
	chipless := w.keys // the claim may be older than the chip
	chipless.chip = nil
	for _, claimant := range []keys{w.keys, chipless} {
		p, err := claimant.claimIn(h, owner, spent)
		if err == nil && p == nil {
			continue
		}
		if err == nil {
			_, err = w.catchUp(ctx, q, p)
		}
		if err != nil {
			return unsettled(err)
		}
		return nil
	}
	// Only the device with a chip can work out its claim, so the others go by the store.
	own, err := w.look(ctx)
	if err != nil {
		return unsettled(err)
	}
	tag := w.records.tag(spent.Payload[:])
	for name := range own.names {
		if receipt, _ := receiptIn(name); dealTagIn(receipt) == tag && (name[:1] == openRecord || receipt[:1] == paidRecord) {
			return nil
		}
	}
	if err := own.hiddenMarkers(); err != nil {
		return unsettled(err)
	}
	return fmt.Errorf("%w: another wallet was first", ErrClaimed)
}

// claimIn returns the claim that a spent link is bound to, or nil if these keys did not make it.
func (k keys) claimIn(h *history, owner keys, spent proof.Answer) (*payment, error) {
	p, err := k.claimOf(h, owner, spent.Round)
	if err != nil {
		return nil, err
	}
	for d := *p.deal; d.last < spent.Round+claimRounds; d.last++ {
		if d.payload() == spent.Payload {
			return k.claimOf(h, owner, d.last)
		}
	}
	return nil, nil
}
