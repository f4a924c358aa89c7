package check

import (
	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/proof"
)

const rootsSize = proof.Subtrees * proof.HashSize

// carrier proves what became of the spends that a shard accepted, for the gateways, while that shard is down.
type carrier struct {
	// Anyone can look any state up, so those questions must not hold up the ones about accepted spends.
	owed, others errands[*wire.Carry]
}

func newCarrier(env loop.Env, kept *stash.Stash) *carrier {
	queue := errands[*wire.Carry]{loop: env, whenReady: kept.WhenLoaded, prepare: func(requests []errand[*wire.Carry]) func() {
		parts := kept.Parts()
		return func() { answerCarries(env.Shape, parts, requests) }
	}}
	return &carrier{queue, queue}
}

func (c *carrier) onCarry(from roster.Node, m *wire.Carry) {
	queue := &c.others
	if m.Since != 0 {
		queue = &c.owed
	}
	if m.Roots != nil {
		queue.add(from.Name, m, len(m.Data)+rootsSize)
	}
}

// answerCarries is a job.
func answerCarries(shape proof.Shape, parts []carry.Part, requests []errand[*wire.Carry]) {
	type question struct {
		request int
		given   int // the progress that came with it, or -1 if the gateway has yet to hear that a seat knows its state
	}
	var asks []carry.Ask
	var questions []question
	for i, q := range requests {
		for id, given := range wire.Branches(q.message.Data) {
			root := q.message.Roots[id[0]]
			if d, err := branch.ParseDescent(shape, id, root, given); err == nil {
				asks, questions = append(asks, carry.Ask{ID: id, Descent: d, Since: q.message.Since}), append(questions, question{i, d.Progress()})
			} else if len(given) == 0 && carry.Has(parts, &id) {
				asks, questions = append(asks, carry.Ask{ID: id, Descent: branch.NewDescent(shape, id, root)}), append(questions, question{i, -1})
			}
		}
	}
	carry.Carry(shape, parts, asks)
	var answer *wire.Carried
	for i, a := range asks {
		q := &requests[questions[i].request]
		if a.Progress() <= questions[i].given {
			continue
		}
		if len(q.answers) == 0 || len(answer.Data) >= wire.MaxCarryBytes {
			answer = &wire.Carried{Round: q.message.Round}
			q.answers = append(q.answers, answer)
		}
		answer.Data = wire.AppendBranch(answer.Data, a.ID, a.Bytes())
	}
}
