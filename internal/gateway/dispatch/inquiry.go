package dispatch

import (
	"cmp"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// A poll or a retry of an accepted spend must be answered however busy the gateway or the shard
// is, and another gateway may have taken that spend. So before a request is refused for overload,
// a follower is asked whether it knows the state. That takes 14 bytes, and no proof, signature
// check or disk read. A replica says yes only a few times for each spend and caller (package passes), so
// this is no way round admission. journal/accepted-questions.md has the alternatives.

// inquiryWait is how long a refusal waits for that answer. After half of it, a second replica is asked.
// A flooded gateway is slow to hear its own answers, so while any are coming in, it waits up to resendAfter.
const inquiryWait = 500 * time.Millisecond

// standing is what an inquiry has found of a request.
type standing uint8

const (
	unasked standing = iota
	inquiring
	owed // its state has an accepted spend
)

// inquiry is a batch of requests that are refused unless a replica knows their states.
type inquiry struct {
	tags     []uint64
	refusals []*pb.Failure
	states   []passes.Question
	sentAt   Instant
	route    *route
	asked    []string
}

// shed refuses a request of which nothing was logged, unless it turns out to be about an accepted spend.
func (d *Dispatcher) shed(r *request, why *pb.Failure) {
	rt := d.owners[r.ID[0]]
	if why == Overloaded {
		d.noteShortage(r)
		if d.view.flooded.Load() && r.standing == unasked {
			why = AllOverloaded
		}
	}
	if r.standing != unasked || len(rt.readers) == 0 {
		d.finish(r, Refused(why), d.timing.BriefHold)
		return
	}
	d.stopAsking(r)
	r.standing, d.table.due[r.slot] = inquiring, never
	q := &rt.inquiry
	q.tags, q.refusals, q.states = append(q.tags, r.tag(probeTry)), append(q.refusals, why), append(q.states, r.Question())
	if len(q.tags) == wire.MaxEntrySpends {
		d.flushInquiry(rt)
	}
}

func (d *Dispatcher) flushInquiry(rt *route) {
	q := rt.inquiry
	if len(q.tags) == 0 {
		return
	}
	rt.inquiry, q.sentAt, q.route = inquiry{}, d.now, rt
	d.inquire(&q)
	d.inquiries = append(d.inquiries, q)
}

// inquire puts an inquiry to the best replica that has not had it, if there is one.
func (d *Dispatcher) inquire(q *inquiry) {
	readers := slices.DeleteFunc(slices.Clone(q.route.readers), func(r *reader) bool { return slices.Contains(q.asked, r.Node.Name) })
	if len(readers) == 0 {
		return
	}
	// A follower can answer before it has applied the newest round, and in a flood it is far less busy than the leader.
	// But one that has fallen behind the other may lack the log's newest spends.
	best := slices.MinFunc(readers, func(a, b *reader) int {
		return cmp.Or(netview.TrueFirst(a.Ready, b.Ready), netview.TrueFirst(!a.Leader, !b.Leader), cmp.Compare(b.Round, a.Round), cmp.Compare(a.load(d.now), b.load(d.now)))
	})
	q.asked = append(q.asked, best.Node.Name)
	d.host.Send(best.Node.Name, &wire.Inquiry{Tag: q.tags[0], States: q.states})
}

// TakeRecognized acts on a replica's answer to an inquiry.
func (d *Dispatcher) TakeRecognized(m *wire.Recognized) {
	d.now = d.host.Elapsed()
	d.view.answeringUntil.Store(int64(d.now + inquiryWait))
	if i := slices.IndexFunc(d.inquiries, func(q inquiry) bool { return q.tags[0] == m.Tag }); i >= 0 {
		d.endInquiry(i, m.Places)
	}
	d.flush()
}

// Addressee returns the number of the dispatcher that an answer is for.
func Addressee(m *wire.Recognized) int { return int(tableOf(m.Tag)) }

func (d *Dispatcher) attendInquiries() {
	wait := inquiryWait
	if d.now < Instant(d.view.answeringUntil.Load()) {
		wait = resendAfter
	}
	for len(d.inquiries) > 0 && d.now-d.inquiries[0].sentAt >= wait {
		d.endInquiry(0, nil)
	}
	for i := 0; i < len(d.inquiries) && d.now-d.inquiries[i].sentAt >= inquiryWait/2; i++ {
		if q := &d.inquiries[i]; len(q.asked) == 1 {
			d.inquire(q)
		}
	}
}

func (d *Dispatcher) endInquiry(i int, recognized []int) {
	q := d.inquiries[i]
	d.inquiries = slices.Delete(d.inquiries, i, i+1)
	for place, tag := range q.tags {
		r, _ := d.table.find(tag)
		_, known := slices.BinarySearch(recognized, place)
		switch {
		case r == nil: // an earlier try has been answered meanwhile
		case known && r.after != r.slot: // others have joined it, so it can join none
			r.standing = owed
			d.attend(r)
		case known:
			r.standing = owed
			r.apply(onPoll)
			d.begin(r)
		default:
			d.finish(r, Refused(q.refusals[place]), 0) // it has its batch-mates for company
		}
	}
}
