package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// treeSweep checks that the archive gives back the shard's tree, and writes a new
// base of any subtree for which it does not, the first bases included.
//
// A recovery takes each subtree's newest base and the runs after it, and compares
// their root with the certified one. A pass reads the same objects. To need no
// scratch space, it compares their checksums with those of this replica's own
// leaves, and the root of those with the certified one.
type treeSweep struct {
	sweep
	pass *pass
	// needsBase is the round that every base must have reached: see cursor.
	needsBase uint64
	// usableFrom is the same for one subtree, whose base or runs were found to be wrong.
	usableFrom [proof.Subtrees]uint64
	// A follower leaves a base to the leader for a while, from this time on.
	waitingSince time.Duration
	// newest has the rounds of the subtrees' newest bases. They seldom change, and take three listings each to find.
	newest   map[uint8]uint64
	listedAt time.Duration
}

// pass is one reading of the shard's part of the archive, as of a round.
type pass struct {
	round   uint64
	subtree int // the next whose base is to be read
	// bases holds the rounds of the bases that were read. own and archived sum the
	// leaves after those, as this replica and the runs have them.
	bases         [proof.Subtrees]uint64
	own, archived [proof.Subtrees]archive.Sum
	baseless      map[uint8]bool // subtrees that are known to need a new base
	runs          cursor
	counts        counts
}

func (s *treeSweep) work(ctx context.Context, v view) (progress, error) {
	if v.needsBase > s.needsBase {
		s.needsBase, s.pass, s.restUntil = v.needsBase, nil, 0
	}
	var err error
	if v.now >= s.restUntil {
		err = s.advance(ctx, v)
	}
	p := s.progress(v)
	if s.whole { // the shards share the rate, and a gap must be able to cut a long rest short
		span := v.span(v.round)
		rest := p.pause * proof.Subtrees / time.Duration(int(span.Last)-int(span.First)+1)
		s.restUntil, p.pause = max(s.restUntil, v.now+rest), 0
	}
	p.needsBase = s.needsBase
	if s.pass != nil {
		p.baseless = len(s.pass.baseless)
	}
	return p, err
}

func (s *treeSweep) advance(ctx context.Context, v view) error {
	if s.pass == nil {
		if err := s.begin(ctx, v); err != nil {
			return err
		}
	}
	p, span := s.pass, v.span(v.round)
	for ; p.subtree <= int(span.Last); p.subtree++ {
		if v.cost.spent() {
			return nil
		}
		if done, err := s.settleBase(ctx, v, uint8(p.subtree)); !done {
			return err
		}
	}
	if done, err := s.readRuns(ctx, v); !done {
		return err
	}
	sound := true
	for subtree := range span.Subtrees {
		if p.own[subtree] != p.archived[subtree] {
			s.found(v.report(fmt.Errorf("the archived runs after round %d do not hold the certified leaves of subtree %d", p.bases[subtree], subtree)))
			s.usableFrom[subtree], sound = p.round+1, false
		}
	}
	s.pass = nil
	if sound {
		s.endPass(v)
	}
	return nil
}

func (s *treeSweep) begin(ctx context.Context, v view) error {
	span := v.span(v.round)
	if !s.whole || v.now-s.listedAt > recheckEvery/2 {
		newest, err := v.archive.NewestBases(ctx, span.First, span.Last)
		if err != nil {
			return err
		}
		s.newest, s.listedAt = newest, v.now
	}
	if err := v.archive.CheckLabel(ctx); err != nil {
		return err
	}
	v.archive.ForgetPacks()
	p := &pass{round: v.round.Header.Round, subtree: int(span.First), baseless: map[uint8]bool{}}
	for subtree := range span.Subtrees {
		if round, exists := s.newest[subtree]; !exists || round < s.floor(subtree) {
			p.baseless[subtree], s.whole = true, false
		}
	}
	s.pass = p
	return nil
}

// floor returns the oldest round whose base of a subtree will do.
func (s *treeSweep) floor(subtree uint8) uint64 { return max(s.needsBase, s.usableFrom[subtree]) }

