package voucher

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"keelstone.example/keelstone/proof"
)

// guard is a worthless state that follows from a payer's seed and a bill, and is the last leg of the bill's deal. Devices
// that cannot see each other's records may each pay a bill, with different vouchers. But they all spend the same guard,
// which the network binds once, so at most one of their deals commits.
type guard struct {
	owner     proof.Owner
	signature proof.Signature
}

// guardShare marks a guard's leg. It is above any amount, so the leg has no outputs.
const guardShare = math.MaxUint64

func (b *bill) guardSource() proof.Hash { return hash("keelstone/voucher/guard1", b.append(nil)) }

// guardKey is never a chip's, as each device has its own chip.
func (k keys) guardKey(b *bill) key { return k.fromSeed("guard", b.nonce[:]) }

// vouchers counts the legs but for a guard. The limits on deals and histories go by that.
func (d *deal) vouchers() int {
	count := len(d.legs)
	if count > 0 && d.legs[count-1].share == guardShare {
		count--
	}
	return count
}

// unlessRival passes a result on. But ErrAborted tells a payer to pay a new invoice,
// so it stands only once the bill's guard shows that no other device's payment can commit. It may wait for that.
func (w *Wallet) unlessRival(ctx context.Context, b *bill, result error, wait bool) error {
	if !errors.Is(result, ErrAborted) {
		return result
	}
	q, id := w.inquire(), w.guardKey(b).owner.StateID(b.guardSource())
	for q.known.isOpen(id, b.last) {
		if q.known[id].AsOf > 0 && !wait {
			return fmt.Errorf("%w: the payment has failed, but another device could still pay the invoice", ErrUnsettled)
		}
		if err := q.all(ctx, []proof.Hash{id}, asOf(q.known[id].AsOf+1)); err != nil {
			return unsettled(err)
		}
	}
	payload := q.known[id].Payload
	w.mu.Lock()
	defer w.mu.Unlock()
	if q.known[id].Spent && !strings.HasPrefix(w.ended[w.records.tag(payload[:])], abortedRecord) {
		return fmt.Errorf("%w: another of this wallet's devices has sent its own payment of the invoice", ErrClosed)
	}
	return result
}
