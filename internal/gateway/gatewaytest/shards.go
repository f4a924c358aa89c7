// Package gatewaytest runs real gateways in front of make-believe shards, whose
// rounds, leaders and faults a test controls. The proofs and certificates are
// real. Connections are in memory, so a test can run under testing/synctest.
package gatewaytest

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Shard is one shard's state. Change it inside Network.Do.
type Shard struct {
	Leader   int         // a replica number, or NoLeader
	Term     uint64      // raised by Network.Elect
	Down     [3]bool     // replicas that are silent
	Behind   [3]uint64   // how many rounds each replica has yet to apply
	Stalled  bool        // rounds leave its cut where it is
	Refusing wire.Reason // why it takes no new spends
	Log      []*Entry    // position i+1 is Log[i]
	waiters  []waiter
}

// NoLeader is Shard.Leader during an election.
const NoLeader = -1

// Entry is one logged spend.
type Entry struct {
	Spend    proof.SignedSpend
	Position proof.Position
	Deadline uint64
}

// extent is what an honest seat says of the shard's marks.
func (s *Shard) extent() wire.Extent {
	if len(s.Log) == 0 {
		return wire.Extent{}
	}
	return wire.Extent{Index: uint64(len(s.Log)), LastDue: s.Log[len(s.Log)-1].Deadline}
}

type waiter struct {
	gateway string
	tag     uint64
	spend   proof.SignedSpend
	entry   *Entry
}

// serve plays the replica that a gateway sent m to. The caller holds mu.
func (n *Network) serve(gateway string, to roster.Node, m any) {
	if to.Role == roster.Aggregator && n.Shards[to.Shard].Down[to.Index] {
		return
	}
	reply := func(m any) { n.deliver(to, gateway, m) }
	switch m := m.(type) {
	case *wire.Submit:
		var data []byte
		for i, raw := range spendbatch.Batch(m.Data).All() {
			spend, _ := proof.ParseSignedSpend(raw) // one that is malformed fails to verify
			data = n.admit(data, to, waiter{gateway: gateway, tag: m.Tags[i], spend: spend})
		}
		reply(n.answers(data))
	case *wire.Lookup:
		var data []byte
		for i, tag := range m.Tags {
			id, kind := proof.Hash(m.Data[i*proof.HashSize:]), wire.Proof
			if _, spent := n.bound[id]; !spent && n.undecided(id) != nil {
				kind = wire.Pending
			}
			data = wire.AppendAnswer(data, tag, kind, n.tree.Prove(id))
		}
		answers := n.answers(data)
		answers.LogEnd = uint64(len(n.Shards[to.Shard].Log))
		reply(answers)
	case *wire.Inquiry:
		reply(m.Answer(n.passes.Use))
	case *wire.LatestRequest:
		reply(&wire.Latest{ID: m.ID, Round: n.Chain.Latest(), Handovers: n.handovers})
	case *wire.Trace:
		reply(n.answerTrace(m))
	case *wire.Poll:
		reply(n.answerPoll(to, m))
	case *wire.RoundsRequest:
		rounds := n.Chain.Rounds[m.From:]
		rounds = rounds[:min(len(rounds), m.Count)]
		if m.Top != 0 {
			headers := &wire.Rounds{ID: m.ID, Tie: new(n.Chain.Consistency(m.From+uint64(len(rounds))-1, m.Top))}
			for _, r := range rounds {
				headers.Headers = append(headers.Headers, r.Header)
			}
			reply(headers)
			return
		}
		reply(&wire.Rounds{ID: m.ID, Rounds: rounds, Tie: n.tie(m.From + uint64(len(rounds)) - 1)})
	case *wire.ConsistencyRequest:
		if m.To+n.Shards[to.Shard].Behind[to.Index] > n.Chain.Latest().Header.Round {
			reply(&wire.Consistency{ID: m.ID, Error: "no such round"})
			return
		}
		reply(&wire.Consistency{ID: m.ID, Proof: n.Chain.Consistency(m.From, m.To), Tie: n.tie(m.To)})
	case *wire.AuditRequest:
		reply(n.auditPage(to.Shard, m))
	case *wire.Status:
		from, _ := n.roster.Node(gateway)
		n.deliver(from, to.Name, m)
	}
}

func (n *Network) answerPoll(at roster.Node, m *wire.Poll) *wire.PollAnswer {
	answer := &wire.PollAnswer{Poll: *m, Round: n.Chain.Latest().Header.Round}
	if at.Role == roster.Certifier && !m.Root.IsZero() {
		answer.Epoch = n.Chain.Latest().Header.NextEpoch()
		answer.Sign(n.Public().ID, n.Chain.Keys[at.Index])
		for _, shard := range m.Shards {
			answer.Extents = append(answer.Extents, n.Shards[shard].extent())
		}
	}
	return answer
}

