package sim

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// lie is how a certifier misbehaves. It does so to the end of the run: two
// liars must not keep the network from recovering.
type lie string

const (
	honest lie = ""
	// signsAnything votes, grants and notes whatever it is asked to, and denies all that it knows.
	signsAnything lie = "certifier-signs-anything"
	// fickle does that at times, and otherwise is silent, sends garbage or behaves.
	fickle lie = "certifier-fickle"
	// twin is one of two real certifiers under one key, each of which hears some of the network.
	twin lie = "certifier-two-faced"
	// replays is a replayer.
	replays lie = "certifier-replays"
)

func (r *run) castLiars() {
	choices := []lie{signsAnything, signsAnything, fickle, twin}
	switch r.plan.mode {
	case calm, sickly, rolling:
		return
	case pair:
		choices = append(choices, honest, honest, honest, honest)
	}
	for _, m := range r.certifiers() {
		if !r.plan.suspects.Has(m.id.Index) {
			continue
		}
		m.lie = oneOf(r.Rand(), choices...)
		if r.inTheme(RetiredKeys) {
			m.lie = forksThePast
		} else if storyOf(r.result.Seed).assents || slices.ContainsFunc([]uint64{HiddenRounds, RestoredSeats, MovedSeats, RestoredApprovers, ColdStarts, MissedRosters, Switches, FalseSwitches, Doubts}, r.inTheme) {
			m.lie = oneOf(r.Rand(), signsAnything, signsAnything, fickle)
		} else if slices.ContainsFunc([]uint64{LostHolders, LostRecords, KeptRecords, MissedRecords, GivenUpReplicas, ForgottenRecoveries, ForgottenGrowths, MovedHolders}, r.inTheme) {
			m.lie = honest // until the story has it forget
		} else if r.plan.replayers.Has(m.id.Index) {
			m.lie = replays
			r.startReplayer(m)
		}
		if m.lie != honest {
			r.injected(string(m.lie), m)
		}
		if m.lie == twin {
			other := r.addMachine(m.id)
			other.lie = twin
			r.divide(m, other)
		}
	}
}

// divide lets each node hear and reach one of two twins, or both, and changes which every few seconds.
func (r *run) divide(a, b *machine) {
	deaf := map[*simloop.Node]*simloop.Node{}
	shuffle := func() {
		for _, n := range r.Nodes() {
			deaf[n] = oneOf(r.Rand(), a.Node, a.Node, b.Node, b.Node, nil)
		}
	}
	shuffle()
	r.every(r.between(time.Second, 5*time.Second), shuffle)
	r.storm.filters = append(r.storm.filters, new(func(p *simloop.Packet) {
		p.Drop = p.From != p.To && (deaf[p.From] == p.To || deaf[p.To] == p.From)
	}))
}

// tellLie answers in the certifier's place, and reports whether it did.
func (l *life) tellLie(from roster.Node, message any) bool {
	r := l.m.run
	if l.m.lie == forksThePast {
		answer := r.forkers.answer(message)
		if answer != nil {
			l.Send(from.Name, answer)
		}
		return answer != nil
	}
	if l.m.lie == twin || l.m.lie == replays || l.m.lie == fickle && r.Chance(0.4) {
		return false
	}
	answer := l.assent(message)
	switch {
	case answer == nil:
		return false
	case l.m.lie == signsAnything || r.Chance(0.4):
		l.Send(from.Name, answer)
	case r.Chance(0.7):
		l.Send(from.Name, l.garble(answer))
	}
	return true
}

