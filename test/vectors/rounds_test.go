package vectors

import (
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// In the world, Alice spends in round 2, round 4 ends epoch 0, and round 13 is the last.
var world = sync.OnceValue(func() *chaintest.Chain {
	c := chaintest.New("vectors", proof.EmptyRoots(), 0)
	c.Idle()
	c.Add(aliceTree(c.Network.ID).Roots(), 1)
	c.Idle()
	c.HandOver(chaintest.NewKeys("successors"))
	for range 9 {
		c.Idle()
	}
	return c
})

func aliceLeaf(network proof.Hash) proof.Leaf {
	spend := aliceSpend(network)
	return proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: 2}
}

func aliceTree(network proof.Hash) *chaintest.Tree {
	return chaintest.NewTree(proof.Standard, []proof.Leaf{aliceLeaf(network)})
}

func handovers() []proof.HexBytes {
	h, _ := world().Rounds[4].Handover()
	return []proof.HexBytes{h.Append(nil)}
}

type checkpointCase struct {
	verdict
	Handovers  []proof.HexBytes `json:"handovers,omitzero"`
	Checkpoint proof.HexBytes   `json:"checkpoint"`
	Header     proof.Header     `json:"header,omitzero"`
	HeaderHash proof.Hash       `json:"header_hash,omitzero"`
}

func TestCheckpoints(t *testing.T) {
	run(t, "checkpoints.json", checkpointCases(), func(t *testing.T, v *proof.Verifier, c checkpointCase) error {
		if err := learn(v, c.Handovers); err != nil {
			return err
		}
		checkpoint, err := proof.ParseCheckpoint(c.Checkpoint)
		if err != nil {
			return err
		}
		if c.Valid && (checkpoint.Header != c.Header || checkpoint.Hash() != c.HeaderHash) {
			t.Errorf("the header is %+v", checkpoint.Header)
		}
		_, err = v.Verify(checkpoint)
		return err
	})
}

func checkpointCases() []checkpointCase {
	rounds, first, second := world().Rounds, chaintest.NewKeys("vectors"), world().Keys
	valid := func(name string, c proof.Checkpoint, h ...proof.HexBytes) checkpointCase {
		return checkpointCase{verdict{Name: name, Valid: true}, h, c.Append(nil), c.Header, c.Hash()}
	}
	raw := func(name string, b []byte, h ...proof.HexBytes) checkpointCase {
		return checkpointCase{verdict: verdict{Name: name}, Handovers: h, Checkpoint: b}
	}
	invalid := func(name string, c proof.Checkpoint, h ...proof.HexBytes) checkpointCase {
		return raw(name, c.Append(nil), h...)
	}
	edit := func(round int, change func(*proof.Header)) proof.Header {
		h := rounds[round].Header
		change(&h)
		return h
	}
	header, good, known := rounds[2].Header, rounds[2].Checkpoint().Append(nil), handovers()[0]
	mixed := first.Sign(header)
	mixed.Votes[4] = first.Sign(rounds[3].Header).Votes[4]
	strangers := chaintest.NewKeys("strangers")
	rival := proof.Handover{Next: strangers.Committee()}
	rival.Checkpoint = first.Sign(edit(4, func(h *proof.Header) { h.NextCommittee = rival.Next.Hash() }))
	unnamed := proof.Handover{Checkpoint: rounds[4].Checkpoint(), Next: strangers.Committee()}
	twins := second
	twins[1] = twins[0]
	doubled := proof.Handover{Next: twins.Committee()}
	doubled.Checkpoint = first.Sign(edit(4, func(h *proof.Header) { h.NextCommittee = doubled.Next.Hash() }))
	// Under the identity as a key, R = identity and S = 0 solve the equation for any message.
	open := proof.Handover{Next: second.Committee()}
	open.Next[6] = proof.PublicKey{1}
	open.Checkpoint = first.Sign(edit(4, func(h *proof.Header) { h.NextCommittee = open.Next.Hash() }))
	anyones := second.Sign(rounds[5].Header, 0, 1, 2, 3, 6)
	anyones.Votes[4].Signature = proof.Signature{1}

	return []checkpointCase{
		valid("the genesis", rounds[0].Checkpoint()),
		valid("five votes", first.Sign(header, 0, 2, 3, 5, 6)),
		valid("seven votes", first.Sign(header, 0, 1, 2, 3, 4, 5, 6)),
		valid("an epoch's last round", rounds[4].Checkpoint()),
		valid("an epoch's last round, with its handover known", rounds[4].Checkpoint(), known),
		valid("the next epoch", rounds[5].Checkpoint(), known),
		valid("the next epoch, with a repeated handover", rounds[5].Checkpoint(), known, known),
		invalid("another genesis", proof.Checkpoint{Header: edit(0, func(h *proof.Header) { h.Leaves++ })}),
		invalid("the genesis with votes", first.Sign(rounds[0].Header)),
		invalid("no votes", proof.Checkpoint{Header: header}),
		invalid("four votes", first.Sign(header, 0, 1, 2, 3)),
		invalid("one certifier twice", first.Sign(header, 0, 1, 2, 3, 3)),
		invalid("votes out of order", first.Sign(header, 1, 0, 2, 3, 4)),
		invalid("a vote for another header", mixed),
		invalid("another committee", strangers.Sign(header)),
		invalid("another network, with the same keys", first.Sign(edit(2, func(h *proof.Header) { h.Network[0]++ }))),
		raw("a spare vote is bad", changed(first.Sign(header, 0, 1, 2, 3, 4, 5).Append(nil), -20)),
		raw("an eighth seat", changed(first.Sign(header, 0, 1, 2, 3, 6).Append(nil), -65)),
		raw("another ballot", changed(good, proof.HeaderSize+15)),
		raw("another root", changed(good, 90)),
		raw("unknown version", changed(good, 0)),
		raw("cut short", good[:len(good)-1]),
		raw("a byte left over", longer(good)),
		invalid("the next epoch, without its handover", rounds[5].Checkpoint()),
		invalid("the next epoch, signed by the retired committee", first.Sign(rounds[5].Header), known),
		invalid("the retired committee goes on in its own epoch", first.Sign(edit(5, func(h *proof.Header) { h.Epoch = 0 })), known),
		invalid("the retired committee signs another last round", first.Sign(edit(4, func(h *proof.Header) { h.Time++ })), known),
		invalid("the new committee signs an old round", second.Sign(edit(4, func(h *proof.Header) { h.Epoch = 1 })), known),
		invalid("a second handover from one epoch", rounds[5].Checkpoint(), known, rival.Append(nil)),
		invalid("a handover to a committee that is not named", strangers.Sign(rounds[5].Header), unnamed.Append(nil)),
		invalid("a handover to a committee with one key twice", twins.Sign(rounds[5].Header), doubled.Append(nil)),
		valid("a committee with a key of small order, which does not vote", second.Sign(rounds[5].Header), open.Append(nil)),
		invalid("a vote by a key of small order", anyones, open.Append(nil)),
	}
}

