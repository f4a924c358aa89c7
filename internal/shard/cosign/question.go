package cosign

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// Question is the leader's half: it gets one step cosigned. It goes by the
// present roster, as the voters do, so it opens again if its signer is moved.
type Question struct {
	env       loop.Env
	request   *Request
	signer    roster.Node
	signature proof.Signature
}

// Ask asks the followers about a step.
func Ask(env loop.Env, step wire.StepID, p attest.Passage, sequencer string) *Question {
	q := &Question{env: env, request: &Request{step, p, sequencer}}
	q.Repeat()
	return q
}

// Repeat asks again, unless the question is settled.
func (q *Question) Repeat() {
	if !q.Settled() {
		loop.Broadcast(q.env, q.followers(), q.request)
	}
}

// Take takes a follower's answer, and reports whether that has settled the question.
func (q *Question) Take(from roster.Node, m *Answer) bool {
	p := q.request.Passage
	if q.Settled() || from.Shard != p.From.Shard || !p.SignedBy(q.env.Network.ID, from, m.Signature) {
		return false
	}
	q.signer, q.signature = from, m.Signature
	return q.Settled()
}

// Settled reports whether a follower has signed. None need, in a shard of one or for a step that takes nothing.
func (q *Question) Settled() bool {
	p := q.request.Passage
	return p.To == p.From.Position || q.env.Roster().Lists(q.signer.Name, q.signer.Key) || len(q.followers()) == 0
}

// Cosignature returns the follower's, or zero.
func (q *Question) Cosignature() wire.Cosignature {
	return wire.Cosignature{Replica: uint8(q.signer.Index), Signature: q.signature}
}

func (q *Question) followers() []roster.Node {
	return roster.Except(q.env.Roster().Replicas(q.request.Passage.From.Shard), q.env.Name)
}