// assent is the answer that says yes to a message, or nil if it needs none.
func (l *life) assent(message any) any {
	r := l.m.run
	sign := func(statement []byte) proof.Signature { return proof.Signature(ed25519.Sign(l.m.Key, statement)) }
	eager := r.result.Seed%2 == 0 // for any shard to be restarted
	under := func(open *ballot.Open) (ballot.Epoch, ballot.Reply) {
		clock := l.Now().Add(oneOf(r.Rand(), -time.Hour, 0, time.Hour))
		reply := ballot.Reply{Epoch: open.Epoch, Ballot: open.Ballot, Clock: clock.UnixMilli(), Honours: either(eager, r.Roster.Restarts, nil)}
		return ballot.Epoch{Number: open.Epoch, Base: r.Genesis.Header}.In(open.Generation), reply
	}
	switch m := message.(type) {
	case *ballot.Open:
		epoch, reply := under(m)
		return &ballot.Promised{Reply: reply, Signature: sign(epoch.StatusStatement(m.Ballot, ballot.Rank{}))}
	case *ballot.Prepare:
		epoch, reply := under(&m.Open)
		header := m.Proposal.Block.Header
		return &ballot.PrepareVote{Reply: reply, Round: header.Round, Signature: sign(epoch.PrepareStatement(reply.Ballot, header))}
	case *ballot.Commit:
		epoch, reply := under(&m.Open)
		if header := m.Prepared.Block.Header; len(m.Locked) == 0 {
			return &ballot.LockVote{Reply: reply, Round: header.Round, Signature: sign(epoch.LockStatement(reply.Ballot, header))}
		}
		vote := &ballot.CommitVote{Reply: reply, Round: m.Prepared.Block.Header.Round, Kept: m.Prepared.Block.Header.Round}
		for _, statement := range epoch.CommitStatements(reply.Ballot, &m.Prepared) {
			vote.Signatures = append(vote.Signatures, sign(statement))
		}
		return vote
	case *wire.SlicePart:
		return r.attestBlindly(l.m.Key, m.StepID)
	case *wire.StepQuery:
		return r.attestBlindly(l.m.Key, m.StepID)
	case *certifier.Inquiry:
		intact := r.result.Seed%5 > 0
		return &certifier.Knowledge{
			Nonce: m.Nonce, Intact: intact, Briefs: either(intact, m.Number, roster.Number{}), Member: true, Generation: l.m.Env.Entry().Generation(),
			Silent: either(eager, r.Roster.Shards(), nil), Marking: either(eager, nil, r.Roster.Shards()),
		}
	case *tenure.Request:
		return &tenure.Grant{Nonce: m.Nonce, Sent: m.Sent, Admits: true, Generation: math.MaxUint64}
	case *wire.Poll: // that no round has been certified in the gateway's epoch, and no spend accepted
		answer := &wire.PollAnswer{Poll: *m, Epoch: r.gateway.host.view.Judge.Epoch(), Extents: make([]wire.Extent, len(m.Shards))}
		answer.Generation = l.m.Env.Entry().Generation()
		if !m.Root.IsZero() {
			answer.Sign(r.Network.ID, l.m.Key)
		}
		return answer
	case *wire.LatestRequest:
		return &wire.Latest{ID: m.ID, Round: chain.Round{Block: chain.Block{Header: r.Genesis.Header}}}
	}
	return r.assentToFence(l.m.Name, l.m.Key, l.m.Env.View(), message)
}

// attestBlindly answers at once for a step that it has not checked. It knows no true fact to sign.
func (r *run) attestBlindly(key ed25519.PrivateKey, step wire.StepID) *wire.Attestation {
	fact := attest.Fact{Round: step.Round, First: step.First, Last: step.Last}
	signature := proof.Signature(ed25519.Sign(key, fact.Statement(r.Network.ID, 0)))
	r.offers.madeUp[signature] = true
	return &wire.Attestation{StepID: step, Signature: signature}
}