// tie leads from a round to the newest, if its epoch is finished.
func (n *Network) tie(from uint64) *proof.Consistency {
	latest := n.Chain.Latest().Header.Round
	if from >= latest || int(n.Chain.Rounds[from].Header.Epoch) == len(n.handovers) {
		return nil
	}
	return new(n.Chain.Consistency(from, latest))
}

func (n *Network) answers(data []byte) *wire.Answers {
	return &wire.Answers{Checkpoint: new(n.Chain.Latest().Checkpoint()), Bulk: wire.Bulk{Data: data}}
}

func (n *Network) admit(data []byte, at roster.Node, w waiter) []byte {
	s, id, latest := n.Shards[at.Shard], w.spend.StateID(), n.Chain.Latest()
	if s.Leader != at.Index || latest.Cut.Owner(id[0]).Shard != at.Shard {
		return wire.AppendAnswer(data, w.tag, wire.Again, nil)
	}
	if w.spend.Verify(n.Chain.Network.ID) != nil {
		return wire.AppendAnswer(data, w.tag, wire.Refused, []byte{byte(wire.Invalid)})
	}
	lastRound := cmp.Or(w.spend.LastRound, spendbatch.Forever)
	if _, spent := n.bound[id]; spent || lastRound <= latest.Header.Round {
		return n.appendOutcome(data, w)
	}
	if e := n.undecided(id); e != nil {
		w.entry = e
	} else if lastRound < latest.Header.Round+10 {
		return wire.AppendAnswer(data, w.tag, wire.Refused, []byte{byte(wire.TooLate)})
	} else if s.Refusing != 0 {
		return wire.AppendAnswer(data, w.tag, wire.Refused, []byte{byte(s.Refusing)})
	} else {
		w.entry = &Entry{w.spend, proof.Position{Term: s.Term, Index: uint64(len(s.Log) + 1)}, latest.Header.Round + 10}
		s.Log, n.first[id] = append(s.Log, w.entry), w.entry
		n.passes.Grant(passes.KeyOf(&id))
	}
	s.waiters = append(s.waiters, w)
	if w.entry.Spend != w.spend {
		return data
	}
	return wire.AppendAnswer(data, w.tag, wire.Accepted, wire.AcceptedBody(w.entry.Position, w.entry.Deadline))
}

// answerTrace plays an honest seat.
func (n *Network) answerTrace(m *wire.Trace) *wire.Traced {
	answer := &wire.Traced{Tag: m.Tag}
	for _, span := range n.Chain.Latest().Cut {
		for _, e := range n.Shards[span.Shard].Log {
			logged := wire.ReceiptOf(e.Spend.Append(nil))
			for place, digest := range wire.EachReceipt(m.Data) {
				if digest == logged {
					answer.Data = wire.Found{Place: place, Shard: span.Shard, Position: e.Position, Deadline: e.Deadline}.Append(answer.Data)
				}
			}
		}
	}
	return answer
}

// undecided returns the entry of an unspent state that a later round may take, or nil.
func (n *Network) undecided(id proof.Hash) *Entry {
	if e := n.first[id]; e != nil && e.Deadline > n.Chain.Latest().Header.Round {
		return e
	}
	return nil
}

func (n *Network) appendOutcome(data []byte, w waiter) []byte {
	id, kind := w.spend.StateID(), wire.Conflict
	if payload, spent := n.bound[id]; !spent {
		kind = wire.Expired
	} else if payload == w.spend.Payload {
		kind = wire.Bound
	}
	return wire.AppendAnswer(data, w.tag, kind, n.tree.Prove(id))
}

// Certify certifies a round, announces it and sends its proofs.
func (n *Network) Certify() { n.Do(func() { n.certify(slices.Clone(n.Chain.Latest().Cut), nil) }) }

// HandOver certifies a round that passes the chain to a new committee.
func (n *Network) HandOver() {
	n.Do(func() {
		n.certify(slices.Clone(n.Chain.Latest().Cut), new(chaintest.NewKeys(n.Chain.Latest().Header.Hash().String())))
	})
}

// Split certifies a round that gives the upper half of the last range to the next shard.
func (n *Network) Split() {
	n.Do(func() {
		cut := slices.Clone(n.Chain.Latest().Cut)
		last := &cut[len(cut)-1]
		upper := proof.ShardCut{Shard: last.Shard + 1, First: last.First + (last.Last-last.First)/2 + 1, Last: last.Last}
		last.Last = upper.First - 1
		n.certify(append(cut, upper), nil)
	})
}

// Restart certifies a round that moves a shard's cut past its log, of which it takes nothing.
func (n *Network) Restart(shard uint16) {
	n.Do(func() {
		s, cut := n.Shards[shard], slices.Clone(n.Chain.Latest().Cut)
		for _, e := range s.Log {
			delete(n.first, e.Spend.StateID())
		}
		s.Term, s.waiters = s.Term+1, nil
		cut[slices.IndexFunc(cut, func(span proof.ShardCut) bool { return span.Shard == shard })].Position = proof.Position{Term: s.Term, Index: uint64(len(s.Log))}
		n.certify(cut, nil)
	})
}

