package sim

import (
	"context"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// honestKeepers is how many of any five seats do not lie.
const honestKeepers = 3

// cutAllPower stops every node at once, the checkers too.
func (r *run) cutAllPower() {
	r.blackoutOf(r.machines)
	for _, c := range r.crews.all {
		c.Crash()
	}
	r.checkKept()
}

// checkKept requires that every shard could be recovered if it were destroyed now, and every node
// stopped. Whatever the archive lacks must be had from copies of the seats' disks, as `recover` asks for it.
func (r *run) checkKept() {
	if !r.inTheme(PowerCuts) {
		return
	}
	r.archive.SetDown(false)
	defer r.archive.SetDown(r.archive.outages > 0)
	end := func(c archive.Chain) uint64 {
		link, _ := c.Find(context.Background(), archive.Newest) // without it, more is required
		return link.Last
	}
	survivors := r.survivors()
	for number := end(r.archive.reader.RoundsChain()) + 1; number < r.rounds.issued; number++ {
		r.requireKept("round-not-kept", number, survivors, func(s *survivor) bool { return s.hasRound(r.rounds.chain[number].Header) })
	}
	for _, shard := range r.Roster.Shards() {
		for number := end(r.archive.reader.LeavesChain(shard)) + 1; number <= r.rounds.number(); number++ {
			parent, block := r.rounds.chain[number-1].Block, r.rounds.chain[number].Block
			if span, born := parent.Cut.Of(shard); born && !block.AddsNothing(parent, span.First, span.Last) {
				r.requireKept("spends-not-kept", number, survivors, func(s *survivor) bool { return s.hasSlice(r, span, parent, block) })
			}
		}
	}
}

func (r *run) requireKept(check string, round uint64, survivors []*survivor, has func(*survivor) bool) {
	var seats ballot.Seats
	for _, s := range survivors {
		if seats.Len() < honestKeepers && has(s) {
			seats.Add(s.seat)
		}
	}
	if seats.Len() < honestKeepers {
		r.failf(check, "the archive lacks round %d, and only %d honest seats have it on disk", round, seats.Len())
	}
	r.saw("kept-for-the-archive")
}

// survivor is what a copy of an honest seat's disk gives. As its loop, it runs jobs at once.
type survivor struct {
	loop.Loop
	seat   int
	slices *kept.Slices
	rounds *kept.Rounds
	answer any
}

func (s *survivor) Elapsed() time.Duration { return 0 }
func (s *survivor) Send(_ string, m any)   { s.answer = m }

func (s *survivor) Go(work, done func()) {
	work()
	done()
}

func (r *run) survivors() (all []*survivor) {
	add := func(seat int, node *simloop.Node) {
		if r.plan.suspects.Has(seat) {
			return
		}
		s := &survivor{seat: seat}
		env := loop.Env{Loop: s, FS: node.Disk.Clone(), Log: silent, Roster: func() *roster.Roster { return r.Roster }}
		s.slices, _ = kept.OpenSlices(env, func(uint16) int64 { return 0 }) // the copy has no faults
		s.rounds, _ = kept.OpenRounds(env)
		all = append(all, s)
	}
	for _, m := range r.certifiers() {
		add(m.id.Index, m.Node)
	}
	for _, c := range r.crews.all {
		add(c.seat, c.Node)
	}
	return all
}

func (s *survivor) hasRound(want proof.Header) bool {
	s.rounds.Serve(roster.Node{Role: roster.Operator}, &wire.RoundsRequest{From: want.Round, Count: 1})
	return slices.ContainsFunc(s.answer.(*wire.Recent).Rounds, func(r chain.Round) bool { return r.Header == want && r.Check() == nil })
}

// hasSlice reports whether it gives exactly the leaves that a block adds to a span.
func (s *survivor) hasSlice(r *run, span proof.ShardCut, parent, block chain.Block) bool {
	digest := func(b chain.Block) proof.Hash { return attest.Digest(b.Roots[span.First : int(span.Last)+1]) }
	lacking := map[proof.Leaf]bool{}
	for _, leaf := range r.rounds.model.leaves {
		if leaf.Round == block.Header.Round && span.First <= leaf.ID[0] && leaf.ID[0] <= span.Last {
			lacking[leaf] = true
		}
	}
	total := uint64(len(lacking))
	for skip := uint64(0); skip < total; skip += uint64(kept.PageSpends) {
		s.slices.Handle(roster.Node{}, &kept.Request{Shard: span.Shard, Round: block.Header.Round, Before: digest(parent), After: digest(block), Skip: skip})
		page := s.answer.(*kept.Page)
		if page.Total != total {
			return false
		}
		for _, spend := range page.Spends.All() {
			delete(lacking, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: block.Header.Round})
		}
	}
	return len(lacking) == 0
}
