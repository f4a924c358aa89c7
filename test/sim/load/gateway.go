package load

import (
	"math"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/sim/load/work"
)

// What a gateway spends on a stream's request. Serving a spend takes 28 µs in all, and refusing one 4.
const (
	toRead, toDispatch     = 3 * time.Microsecond, 3 * time.Microsecond
	toNotify, toSendBack   = time.Microsecond, 20 * time.Microsecond // a reply with no proof, and one with
	replyBytes, proofBytes = 30, 1000

	catchUpEvery = 250 * time.Millisecond
	maxPending   = 1 << 21 / work.Scale
)

// gateway is the product's admission and dispatcher. The goroutines that carry
// requests to them, and replies from them, are queues here.
type gateway struct {
	*process
	view       *dispatch.View
	dispatcher *dispatch.Dispatcher
	controller *admission.Controller
	passes     passes.Table

	reading, writing   queue // on the processor
	socket             queue // on the link
	refusing, refusals queue // as writing and socket: a stream sends its refusals first
	admitted, refused  inbox
	sweepDue           dispatch.Instant

	inFlight     int     // admitted requests whose final answer has yet to be written
	written      int     // final answers since the last signs, other than refusals
	used         float64 // core-seconds, by the last signs
	unsentProofs int
	outOfMemory  bool
	lineUntil    time.Duration // when its line will have been served
}

func (m *machine) startGateway(env loop.Env) (loop.Handler, error) {
	round := env.Network.RoundLength
	g := &gateway{
		process: m.process, controller: admission.New(admission.Config{Round: round, Random: env.Rand().Float64}), passes: passes.New(1 << 20 / work.Scale),
		reading: queue{on: m.cpu, most: &m.jobCores}, writing: queue{on: m.cpu, most: &m.jobCores}, socket: queue{on: m.link, most: &unbounded},
	}
	g.thread.most = new(min(math.Ceil(m.cpu.capacity/4), dispatch.MaxDispatchers)) // it stands for a dispatcher to each four cores
	g.refusing, g.refusals = g.writing, g.socket
	g.admitted.thread, g.refused.thread = &g.thread, &g.refuser
	var err error
	g.view, err = dispatch.NewView(env.Network, env.Shape, g, env.Log)
	if err != nil {
		return nil, err
	}
	g.dispatcher = dispatch.New(dispatch.Config{View: g.view, Meter: g, Timing: dispatch.TimingFor(round)})
	g.setTimer()
	turn := 0
	loop.Every(env, catchUpEvery, func() {
		turn++
		g.view.CatchUp(env.Roster(), turn)
	})
	loop.Every(g.Loop, g.controller.Interval(), g.observe)
	m.run.gateways[m.id.Index] = g
	return g, nil
}

// Elapsed implements netview.Host.
func (g *gateway) Elapsed() dispatch.Instant { return g.m.run.Elapsed() + 1 }

// Resent implements dispatch.Meter.
func (*gateway) Resent() {}

// Finished implements dispatch.Meter.
func (g *gateway) Finished(final dispatch.Reply, _ bool, _ time.Duration) {
	if intake.LosesPasses(final) {
		g.passes.Revoke(passes.KeyOf(&final.ID))
	}
}

func (g *gateway) observe() {
	memory := float64(g.dispatcher.Pending()) / maxPending
	g.outOfMemory = memory >= 1
	some, all := g.view.ShardsRefuse(g.Elapsed())
	g.controller.Observe(g.Elapsed(), admission.Signs{
		Requests: g.reading.wait(), Answers: g.thread.wait() + g.writing.wait(), Memory: memory, Line: max(g.lineUntil-g.Elapsed(), 0),
		ShardsRefuse: some, Flooded: all, Backlog: g.view.CatchingUp(), Paused: g.view.Chain.Paused(), Shards: g.view.ShardsWait(), InFlight: g.inFlight - g.dispatcher.Joiners(), Finished: g.written, Cores: g.m.cpu.capacity, Processor: g.takeProcessor(),
	})
	g.view.Full.Store(g.controller.InSurge())
	g.view.Crowded.Store(g.controller.Crowded())
	g.written = 0
}

// takeProcessor returns the processor time that it has used since the last call.
func (g *gateway) takeProcessor() time.Duration {
	before := g.used
	g.used = g.reading.used + g.writing.used + g.refusing.used + g.thread.used + g.refuser.used + g.received
	return time.Duration((g.used - before) * float64(time.Second))
}

// unsent is what each stream would find: they share the link evenly.
func (g *gateway) unsent() time.Duration {
	const minDrain = 300 * time.Millisecond
	if g.socket.wait() < minDrain {
		return 0
	}
	owed := g.dispatcher.Pending() + g.unsentProofs
	return time.Duration(float64(owed*work.Scale*proofBytes) / g.m.link.capacity * float64(time.Second))
}

func (g *gateway) accountOf(c *client) *admission.Account { return &c.accounts[g.m.id.Index] }