type consistencyCase struct {
	verdict
	Handovers []proof.HexBytes `json:"handovers"`
	Proof     proof.HexBytes   `json:"proof"`
	Span      span             `json:"answer,omitzero"`
}

type span struct {
	From     uint64     `json:"from"`
	To       uint64     `json:"to"`
	FromRoot proof.Hash `json:"from_root"`
	ToRoot   proof.Hash `json:"to_root"`
}

func spanOf(from, to proof.Header) span { return span{from.Round, to.Round, from.Root, to.Root} }

func TestConsistency(t *testing.T) {
	run(t, "consistency.json", consistencyCases(), func(t *testing.T, v *proof.Verifier, c consistencyCase) error {
		if err := learn(v, c.Handovers); err != nil {
			t.Fatal(err)
		}
		p, err := proof.ParseConsistency(c.Proof)
		if err != nil {
			return err
		}
		if got := spanOf(p.From, p.To.Header); c.Valid && got != c.Span {
			t.Errorf("the answer is %+v", got)
		}
		return v.VerifyConsistency(p)
	})
}

func consistencyCases() []consistencyCase {
	valid := func(name string, from, to uint64) consistencyCase {
		p := world().Consistency(from, to)
		return consistencyCase{verdict{Name: name, Valid: true}, handovers()[:p.To.Epoch], p.Append(nil), spanOf(p.From, p.To.Header)}
	}
	invalid := func(name string, from, to uint64, change func(*proof.Consistency)) consistencyCase {
		p := world().Consistency(from, to)
		change(&p)
		return consistencyCase{verdict{Name: name}, handovers()[:p.To.Epoch], p.Append(nil), span{}}
	}
	// resigned has the committee certify a round whose history holds the changed From.
	resigned := func(p *proof.Consistency) {
		p.To.History = proof.HistoryLeaf(p.From.Hash())
		for _, left := range p.Path {
			p.To.History = proof.HistoryNode(left, p.To.History)
		}
		p.To = chaintest.NewKeys("vectors").Sign(p.To.Header)
	}
	return []consistencyCase{
		valid("the genesis to itself", 0, 0),
		valid("a round to itself", 3, 3),
		valid("the genesis to round 1", 0, 1),
		valid("neighbours", 12, 13),
		valid("to a power of two", 5, 8),
		valid("along the right edge", 9, 11),
		valid("across a handover", 2, 13),
		invalid("another earlier root", 2, 13, func(p *proof.Consistency) { p.From.Root[0]++ }),
		invalid("another earlier round number", 2, 13, func(p *proof.Consistency) { p.From.Round++ }),
		invalid("another hash on the path", 2, 13, func(p *proof.Consistency) { p.Path[2][0]++ }),
		invalid("a short path", 2, 13, func(p *proof.Consistency) { p.Path = p.Path[:3] }),
		invalid("a long path", 2, 13, func(p *proof.Consistency) { p.Path = append(p.Path, proof.Hash{}) }),
		invalid("four votes", 2, 13, func(p *proof.Consistency) { p.To.Votes = p.To.Votes[:4] }),
		invalid("one round with two headers", 3, 3, func(p *proof.Consistency) { p.From.Time++ }),
		invalid("a round to itself, with a path", 3, 3, func(p *proof.Consistency) { p.Path = []proof.Hash{{}} }),
		invalid("backwards", 3, 3, func(p *proof.Consistency) { p.From = world().Rounds[4].Header }),
		invalid("certified, but the earlier round has another history", 2, 3, func(p *proof.Consistency) { p.From.History[0]++; resigned(p) }),
		invalid("certified, but from another network", 2, 3, func(p *proof.Consistency) { p.From.Network[0]++; resigned(p) }),
		invalid("certified, but from another genesis", 0, 1, func(p *proof.Consistency) { p.From.Leaves++; resigned(p) }),
	}
}