func (n *Network) certify(cut proof.Cut, next *chaintest.Keys) {
	parent := n.Chain.Latest()
	number := parent.Header.Round + 1
	var added []proof.Leaf
	for i := range cut {
		if s := n.Shards[cut[i].Shard]; !s.Stalled {
			for _, e := range s.Log[cut[i].Index:] {
				id := e.Spend.StateID()
				if _, spent := n.bound[id]; !spent && e.Deadline >= number {
					n.bound[id] = e.Spend.Payload
					added = n.withNeighbours(added, proof.Leaf{ID: id, Payload: e.Spend.Payload, Round: number})
				}
				cut[i].Position = e.Position
			}
		}
	}
	n.store.Add(added...)
	n.tree = chaintest.NewTree(proof.Standard, n.store.All(number))
	var round chain.Round
	if next != nil {
		round.Next = new(next.Committee())
	}
	round.Block = parent.Child(time.Now().UnixMilli(), cut, n.tree.Roots(), uint64(len(n.bound)), round.Next)
	round.Certificate = n.Chain.Keys.Sign(round.Header).Certificate
	n.Chain.Rounds = append(n.Chain.Rounds, round)
	if handover, ok := round.Handover(); ok {
		n.Chain.Keys, n.handovers = *next, append(n.handovers, handover)
	}
	n.broadcast(n.roster.Replicas(0)[0], &wire.Certified{Round: round})
	for _, span := range cut {
		n.resolve(span.Shard, number)
	}
}

// withNeighbours appends a leaf, and as many old ones that part from it one bit after another as put its bucket at Depth.
func (n *Network) withNeighbours(leaves []proof.Leaf, leaf proof.Leaf) []proof.Leaf {
	for bit := 0; n.Depth > 0 && bit < n.Depth+proof.Standard.Capacity(leaf.ID[0])-1; bit++ {
		neighbour, other := proof.Leaf{ID: leaf.ID}, chaintest.Hash(bit)
		copy(neighbour.ID[16:], other[:]) // for a tag of its own
		neighbour.ID[bit/8] ^= 0x80 >> (bit % 8)
		leaves = append(leaves, neighbour)
	}
	return append(leaves, leaf)
}

// resolve answers the spends that a round has decided.
func (n *Network) resolve(shard uint16, round uint64) {
	s := n.Shards[shard]
	if s.Leader == NoLeader || s.Down[s.Leader] {
		return
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		_, spent := n.bound[w.spend.StateID()]
		decided := spent || w.entry.Deadline <= round
		if decided {
			n.deliver(n.roster.Replicas(shard)[s.Leader], w.gateway, n.answers(n.appendOutcome(nil, w)))
		}
		return decided
	})
}

// Elect gives a shard a new leader, which knows nothing of who was waiting.
func (n *Network) Elect(shard uint16, leader int) {
	n.Do(func() {
		s := n.Shards[shard]
		s.Leader, s.Term, s.waiters = leader, s.Term+1, nil
	})
}

// Prove returns a state's proof in the newest round.
func (n *Network) Prove(id proof.Hash) (stateProof []byte) {
	n.Do(func() { stateProof = n.tree.Prove(id) })
	return stateProof
}

func (n *Network) report() {
	round := n.Chain.Latest().Header.Round
	for _, node := range n.roster.Certifiers() {
		n.broadcast(node, &wire.Status{Ready: true, Round: round})
	}
	for _, node := range n.roster.Aggregators() {
		if s := n.Shards[node.Shard]; !s.Down[node.Index] {
			status := &wire.Status{Ready: true, Round: round - s.Behind[node.Index], Term: s.Term}
			if s.Leader == node.Index {
				status.Leader, status.Sequencer = true, node.Shard == 0
			}
			// A leader reports no overload: it only answers each spend with it.
			if status.Leader && s.Refusing != wire.Overloaded {
				status.Refusing = s.Refusing
			}
			n.broadcast(node, status)
		}
	}
}

func (n *Network) auditPage(shard uint16, m *wire.AuditRequest) *wire.AuditPage {
	span, rounds := n.Chain.Latest().Cut.Owner(m.Start[0]), n.Chain.Rounds
	if span.Shard != shard {
		return &wire.AuditPage{ID: m.ID, Error: "not this shard's range"}
	}
	audit := tree.Audit{Shape: proof.Standard, From: m.From, To: m.To, Old: rounds[m.From].Roots, New: rounds[m.To].Roots, Scan: n.store.Pager(16)}
	page, next, done, err := audit.Page(m.Start, m.Start[0])
	if err != nil {
		return &wire.AuditPage{ID: m.ID, Error: err.Error()}
	}
	return &wire.AuditPage{ID: m.ID, Next: next, Done: done, Bulk: wire.Bulk{Data: page}}
}
