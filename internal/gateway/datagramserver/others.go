package datagramserver

import (
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

const (
	// A notice for others is made anew this often, but at most maxOthersNotices times, as each seal uses up a nonce.
	othersNoticeLife, maxOthersNotices = 50 * time.Millisecond, 1 << 14
	// othersAmplification lets a phone's smallest Request draw any usual answer, however often.
	othersAmplification = 2 * datagram.Amplification
)

// others answers the addresses that send a Request after its first sender, and show a cookie. One of
// them may be the phone: its NAT has rebound, or a copy has overtaken it. Nothing shows which,
// so each gets the same sealed bytes whenever it asks, and there is no count for a copier to use up.
type others struct {
	sealed   [][]byte
	sealedAt time.Time
	final    bool
	notices  int
	unpaid   int // answers that were too large for their Request
}

// repeatFromOther answers a copy from an address that is proven, and is not the first's.
func (x *Exchange) repeatFromOther(a arrival, out *batch, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	forgotten := !x.finalAt.IsZero() && x.reply == nil
	// With no token, the first's address answered for the request. Its refusal must not become the phone's.
	notItsOwn := x.tokenless && x.reply != nil && x.reply.Failure != nil && a.path.Remote.Addr() != x.first.path.Remote.Addr()
	if forgotten || notItsOwn {
		return
	}
	if x.others == nil {
		x.others = new(others)
	}
	o, size := x.others, 0
	o.refresh(x, now)
	for _, d := range o.sealed {
		size += len(d)
	}
	if size > othersAmplification*a.size {
		if o.unpaid++; o.unpaid > maxFinals {
			return
		}
	}
	for _, d := range o.sealed {
		out.add(a.path, append(out.bytes, d...))
	}
}

// refresh seals the most that can be said so far. The caller holds x.mu.
func (o *others) refresh(x *Exchange, now time.Time) {
	var parts []datagram.Part
	switch {
	case o.final:
		return
	case x.hasFinal():
		o.final, parts = true, datagram.Split(nil, appendFinal(nil, x.reply, x.heldHash), datagram.MaxSize)
	case now.Sub(o.sealedAt) >= othersNoticeLife && o.notices < maxOthersNotices:
		o.notices, parts = o.notices+1, []datagram.Part{x.notice(now).Part()}
	default:
		return
	}
	o.sealed, o.sealedAt = nil, now
	for _, p := range parts {
		o.sealed = append(o.sealed, x.key.Seal(nil, p))
	}
}