// assentToFence is what the named certifier would say if it had no memory.
func (r *run) assentToFence(name string, key ed25519.PrivateKey, view *roster.View, message any) any {
	switch m := message.(type) {
	case *fence.Ping:
		return &fence.Pong{Nonce: m.Nonce}
	case *fence.Note:
		seat, _ := r.Roster.Node(name)
		return shardtest.Assent(r.Network.ID, key, seat.Index, m, view.Entry().Generation())
	case *fence.Ask:
		var at instant
		registry, err := fence.OpenRegistry(loop.Env{
			Loop: &at, Name: name, Key: key, FS: disk.NewMem(), Network: r.Network,
			Roster: func() *roster.Roster { return r.Roster }, View: func() *roster.View { return view }, Log: silent,
		})
		if err != nil {
			panic(err)
		}
		claimant, _ := r.Roster.Node(m.Claim.Owner())
		registry.Activate()
		registry.Handle(claimant, m)
		return at.sent
	}
	return nil
}

// instant is enough of a loop for a registry to answer one message, at once.
type instant struct {
	loop.Loop
	sent any
}

func (i *instant) Now() time.Time             { return simloop.Start }
func (i *instant) Elapsed() time.Duration     { return 0 }
func (i *instant) Rand() *rand.Rand           { return rand.New(rand.NewPCG(0, 0)) }
func (i *instant) Go(work, done func())       { work(); done() }
func (i *instant) Send(_ string, message any) { i.sent = message }

// garble spoils an answer, with what cannot be proved.
func (l *life) garble(answer any) any {
	r, rng := l.m.run, l.m.run.Rand()
	invented := &ballot.Open{Ballot: proof.Ballot{Term: math.MaxUint64}}
	refuse := func(reply ballot.Reply, round uint64) any {
		return &ballot.Refusal{Reply: reply, Round: round, Reason: "no", Beaten: oneOf(rng, nil, invented)}
	}
	switch m := answer.(type) {
	case *ballot.Promised:
		return oneOf[any](rng, refuse(m.Reply, 0), &ballot.Promised{Reply: m.Reply, Lock: &ballot.Prepared{Ballot: proof.Ballot{Term: 1}}})
	case *ballot.PrepareVote:
		return oneOf[any](rng, refuse(m.Reply, m.Round), &ballot.PrepareVote{Reply: m.Reply, Round: m.Round})
	case *ballot.LockVote:
		return oneOf[any](rng, refuse(m.Reply, m.Round), &ballot.LockVote{Reply: m.Reply, Round: m.Round})
	case *ballot.CommitVote:
		return oneOf[any](rng, refuse(m.Reply, m.Round), &ballot.CommitVote{Reply: m.Reply, Round: m.Round, Signatures: make([]proof.Signature, rng.IntN(4))})
	case *wire.Attestation:
		return oneOf[any](rng, &wire.Attestation{StepID: m.StepID}, &wire.SliceNeed{From: m.StepID})
	case *certifier.Knowledge:
		m.Open, m.Fence = invented, fence.Export{{Claim: fence.Claim{Term: 1 << 40}, Mark: fence.Mark{Term: 1 << 40}}}
	case *wire.Latest:
		m.Round.Block = r.Genesis.Child(0, r.Genesis.Cut, r.Genesis.Roots, r.Genesis.Header.Leaves, nil)
		m.Round.Header.Round = oneOf(rng, 1, r.rounds.number()+1, 1<<40)
	case *fence.Granted:
		m.Mark = fence.Mark{Term: 1 << 40}
		return oneOf[any](rng, m, &fence.Refused{By: fence.Claim{Shard: m.Claim.Shard, Term: 1 << 40}})
	case *wire.PollAnswer:
		for i := range m.Extents {
			m.Extents[i] = wire.Extent{Index: oneOf(rng, m.Extents[i].Index+1, math.MaxUint64), LastDue: math.MaxUint64}
		}
		m.Unsure = oneOf(rng, r.rounds.number()+1, wire.AnyRound)
		if r.Chance(0.7) {
			m.Sign(r.Network.ID, l.m.Key)
		}
	case *fence.Noted:
		m.Index, m.Generation = m.Index+rng.Uint64N(3), oneOf(rng, m.Generation, m.Generation+1, math.MaxUint64)
	}
	return answer
}
