package voucher

import (
	"math"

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
