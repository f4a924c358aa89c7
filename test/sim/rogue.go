package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const rogueTerm = 1 << 20

// rogue holds a sequencer's key and keeps none of the rules. It opens ballots,
// returns to old ones, builds on stale bases, shows certifiers different
// headers, and commits whatever gathers five votes, to some of them or all. It
// also proposes new roots on forged and replayed evidence: see forger.go.
type rogue struct {
	run      *run
	node     *simloop.Node
	epoch    ballot.Epoch
	ballots  []*rogueBallot
	prepared []*ballot.Prepared

	exhibits  []*exhibit
	forgeries int64
}

type rogueBallot struct {
	open     ballot.Open
	statuses []ballot.Status
	bids     []*bid
	commits  []*rogueCommit
}

// rogueCommit is a Commit that the rogue has sent, and the lock votes that it has drawn.
type rogueCommit struct {
	ballot.Commit
	locks *ballot.Tally
}

// bid is a header that the rogue has proposed.
type bid struct {
	block chain.Block
	votes *ballot.Tally
	// Its roots or its cut are the rogue's own. Then it is never committed, and if it is forged, one honest vote is a fault.
	ownRoots, forged bool
}

func startRogue(r *run, name string) {
	g := &rogue{run: r, epoch: ballot.CurrentEpoch(r.Network, nil), prepared: []*ballot.Prepared{{Block: r.Genesis}}}
	g.node = r.AddStub(name, g.receive)
	r.meddle(time.Hour, func(p *simloop.Packet) { // so that no true sequencer's lease keeps it out
		_, renews := p.Message.(*ballot.Renew)
		p.Drop = renews && p.From != g.node
	})
	r.every(150*time.Millisecond, g.act)
}

func (g *rogue) act() {
	r := g.run
	g.send(&ballot.Renew{Yields: !r.forging() && r.Chance(0.1)})
	if len(g.ballots) == 0 || r.Chance(0.2) {
		b := proof.Ballot{Term: rogueTerm, Attempt: uint64(len(g.ballots) + 1)}
		g.ballots = append(g.ballots, &rogueBallot{open: ballot.SignOpen(g.epoch.In(r.View().Entry().Generation()), b, g.node.Name, g.node.Key)})
		g.send(&g.ballots[len(g.ballots)-1].open)
		return
	}
	b, base := recent(r, g.ballots), recent(r, g.prepared)
	if r.Chance(0.2) {
		g.commit(b, base)
		return
	}
	if r.inTheme(ForgedLicences) && r.Chance(0.05) {
		g.runAhead(b, *base)
		return
	}
	if r.Chance(0.25) {
		g.exhibit(base.Block)
	}
	offered := new(bid)
	p := ballot.Proposal{Base: *base, Block: base.Block, Statuses: b.lowest(r.Chance(0.9))}
	if parent := base.Block; r.Chance(0.85) {
		if len(b.bids) > 0 && r.Chance(0.2) {
			on := recent(r, b.bids)
			parent, offered.ownRoots = on.block, on.ownRoots
			p.Parent = &parent
		}
		p.Block = parent.Child(parent.Header.Time+1+r.Rand().Int64N(20), parent.Cut, parent.Roots, parent.Header.Leaves, nil)
		if len(g.exhibits) > 0 && r.Chance(either(r.forging(), 0.7, 0.2)) {
			var honest bool
			p.Block, p.Evidence, honest = either(r.inTheme(ForgedLicences), g.forgeLicences, g.forge)(parent)
			p.Moves = g.signMove(attest.MoveOf(parent, p.Block, parent.Cut[0]), p.Evidence[0])
			offered.ownRoots, offered.forged = true, !honest
		} else if r.inTheme(Forgeries) && r.Chance(0.5) {
			var honest bool
			p.Block, p.Moves, honest = g.forgeCut(parent)
			offered.ownRoots, offered.forged = true, !honest
		}
	}
	offered.block, offered.votes = p.Block, ballot.NewTally(g.epoch, g.epoch.In(b.open.Generation).PrepareStatement(b.open.Ballot, p.Block.Header))
	b.bids = append(b.bids, offered)
	r.rounds.proposed(b.open.Ballot, p.Block)
	g.send(&ballot.Prepare{Open: b.open, Proposal: p})
}

