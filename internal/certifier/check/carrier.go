package check

import (
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// A shard's checked parts are kept for carriedRounds, which is a deadline and a late gateway, up to carriedBytes.
	carriedRounds = 16
	carriedBytes  = 32 << 20
	partOverhead  = 128
	rootsSize     = proof.Subtrees * proof.HashSize
	// maxWaitingCarries bounds the requests of one gateway that wait for a job.
	maxWaitingCarries = 16 << 20
)

// checked is the parts of a slice that have passed their checks. It outlasts the build.
type checked struct {
	carry.Slice
	bytes   int
	dropped bool
}

// carryRequest is a gateway's, and its answers.
type carryRequest struct {
	*wire.Carry
	gateway string
	answers []*wire.Carried
}

func (q *carryRequest) answer(id proof.Hash, stateProof []byte) {
	if n := len(q.answers); n == 0 || len(q.answers[n-1].Data) >= wire.MaxCarryBytes {
		q.answers = append(q.answers, &wire.Carried{Round: q.Round})
	}
	m := q.answers[len(q.answers)-1]
	m.Data = wire.AppendStateProof(m.Data, id, stateProof)
}

// remember keeps a checked part, if need be at the cost of the oldest slices.
func (s *shard) remember(slice *checked, part carry.Part) {
	if slice.dropped {
		return
	}
	if len(slice.Parts) == 0 {
		s.checked = append(s.checked, slice)
	}
	slice.Parts, slice.bytes = append(slice.Parts, part), slice.bytes+part.Size()+partOverhead
	s.checkedBytes += part.Size() + partOverhead
	for s.checkedBytes > carriedBytes {
		s.forgetOldestChecked()
	}
}

func (s *shard) forgetOldestChecked() {
	s.checkedBytes -= s.checked[0].bytes
	*s.checked[0] = checked{dropped: true}
	s.checked = slices.Delete(s.checked, 0, 1)
}

func (s *shard) forgetCheckedBefore(certified uint64) {
	for len(s.checked) > 0 && s.checked[0].Round+carriedRounds < certified {
		s.forgetOldestChecked()
	}
}

func (c *Checker) onCarry(from roster.Node, m *wire.Carry) {
	waiting := 0
	for _, q := range c.carries {
		if q.gateway == from.Name {
			waiting += len(q.Data) + rootsSize
		}
	}
	if m = c.carried.complete(m); m.Roots != nil && len(m.Data) > 0 && waiting+len(m.Data) <= maxWaitingCarries {
		c.carries = append(c.carries, carryRequest{Carry: m, gateway: from.Name})
		c.startCarrying()
	}
}

// startCarrying answers all the waiting requests in one job, which replays the witnesses once.
func (c *Checker) startCarrying() {
	if c.carrying || len(c.carries) == 0 {
		return
	}
	var kept []carry.Slice
	for _, s := range c.shards {
		for _, slice := range s.checked {
			kept = append(kept, slice.Slice)
		}
	}
	requests, shape := c.carries, c.env.Shape
	c.carries, c.carrying = nil, true
	c.env.Go(func() {
		var wanted [proof.Subtrees]bool
		for _, q := range requests {
			for id := range wire.StateProofs(q.Data) {
				wanted[id[0]] = true
			}
		}
		changes := carry.Replay(shape, kept, &wanted)
		for i := range requests {
			q, to := &requests[i], carry.NewTarget(requests[i].Roots)
			for id, old := range wire.StateProofs(q.Data) {
				if carried := changes.Carry(id, old, to); carried != nil {
					q.answer(id, carried)
				}
			}
		}
	}, func() {
		for _, q := range requests {
			for _, m := range q.answers {
				c.carried.keep(m)
				c.env.Send(q.gateway, m)
			}
		}
		c.carrying = false
		c.startCarrying()
	})
}
