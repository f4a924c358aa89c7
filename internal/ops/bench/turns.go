package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// patientCalls are those of a phone that waits for its turn before it spends.
type patientCalls struct {
	phoneCalls
	patience time.Duration
}

func (p patientCalls) SpendSigned(ctx context.Context, spend proof.SignedSpend) (client.Result, error) {
	return p.devices.SpendInTurn(ctx, p.token, spend, p.patience, tripOf(ctx).onTurn)
}

// TurnTallies describe the phones that waited for a turn.
type TurnTallies struct {
	// Told is the time from a phone's first knock until any reply, of those that knock by datagram.
	Told Histogram `json:"told"`
	// OutOfOrder is how far each one's proof was from when it would have come, had the same proofs gone out in the order of arrival.
	OutOfOrder Histogram `json:"out_of_order"`
	// LastProof is when the last came, from the start of its run.
	LastProof time.Duration `json:"last_proof_ns"`
}

func (t *TurnTallies) add(other *TurnTallies) {
	t.Told.add(&other.Told)
	t.OutOfOrder.add(&other.OutOfOrder)
	t.LastProof = max(t.LastProof, other.LastProof)
}

// TurnFigures describe TurnTallies.
type TurnFigures struct {
	Told       Waits   `json:"told"`
	OutOfOrder Waits   `json:"out_of_order"`
	LastProof  float64 `json:"last_proof_s"`
}

// figures returns nil if no phone waited for a turn.
func (t *TurnTallies) figures() *TurnFigures {
	if t.Told.count()+t.OutOfOrder.count() == 0 {
		return nil
	}
	return &TurnFigures{waitsOf(&t.Told, t.Told.count()), waitsOf(&t.OutOfOrder, t.OutOfOrder.count()), hundredths(t.LastProof.Seconds())}
}

// maxOrdered takes 256 MiB. The order of any later phones is not judged.
const maxOrdered = 1 << 24

// order notes when each patient phone came and was served.
type order struct {
	mu     sync.Mutex
	phones []visit
}

type visit struct{ came, served time.Duration }

func (o *order) note(v visit) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.phones) < maxOrdered {
		o.phones = append(o.phones, v)
	}
}

// judge is called once every phone has ended.
func (o *order) judge(into *TurnTallies) {
	times := make([]time.Duration, len(o.phones))
	for i, v := range o.phones {
		times[i] = v.served
	}
	slices.Sort(times)
	slices.SortFunc(o.phones, func(a, b visit) int { return cmp.Compare(a.came, b.came) })
	for i, v := range o.phones {
		into.OutOfOrder.record((v.served - times[i]).Abs())
		into.LastProof = times[i]
	}
}
