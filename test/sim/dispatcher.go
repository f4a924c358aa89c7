package sim

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

const (
	never        = time.Duration(math.MaxInt64)
	catchUpEvery = 250 * time.Millisecond
)

// dispatchHost runs a gateway's real dispatcher. On the way out it swaps each tag
// for one of the checks' own, which names a single sending, and on the way in it
// swaps them back.
type dispatchHost struct {
	run      *run
	env      loop.Env
	timing   dispatch.Timing
	view     *dispatch.View
	logic    *dispatch.Dispatcher
	timerDue dispatch.Instant

	calls    []*call                  // in the order submitted
	open     []*call                  // those that may lack a final answer
	realTags map[uint64]uint64        // by the checks' tags
	cutSince []time.Duration          // by round: when the gateway learnt of it, or of a later one
	applied  map[string]uint64        // the round in each replica's last status
	ledAt    map[uint16]time.Duration // when a leader of each shard last sent one
	ledSince map[uint16]time.Duration // when one first did after a leaderGap
}

func startDispatcher(r *run, env loop.Env) *dispatchHost {
	h := &dispatchHost{run: r, env: env, timing: dispatch.TimingFor(r.plan.roundLength), realTags: map[uint64]uint64{}, applied: map[string]uint64{}}
	h.ledAt, h.ledSince = map[uint16]time.Duration{}, map[uint16]time.Duration{}
	var err error
	h.view, err = dispatch.NewView(r.Network, r.Shape, h, env.Log)
	if err != nil {
		panic(err)
	}
	h.logic = dispatch.New(dispatch.Config{View: h.view, Meter: h, Timing: h.timing})
	h.setTimer()
	turn := 0
	loop.Every(env, catchUpEvery, func() {
		turn++
		h.view.CatchUp(env.Roster(), turn)
		h.checkOverdue()
	})
	return h
}

// Now implements netview.Host.
func (h *dispatchHost) Now() time.Time { return h.env.Now() }

// Elapsed implements netview.Host.
func (h *dispatchHost) Elapsed() dispatch.Instant { return h.run.Elapsed() + 1 }

// Resent implements dispatch.Meter.
func (h *dispatchHost) Resent() { h.run.saw("resent") }

// Finished implements dispatch.Meter.
func (h *dispatchHost) Finished(final dispatch.Reply, _ bool, _ time.Duration) {
	h.run.saw(final.Outcome.String())
}

// callOf relies on a tag's top half counting the requests, from 1.
func (h *dispatchHost) callOf(realTag uint64) *call { return h.calls[realTag>>32-1] }

// Send implements netview.Host.
func (h *dispatchHost) Send(to string, message any) {
	spends := h.run.spends
	switch m := message.(type) {
	case *wire.Submit:
		for i, raw := range spendbatch.Batch(m.Data).All() {
			s, realTag := spends.byBytes[string(raw)], m.Tags[i]
			m.Tags[i] = spends.tag(request{spend: s, id: s.id})
			h.realTags[m.Tags[i]] = realTag
			h.callOf(realTag).sent(m.Tags[i])
		}
	case *wire.Lookup:
		for i, realTag := range m.Tags {
			m.Tags[i] = spends.tag(request{id: proof.Hash(m.Data[i*proof.HashSize:]), minRound: m.MinRound, outcome: m.Outcomes, stranded: m.Stranded})
			h.realTags[m.Tags[i]] = realTag
		}
	}
	h.env.Send(to, message)
}

func (h *dispatchHost) setTimer() {
	due := h.logic.SweepDue()
	if due == h.timerDue {
		return
	}
	h.timerDue = due
	h.env.After(due-h.Elapsed(), func() {
		if h.timerDue == due {
			h.logic.Sweep()
			h.setTimer()
		}
	})
}

func (h *dispatchHost) submit(errands []*errand) {
	var batch []dispatch.Submission
	for _, e := range errands {
		e.due = never
		c := newCall(h, e)
		h.calls, h.open = append(h.calls, c), append(h.open, c)
		batch = append(batch, dispatch.Submission{Order: c.order, To: c})
	}
	h.logic.Submit(batch)
	h.setTimer()
}

func (h *dispatchHost) takeAnswers(from roster.Node, m *wire.Answers) {
	var own []byte
	for a, rest, err := wire.NextAnswer(m.Data); err == nil; a, rest, err = wire.NextAnswer(rest) {
		if realTag, ok := h.realTags[a.Tag]; ok {
			h.callOf(realTag).heard(a)
			own = wire.AppendAnswer(own, realTag, a.Kind, a.Body)
		}
	}
	if own != nil {
		h.logic.TakeAnswers(h.view.Check(from, &wire.Answers{Checkpoint: m.Checkpoint, LogEnd: m.LogEnd, Bulk: wire.Bulk{Data: own}}))
		h.setTimer()
	}
}

func (h *dispatchHost) handle(from roster.Node, message any) {
	h.view.Handle(from, message)
	if status, ok := message.(*wire.Status); ok && from.Role == roster.Aggregator {
		if before := h.applied[from.Name]; status.Round > before {
			for _, c := range h.open {
				c.noteAdvance(from.Shard, before)
			}
		}
		h.applied[from.Name] = status.Round
		if status.Leader {
			if h.run.Elapsed()-h.ledAt[from.Shard] >= leaderGap {
				h.ledSince[from.Shard] = h.run.Elapsed()
			}
			h.ledAt[from.Shard] = h.run.Elapsed()
		}
	}
	for uint64(len(h.cutSince)) <= h.view.Chain.Tip().CutRound() {
		h.cutSince = append(h.cutSince, h.run.Elapsed())
	}
	h.logic.Reroute()
	h.setTimer()
}

func (h *dispatchHost) checkOverdue() {
	h.open = slices.DeleteFunc(h.open, func(c *call) bool { return c.ended || c.Gone() })
	for _, c := range h.open {
		c.checkOverdue()
	}
}