// recent mostly picks the last, and at times one of the few before it.
func recent[T any](r *run, from []T) T {
	return from[max(len(from)-1-oneOf(r.Rand(), 0, 0, 0, 1, 1, 2, 3), 0)]
}

// lowest returns the statuses with the lowest locks: five of them, or one too few.
func (b *rogueBallot) lowest(enough bool) []ballot.Status {
	statuses := slices.SortedStableFunc(slices.Values(b.statuses), func(x, y ballot.Status) int { return x.Lock.Compare(y.Lock) })
	statuses = statuses[:min(len(statuses), either(enough, quorum, quorum-1))]
	slices.SortFunc(statuses, func(x, y ballot.Status) int { return int(x.Signer) - int(y.Signer) })
	return statuses
}

func (g *rogue) commit(b *rogueBallot, p *ballot.Prepared) {
	m := ballot.SignCommit(g.epoch, b.open, *p, g.node.Key)
	g.run.rounds.committing(m)
	b.commits = append(b.commits, &rogueCommit{*m, ballot.NewTally(g.epoch, g.epoch.In(b.open.Generation).LockStatement(b.open.Ballot, p.Block.Header))})
	g.send(m)
}

// locked asks for commit votes with whatever lock votes it has, too few as well, and for a rival too.
func (g *rogue) locked(seat int, m *ballot.LockVote) {
	b := g.ballot(m.Reply)
	for _, c := range b.commits {
		if c.Prepared.Block.Header.Round != m.Round || c.locks.Voted.Quorum() || c.locks.Add(seat, []proof.Signature{m.Signature}) != nil {
			continue
		}
		if c.locks.Voted.Len() >= quorum-1 {
			asked := either(g.run.Chance(0.8), c, recent(g.run, b.commits)).Commit
			asked.Locked = c.locks.Votes(0)
			g.send(&asked)
		}
	}
}

// send reaches the liars and some of the others.
func (g *rogue) send(message any) {
	share := oneOf(g.run.Rand(), 0.4, 0.7, 1)
	for _, n := range g.run.Roster.Certifiers() {
		if g.run.plan.suspects.Has(n.Index) || g.run.Chance(share) {
			g.node.Env.Send(n.Name, message)
		}
	}
}

func (g *rogue) ballot(reply ballot.Reply) *rogueBallot {
	for _, b := range g.ballots {
		if b.open.Ballot == reply.Ballot {
			return b
		}
	}
	return new(rogueBallot) // its twin's, or one that a liar made up
}

func (g *rogue) receive(from roster.Node, message any) {
	switch m := message.(type) {
	case *wire.Attestation:
		g.attested(from.Index, m)
	case *ballot.Promised:
		b, vote := g.ballot(m.Reply), proof.Vote{Signer: uint8(from.Index), Signature: m.Signature}
		if !slices.ContainsFunc(b.statuses, func(s ballot.Status) bool { return s.Signer == vote.Signer }) {
			b.statuses = append(b.statuses, ballot.Status{Vote: vote, Lock: m.Lock.Rank()})
		}
		if m.Lock.Rank().Compare(g.prepared[len(g.prepared)-1].Rank()) > 0 && g.epoch.Verify(m.Lock) == nil {
			g.prepared = append(g.prepared, m.Lock)
		}
	case *ballot.LockVote:
		g.locked(from.Index, m)
	case *ballot.PrepareVote:
		b := g.ballot(m.Reply)
		for _, bid := range b.bids {
			if bid.block.Header.Round != m.Round || bid.votes.Voted.Quorum() {
				continue
			}
			err := bid.votes.Add(from.Index, []proof.Signature{m.Signature})
			if err != nil {
				continue
			}
			switch {
			case bid.forged && !g.run.plan.suspects.Has(from.Index):
				g.run.failf("forged-evidence", "%s votes for round %d, whose roots or cut lack their evidence", from.Name, m.Round)
			case bid.votes.Voted.Quorum() && bid.ownRoots:
				g.run.saw("rogue-roots-prepared")
			case bid.votes.Voted.Quorum():
				p := &ballot.Prepared{Ballot: b.open.Ballot, Generation: b.open.Generation, Votes: bid.votes.Votes(0), Block: bid.block}
				g.prepared = append(g.prepared, p)
				g.commit(b, p)
			}
		}
	}
}
