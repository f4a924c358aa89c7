package shard

import (
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// rememberedSpends takes 20 MiB, and loses under 1% of those of ten rounds ago at 150,000 a second.
const rememberedSpends = 1 << 22

// acceptedSpends has passes for the spends that the shard has lately accepted, through any gateway.
// Certified ones are added with their round, and those still in the log only once somebody asks.
type acceptedSpends struct {
	passes.Table
	upTo uint64 // the last entry of the log that it has taken
}

// usePass reports whether a question about a state may skip admission.
func (r *Replica) usePass(q passes.Question) bool {
	a, tail := &r.accepted, r.ledger.Tail()
	for i := len(tail) - 1; i >= 0 && tail[i].At.Index > a.upTo; i-- {
		a.GrantAll(tail[i].Leaves)
	}
	if len(tail) > 0 {
		a.upTo = tail[len(tail)-1].At.Index
	}
	return a.Use(q)
}

// answerInquiry tells a gateway which of the requests that it would refuse are about accepted spends.
func (r *Replica) answerInquiry(from roster.Node, m *wire.Inquiry) {
	answer := m.Answer(r.usePass)
	answer.Behind = r.ledger.StoppedReading()
	r.env.Send(from.Name, answer)
}