// admit is the intake's verdict on one request.
func (g *gateway) admit(o *dispatch.Order, from *client) admission.Verdict {
	g.accountOf(from).NoteArrival(&o.ID)
	request := admission.Request{From: g.accountOf(from), Lookup: o.Lookup, Called: o.Called, States: 1, Connection: admission.Connection{Unsent: g.unsent()}}
	place, verdict := g.controller.Admit(o.Born, request, func() bool { return !g.outOfMemory && g.passes.Use(o.Question()) })
	if o.Place = place; verdict == admission.Admitted && !o.Lookup {
		g.passes.Grant(passes.KeyOf(&o.ID))
	}
	return verdict
}

// receive takes a request that has come in on a stream.
func (g *gateway) receive(o dispatch.Order, from *try) {
	g.reading.add(work.Scale*toRead.Seconds(), func() {
		o.Born = g.Elapsed()
		verdict := g.admit(&o, from.client)
		why := intake.Refusals[verdict]
		if why != nil && (g.outOfMemory || g.accountOf(from.client).Hostile()) {
			g.write(dispatch.Refused(why), from, func() {})
			return
		}
		if why == nil {
			g.inFlight++
			g.gather(&g.admitted, dispatch.Submission{Order: o, To: sink{g, from, true}})
		} else {
			g.gather(&g.refused, dispatch.Submission{Order: o, To: sink{g, from, false}, Refusal: why})
		}
	})
}

// inbox is the requests that wait for one of the gateway's threads.
type inbox struct {
	thread  *queue
	waiting []dispatch.Submission
	submits int // so far
}

func (g *gateway) gather(in *inbox, s dispatch.Submission) {
	in.waiting = append(in.waiting, s)
	if wait, changed := dispatch.InboxWait(in.waiting, g.dispatcher.GatherUntil()); changed {
		submits := in.submits
		g.Loop.After(wait, func() {
			g.postOn(in.thread, func() {
				if in.submits == submits {
					g.submit(in)
				}
			})
		})
	}
}

func (g *gateway) submit(in *inbox) {
	batch := in.waiting
	in.waiting, in.submits = nil, in.submits+1
	g.charge(len(batch), toDispatch)
	g.dispatcher.Submit(batch)
	g.setTimer()
}

// write sends a reply to its client. A proof stands for one from a tree of the peak's size.
func (g *gateway) write(reply dispatch.Reply, to *try, written func()) {
	cost, bytes := toNotify, replyBytes
	if reply.Proof != nil {
		cost, bytes = toSendBack, proofBytes
	}
	g.unsentProofs += bytes / proofBytes
	writing, socket := &g.writing, &g.socket
	if reply.Outcome == pb.Outcome_OUTCOME_REFUSED {
		writing, socket = &g.refusing, &g.refusals
	}
	writing.add(work.Scale*cost.Seconds(), func() {
		written()
		socket.add(float64(work.Scale*bytes), func() {
			g.unsentProofs -= bytes / proofBytes
			to.hear(reply)
		})
	})
}

// Handle implements loop.Handler.
func (g *gateway) Handle(from roster.Node, message any) {
	switch m := message.(type) {
	case *wire.Answers:
		g.dispatcher.TakeAnswers(g.view.Check(from, m))
	case *wire.Recognized:
		g.dispatcher.TakeRecognized(m)
	default:
		g.view.Handle(from, message)
		g.dispatcher.Reroute()
	}
	g.setTimer()
}

func (g *gateway) setTimer() {
	due := g.dispatcher.SweepDue()
	if due == g.sweepDue {
		return
	}
	g.sweepDue = due
	g.After(due-g.Elapsed(), func() {
		if g.sweepDue == due {
			g.submit(&g.admitted)
			g.dispatcher.Sweep()
			g.setTimer()
		}
	})
}

// sink is a stream's outbox, for one request.
type sink struct {
	*gateway
	to       *try
	admitted bool
}

// Deliver implements dispatch.Sink.
func (s sink) Deliver(_ uint64, reply dispatch.Reply, _ dispatch.Instant, _ time.Duration) {
	final := reply.Outcome != pb.Outcome_OUTCOME_ACCEPTED
	served := final && reply.Outcome != pb.Outcome_OUTCOME_REFUSED
	if served || reply.Failure.GetRefusal() == pb.Refusal_REFUSAL_INVALID {
		s.accountOf(s.to.client).Note(reply.Lookup, s.to.kind == forgery || s.to.kind == oldLookup || s.to.kind == replay)
	}
	s.write(reply, s.to, func() {
		if served {
			s.written++
		}
		if final && s.admitted {
			s.inFlight--
		}
	})
}

// Gone implements dispatch.Sink. A stream outlives its requests.
func (sink) Gone() bool { return false }

// Withhold implements dispatch.Sink.
func (sink) Withhold(proof.Hash, []byte, dispatch.Instant) *pb.Failure { return nil }
