package sim

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// forksThePast votes as it should, so that honest seats get replaced. Once it and its
// accomplice hold five keys of a finished epoch, they sign a history of their own.
const forksThePast lie = "certifier-forks-the-past"

// forkers is what those two share. No node's network file lists any handover.
type forkers struct {
	run  *run
	rng  *rand.Rand
	fork fork // the story that they tell at present; empty until they have the keys
	// view is a second gateway's, which is restarted often, and so knows only the network file.
	view *dispatch.View
}

// fork is rounds that leave the certified chain, with the handovers that lead to the last.
type fork struct {
	rounds    []chain.Round
	handovers []proof.Handover
}

// startForkers has a random source of its own, so that it leaves a seed its faults.
func (r *run) startForkers() {
	f := &forkers{run: r, rng: rand.New(rand.NewPCG(r.result.Seed, 0x666f726b))}
	r.forkers = f
	f.restartGateway()
	r.every(1700*time.Millisecond, f.forge)
	r.every(130*time.Millisecond, f.speak)
	r.every(3*time.Second, f.restartGateway)
	r.every(catchUpEvery, func() { f.view.CatchUp(r.Roster, 0) })
}

// replaceHonestSeat replaces one seat at a time, and the one that has sat longest first.
func (r *run) replaceHonestSeat() {
	honestSeats := r.machinesWhere(func(m *machine) bool { return m.certifies() && m.lie == honest })
	if !r.inOffice() || slices.ContainsFunc(honestSeats, func(m *machine) bool { return m.loss != nil && !m.ready() }) {
		return
	}
	r.replaceSeat(honestSeats[int(r.rounds.verifier.Epoch())%len(honestSeats)])
}

// keysOf returns the seats of an epoch whose keys the liars hold, and those keys. They
// get a replaced one when the next committee has certified a round.
func (f *forkers) keysOf(epoch uint32) (keys chaintest.Keys, seats []uint8) {
	r := f.run
	then, _ := r.rounds.verifier.Committee(epoch)
	now, _ := r.rounds.verifier.Committee(r.rounds.chain[r.rounds.issued].Header.Epoch)
	var held []ed25519.PrivateKey
	for _, m := range r.machinesWhere(func(m *machine) bool { return m.lie == forksThePast }) {
		held = append(held, m.Key)
	}
	for _, old := range r.loot.retired {
		if !slices.Contains(now[:], proof.PublicKey(old.key[32:])) {
			held = append(held, old.key)
		}
	}
	for seat, public := range then {
		if at := slices.IndexFunc(held, func(key ed25519.PrivateKey) bool { return proof.PublicKey(key[32:]) == public }); at >= 0 {
			keys[seat], seats = held[at], append(seats, uint8(seat))
		}
	}
	return keys, seats
}

// forge leaves the chain after some round. The fork may outgrow its epoch, or hand over to the liars.
func (f *forkers) forge() {
	r := f.run
	parent := r.rounds.chain[oneOf(f.rng, 0, 0, f.rng.Uint64N(r.rounds.issued+1))].Block
	keys, seats := f.keysOf(parent.NextEpoch())
	if len(seats) < quorum {
		return
	}
	r.saw("forks-by-retired-keys")
	f.fork = fork{handovers: r.rounds.verifier.Handovers()[:parent.NextEpoch():parent.NextEpoch()]}
	length := oneOf(f.rng, 1, 1, 2, 5, 20)
	handsOverAt := f.rng.IntN(2 * length)
	for i := range length {
		var next *proof.Committee
		successors := chaintest.NewKeys("the liars'")
		if i == handsOverAt {
			next = new(successors.Committee())
		}
		parent = parent.Child(parent.Header.Time+7, parent.Cut, parent.Roots, parent.Header.Leaves, next)
		round := chain.Round{Block: parent, Certificate: keys.Sign(parent.Header, seats[:quorum]...).Certificate, Next: next}
		f.fork.rounds = append(f.fork.rounds, round)
		if handover, ends := round.Handover(); ends {
			f.fork.handovers, keys = append(f.fork.handovers, handover), successors
		}
	}
}

func (k fork) last() chain.Round { return k.rounds[len(k.rounds)-1] }

// answer is what a liar says in its certifier's place, or nil if that may speak.
func (f *forkers) answer(message any) any {
	if len(f.fork.rounds) == 0 {
		return nil
	}
	switch m := message.(type) {
	case *wire.LatestRequest:
		return &wire.Latest{ID: m.ID, Round: f.fork.last(), Handovers: f.fork.handovers}
	case *certifier.Inquiry:
		return &certifier.Knowledge{Nonce: m.Nonce, Latest: new(f.fork.last()), Handovers: f.fork.handovers}
	case *wire.RoundsRequest:
		return &wire.Recent{Rounds: f.fork.rounds, Tie: f.falseTie()}
	}
	return nil
}

// falseTie claims that the fork leads to a true handover.
func (f *forkers) falseTie() *proof.Consistency {
	return &proof.Consistency{From: f.fork.last().Header, To: oneOf(f.rng, f.run.rounds.verifier.Handovers()...).Checkpoint}
}

// speak tells the fork unasked, to nodes of every role. Only replicas may announce
// rounds, so for that one of them lends its connections.
func (f *forkers) speak() {
	r := f.run
	if len(f.fork.rounds) == 0 {
		return
	}
	listeners := slices.Concat(r.Roster.Certifiers(), r.Roster.Aggregators(), r.Roster.Gateways())
	tell := func(from *machine, message any) {
		_, batch := message.(*wire.Rounds) // which only a replica takes unasked
		for _, n := range listeners {
			if from.Up() && n.Name != from.Name && (!batch || n.Role == roster.Aggregator) {
				from.life.Loop.Send(n.Name, message)
			}
		}
	}
	for _, liar := range r.machinesWhere(func(m *machine) bool { return m.lie == forksThePast }) {
		tell(liar, f.answer(&wire.LatestRequest{}))
	}
	tell(oneOf(f.rng, r.replicas(0)...), oneOf[any](f.rng,
		&wire.Certified{Round: oneOf(f.rng, f.fork.rounds...)},
		&wire.Rounds{Rounds: f.fork.rounds},
		&wire.Rounds{Rounds: f.fork.rounds, Tie: f.falseTie()},
	))
}

func (f *forkers) restartGateway() {
	var err error
	f.view, err = dispatch.NewView(f.run.Network, f.run.Shape, f.run.gateway.host, silent)
	if err != nil {
		panic(err)
	}
	f.view.CatchUp(f.run.Roster, 0)
}

// checkGateways gives the second gateway what the first has received, and checks what both believe.
func (f *forkers) checkGateways(from roster.Node, message any) {
	r := f.run
	f.view.Handle(from, message)
	for _, view := range []*dispatch.View{f.view, r.gateway.host.view} {
		believed := []proof.Header{view.Chain.Tip().Newest.Header()}
		for _, handover := range view.Chain.Handovers() {
			believed = append(believed, handover.Header)
		}
		for _, h := range believed {
			if h.Round > r.rounds.number() || r.rounds.chain[h.Round].Header != h {
				r.failf("uncertified-round", "a gateway believes a round %d that five certifiers did not commit", h.Round)
			}
		}
	}
}
