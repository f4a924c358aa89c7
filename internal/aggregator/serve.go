package aggregator

import (
	"errors"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// Bounds on what a replica reads for others, which must not slow its rounds.
const (
	maxHistoryReads = 64 // at once
	maxLeafScans    = 8  // at once, for copies
	maxAuditScans   = 2  // an audit starts only while fewer scans than this run
	pageLeaves      = 1 << 16
)

// maxSentLeaves bounds one message. A page is at least one whole 16-bit prefix,
// and ground IDs can make that larger than any message may be.
var maxSentLeaves = 1 << 17

var (
	errBusy    = errors.New("the replica is busy; try again")
	errNotHeld = errors.New("the replica does not hold that range at that round yet")
)

// serve answers questions about certified rounds.
func (s *rounds) serve(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.LatestRequest:
		s.env.Send(from.Name, &wire.Latest{ID: m.ID, Round: s.latest, Handovers: s.history.Handovers()})
	case *wire.RoundsRequest:
		reply := &wire.Rounds{ID: m.ID, Latest: s.number()}
		s.reply(from, reply, func() error {
			for n := m.From; n <= reply.Latest && len(reply.Rounds) < min(m.Count, wire.MaxRounds); n++ {
				round, err := s.history.Get(n)
				if err != nil {
					return err
				}
				reply.Rounds = append(reply.Rounds, round)
			}
			return nil
		})
	case *wire.ConsistencyRequest:
		reply := &wire.Consistency{ID: m.ID, Error: errBusy.Error()}
		s.reply(from, reply, func() error {
			c, err := s.history.Consistency(m.From, m.To)
			reply.Proof, reply.Error = c, errorText(err)
			return err
		})
	}
}

// reply sends m once fill has completed it, or as it is if too many reads run.
func (s *rounds) reply(to roster.Node, m any, fill func() error) {
	if s.serving >= maxHistoryReads {
		s.env.Send(to.Name, m)
		return
	}
	s.serving++
	var err error
	s.env.Go(func() { err = fill() }, func() {
		s.serving--
		s.noteDamage(err)
		s.env.Send(to.Name, m)
	})
}

func errorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// serveLeaves gives a peer one page of certified leaves.
func (r *Replica) serveLeaves(from roster.Node, m *wire.LeavesRequest) {
	l, subtree := r.ledger, uint8(m.Start>>8)
	reply, owned := &wire.Leaves{ID: m.ID, Cannot: true}, l.owns(subtree)
	reply.Released = r.released.shards
	if from.Shard == r.shard && l.loaded() {
		_, held := l.store.Round(subtree)
		reply.Gone, reply.Lacks = subtree > l.span.Last && !held, l.round()+1
	}
	r.scan(maxLeafScans, m.To, from, reply, func() error {
		to := m.To
		if head, held := l.store.Head(subtree); !owned && head < to { // a gift stops at the round of its split
			if same, err := r.sameRoot(subtree, head, to); !held || !same {
				return err
			}
			to = head
		}
		leaves, next, more, err := l.store.ScanPart(leafstore.Part{Start: m.Start, PageLeaves: pageLeaves, Skip: m.Skip, MaxLeaves: maxSentLeaves}, m.From, to)
		if err == nil {
			reply.Cannot, reply.Next, reply.More = false, next, more
			reply.Data = wire.AppendLeaves(nil, leaves)
		}
		return err
	})
}

// sameRoot runs in a job. It reports whether a subtree got no leaf between two rounds.
func (r *Replica) sameRoot(subtree uint8, from, to uint64) (bool, error) {
	ends, err := r.rounds.both(from, to)
	return err == nil && ends[0].Roots[subtree] == ends[1].Roots[subtree], err
}

// both runs in a job. It reads two stored rounds.
func (s *rounds) both(from, to uint64) (ends [2]chain.Round, err error) {
	if ends[0], err = s.history.Get(from); err == nil {
		ends[1], err = s.history.Get(to)
	}
	return ends, err
}

// serveAudit gives a gateway one page of the witness between two rounds.
func (r *Replica) serveAudit(from roster.Node, m *wire.AuditRequest) {
	l, reply := r.ledger, &wire.AuditPage{ID: m.ID, Error: errBusy.Error()}
	if !l.owns(m.Start[0]) || m.To > l.round() {
		reply.Error = errNotHeld.Error()
		r.env.Send(from.Name, reply)
		return
	}
	last := l.span.Last
	if m.OneSubtree {
		last = m.Start[0]
	}
	reply.Busy = l.scans >= maxAuditScans
	r.scan(maxAuditScans, m.To, from, reply, func() (err error) {
		defer func() { reply.Error = errorText(err) }()
		ends, err := r.rounds.both(m.From, m.To)
		if err != nil {
			return err
		}
		audit := tree.Audit{Shape: r.env.Shape, From: m.From, To: m.To, Old: ends[0].Roots, New: ends[1].Roots, Scan: l.store.ScanFrom}
		reply.Data, reply.Next, reply.Done, err = audit.Page(m.Start, last)
		return err
	})
}

// scan sends m once fill has completed it from the leaves up to round, or as
// it is if that round is not applied or limit scans already run.
func (r *Replica) scan(limit int, round uint64, to roster.Node, m any, fill func() error) {
	l := r.ledger
	if !l.loaded() || round > l.round() || l.scans >= limit {
		r.env.Send(to.Name, m)
		return
	}
	l.scans++
	l.run(fill, func(err error) {
		l.scans--
		r.env.Send(to.Name, m)
		r.noteDamage(err)
	})
}

// within reports whether a shard's range has the subtree.
func within(span proof.ShardCut, subtree uint8) bool {
	return span.First <= subtree && subtree <= span.Last
}
