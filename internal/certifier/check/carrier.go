package check

import (
	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/absent"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/shelf"
	"keelstone.example/keelstone/proof"
)

const (
	carriedRounds = wire.DeadlineRounds + absent.LateRounds
	rootsSize     = proof.Subtrees * proof.HashSize
)

// carrier proves what became of the spends that a shard accepted, for the gateways, while that shard is down.
type carrier struct {
	parts    shelf.Shelf[carry.Part] // that have passed their checks
	absences *absent.Proofs
	requests errands[*wire.Carry]
	settled  Brief // the next whose cut drops absences
}

func newCarrier(env loop.Env, limit int) *carrier {
	c := &carrier{parts: shelf.Shelf[carry.Part]{Limit: limit}, absences: absent.New(limit / 2)}
	c.requests = errands[*wire.Carry]{loop: env, prepare: func(requests []errand[*wire.Carry]) func() {
		parts := c.parts.Items()
		return func() { answerCarries(env.Shape, parts, c.absences, requests) }
	}}
	return c
}

func (c *carrier) forget(b Brief) {
	c.parts.Drop(func(_ uint16, p carry.Part) bool { return p.Slice.Round+carriedRounds < b.Certified })
	// A brief has only the cut of its settled round, which may yet be built again.
	if b.Settled <= b.Certified {
		c.settled = b
	}
	if c.settled.Settled <= b.Certified {
		c.absences.Forget(c.settled.Settled, c.settled.Cut)
		c.settled = b
	}
}

func (c *carrier) onCarry(from roster.Node, m *wire.Carry) {
	if m.Roots != nil {
		c.requests.add(from.Name, m, len(m.Data)+rootsSize)
	}
}

// answerCarries is a job.
func answerCarries(shape proof.Shape, parts []carry.Part, absences *absent.Proofs, requests []errand[*wire.Carry]) {
	var asks []carry.Ask
	for _, q := range requests {
		for id, from := range wire.Branches(q.message.Data) {
			if len(from) == 0 {
				from = absences.Find(id)
			}
			asks = append(asks, carry.Ask{ID: id, From: from, To: q.message.Roots[id[0]]})
		}
	}
	carried := carry.Carry(shape, parts, asks)
	for i, q := range requests {
		done, behind := wire.Carried{Round: q.message.Round}, wire.Carried{Round: q.message.Round, Behind: true}
		cutAt := func(size int) {
			for _, m := range [...]*wire.Carried{&done, &behind} {
				if len(m.Data) >= size {
					requests[i].answers = append(requests[i].answers, new(*m))
					m.Data = nil
				}
			}
		}
		for id, given := range wire.Branches(q.message.Data) {
			if carried[0] != nil {
				done.Data = wire.AppendBranch(done.Data, id, carried[0])
			} else if own := asks[0].From; len(given) == 0 && own != nil {
				behind.Data = wire.AppendBranch(behind.Data, id, own)
			}
			asks, carried = asks[1:], carried[1:]
			cutAt(wire.MaxCarryBytes)
		}
		cutAt(1)
	}
}