// settleBase reports whether a subtree has a sound base, once it has written one if need be.
func (s *treeSweep) settleBase(ctx context.Context, v view, subtree uint8) (done bool, err error) {
	p, now := s.pass, v.round.Header.Round
	if p.baseless[subtree] || v.now-s.listedAt > recheckEvery {
		newest, err := v.archive.NewestBases(ctx, subtree, subtree)
		if err != nil {
			return false, err
		}
		delete(s.newest, subtree)
		maps.Copy(s.newest, newest)
	}
	round, exists := s.newest[subtree]
	switch {
	case round > now:
		return false, nil // this replica is behind
	case exists && round >= s.floor(subtree):
		err := p.checkBase(ctx, v, subtree, round, !s.whole)
		if err == nil {
			s.waitingSince = 0
			delete(p.baseless, subtree)
		}
		if !archive.IsHole(err) {
			return err == nil, err
		}
		s.found(v.report(err))
		s.usableFrom[subtree] = round + 1
	}
	p.baseless[subtree], s.whole = true, false
	if now < s.floor(subtree) || !s.mayWrite(v) {
		return false, nil
	}
	if err := v.putBase(ctx, subtree); err != nil {
		return false, err
	}
	p.bases[subtree], p.own[subtree], p.archived[subtree] = now, 0, 0
	s.newest[subtree] = now
	delete(p.baseless, subtree)
	return true, nil
}

// mayWrite reports whether this replica leads, or has waited for the leader
// several times as long as one base takes.
func (s *treeSweep) mayWrite(v view) bool {
	s.waitingSince = cmp.Or(s.waitingSince, v.now)
	oneBase := time.Duration(v.round.Header.Leaves/proof.Subtrees*proof.LeafSize/baseRate) * time.Second
	return v.leading || v.now-s.waitingSince > standInAfter+time.Duration(v.Index)*watchEvery+4*oneBase
}

// checkBase compares a base with this replica's leaves, and sums those that the runs must add.
func (p *pass) checkBase(ctx context.Context, v view, subtree uint8, round uint64, hurried bool) error {
	var based, since archive.Sum
	pace := pacer{since: time.Now()}
	err := v.scanCertified(subtree, func(leaves []proof.Leaf) error {
		pace.wait(len(leaves) * proof.LeafSize)
		for _, leaf := range leaves {
			switch {
			case leaf.Round <= round:
				based.Add(leaf)
			case leaf.Round <= p.round:
				since.Add(leaf)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	size, err := v.archive.Paced(pace.wait).CheckBase(ctx, subtree, round, based)
	if hurried {
		size = pace.unpaid(size)
	}
	v.cost.add(size)
	if err == nil {
		p.bases[subtree], p.own[subtree] = round, since
	}
	return err
}

// readRuns sums the runs from the oldest base to the pass's round.
func (s *treeSweep) readRuns(ctx context.Context, v view) (done bool, err error) {
	p, span := s.pass, v.span(v.round)
	if p.runs.next == 0 {
		p.runs = cursor{withSpends: true, next: p.round + 1}
		for subtree := range span.Subtrees {
			p.runs.next = min(p.runs.next, p.bases[subtree]+1)
		}
	}
	v.counts = &p.counts // the shared ones are of recent rounds only
	done, err = p.runs.readTo(ctx, v, p.round, func(run archive.Stored) {
		s.found(p.runs.hole)
		for _, leaf := range run.Leaves {
			if subtree := leaf.ID[0]; p.bases[subtree] < leaf.Round && leaf.Round <= p.round {
				p.archived[subtree].Add(leaf)
			}
		}
	})
	s.found(p.runs.hole)
	if p.runs.needsBase > s.needsBase {
		s.needsBase, s.pass = p.runs.needsBase, nil
		return false, errors.Join(err, s.begin(ctx, v))
	}
	return done && p.runs.through(v) >= p.round, err
}
