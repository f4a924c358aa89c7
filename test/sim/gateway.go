package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/proof"
)

// How long a client waits before it sends again. Only a stray request can meet silence.
const (
	afterRefusal = 700 * time.Millisecond
	afterSilence = 2 * time.Second
)

// gateway is the clients, and the gateway that they share. Its routing and retries
// are the product's (dispatcher.go). The replicas' answers are checked where they
// leave them, and the clients' where they arrive (check_outcomes.go).
type gateway struct {
	run    *run
	node   *simloop.Node
	host   *dispatchHost
	owners []owner
	hot    [proof.Subtrees]bool

	// What it has been told, unverified, for choosing states and sending astray.
	cut     proof.Cut
	round   uint64
	leaders map[uint16]leading

	sent    []*spend
	errands []*errand
	closed  bool // no new clients come
	readers readers
}

type leading struct {
	name string
	term uint64
}

// errand is a client that waits for a spend's proof, or a state's.
type errand struct {
	spend   *spend
	id      proof.Hash
	replica string        // if set, the only one to ask
	patient bool          // it tries until it has a final answer
	due     time.Duration // never, while the dispatcher has it
	done    bool
}

func startGateway(r *run) *gateway {
	g := &gateway{run: r, cut: r.Genesis.Cut, leaders: map[uint16]leading{}}
	g.owners = newOwners(r)
	for range r.plan.hotSubtrees {
		g.hot[r.Rand().IntN(proof.Subtrees)] = true
	}
	g.node = r.AddStub(roster.GatewayName(0), g.receive)
	g.node.View = r.counted()
	g.host = startDispatcher(r, g.node.Env)
	g.tick()
	if r.plan.crowdAt > 0 {
		r.later(r.plan.crowdAt, g.crowd)
	}
	return g
}

// crowd sends more spends than a leader keeps to itself: its followers get the buckets that it read.
func (g *gateway) crowd() {
	span := oneOf(g.run.Rand(), g.cut...)
	for range 3 {
		for range wire.MaxEntrySpends / 2 {
			s := g.fresh(func(subtree uint8) bool { return span.First <= subtree && subtree <= span.Last })
			g.errands = append(g.errands, &errand{spend: s, id: s.id})
		}
		g.flush()
	}
}

func (g *gateway) tick() {
	r := g.run
	r.After(r.between(0, 2*r.plan.sendGap), r.apart(g.tick))
	if !g.closed {
		for range 1 + r.Rand().IntN(5) {
			g.newClient()
		}
		g.readers.ask(g)
	}
	g.flush()
}

func (g *gateway) newClient() {
	r, rng := g.run, g.run.Rand()
	if len(g.sent) == 0 {
		g.spend(g.fresh(func(uint8) bool { return true }))
	}
	earlier := g.sent[len(g.sent)-1-rng.IntN(min(len(g.sent), oneOf(rng, 3, 20, len(g.sent))))]
	switch n := rng.IntN(20); {
	case n < 9:
		anywhere := r.Chance(0.3)
		g.spend(g.fresh(func(subtree uint8) bool { return anywhere || g.hot[subtree] }))
	case n < 12: // a rival
		g.spend(g.signAgain(earlier))
	case n < 14: // a retry
		g.spend(earlier)
	case n < 15:
		if forged := g.forge(earlier); forged != nil {
			g.errands = append(g.errands, &errand{spend: forged, id: forged.id})
		}
	case n < 18:
		g.errands = append(g.errands, &errand{id: earlier.id})
	case n < 19 && r.plan.genesis.Leaves > 0:
		g.errands = append(g.errands, &errand{id: r.plan.genesis.Leaf(rng.Uint64N(r.plan.genesis.Leaves)).ID})
	default:
		g.errands = append(g.errands, &errand{id: g.randomHash()})
	}
}

// spend sends s for a client that may hang up, so that no retry hides its loss.
func (g *gateway) spend(s *spend) {
	g.sent = append(g.sent, s)
	g.errands = append(g.errands, &errand{spend: s, id: s.id, patient: g.closed || g.run.Chance(0.6)})
}

func (g *gateway) randomHash() (h proof.Hash) {
	for i := 0; i < len(h); i += 8 {
		binary.BigEndian.PutUint64(h[i:], g.run.Rand().Uint64())
	}
	return h
}

// flush sends all that is due: most of it through the dispatcher, and the rest astray.
func (g *gateway) flush() {
	r, now := g.run, g.run.Elapsed()
	var dispatched, stray []*errand
	g.errands = slices.DeleteFunc(g.errands, func(e *errand) bool { return e.done })
	for _, e := range g.errands {
		if e.due > now {
			continue
		}
		e.due, e.done = now+afterSilence, !e.patient
		if e.replica != "" || r.Chance(strayShare) {
			stray = append(stray, e)
		} else {
			dispatched = append(dispatched, e)
		}
	}
	g.host.submit(dispatched)
	g.sendAstray(stray)
}

func (g *gateway) receive(from roster.Node, message any) {
	if asked, ok := message.(*rollback.Request); ok { // it remembers no round
		g.node.Env.Send(from.Name, &rollback.Answer{Nonce: asked.Nonce})
		return
	}
	switch m := message.(type) {
	case *wire.Answers:
		g.takeStrayAnswers(m)
		g.host.takeAnswers(from, m)
		return
	case *wire.Recognized:
		g.host.logic.TakeRecognized(m)
		g.host.setTimer()
		return
	case *wire.Status:
		if m.Leader && m.Term >= g.leaders[from.Shard].term {
			g.leaders[from.Shard] = leading{from.Name, m.Term}
		}
	case *wire.Certified:
		if m.Round.Header.Round > g.round {
			g.cut, g.round = m.Round.Cut, m.Round.Header.Round
		}
	default:
		g.readers.receive(g, from, message)
	}
	g.host.handle(from, message)
	if g.run.forkers != nil {
		g.run.forkers.checkGateways(from, message)
	}
}
