package rounds

import (
	"cmp"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/proof"
)

// maxServing bounds the reads that run for others, which must not slow the replica's own rounds.
const maxServing = 64

// serve answers questions about certified rounds.
func (k *Keeper) serve(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.LatestRequest:
		k.env.Send(from.Name, &wire.Latest{ID: m.ID, Round: k.latest, Handovers: k.Handovers()})
	case *wire.RoundsRequest:
		reply, reader := &wire.Rounds{ID: m.ID, Latest: k.Number()}, k.reader()
		k.reply(from, reply, func() error { return reader.Rounds(reply, m) })
	case *wire.ConsistencyRequest:
		reply, reader := &wire.Consistency{ID: m.ID, Error: wire.Busy}, k.reader()
		k.reply(from, reply, func() error { return reader.Consistency(reply, m) })
	}
}

func (k *Keeper) reader() Reader { return Reader{k.history, k.judge, k.Number()} }

// Reader answers from a history. It ties to round Latest what would not be believed alone.
type Reader struct {
	History *history.Store
	Judge   *trust.Judge
	Latest  uint64
}

// Rounds fills in the answer to m. After an error, that has what could be read.
func (r Reader) Rounds(reply *wire.Rounds, m *wire.RoundsRequest) (err error) {
	for n := m.From; err == nil && n <= r.Latest && len(reply.Rounds) < min(m.Count, wire.MaxRounds); n++ {
		var round chain.Round
		round, err = r.History.Get(n)
		if err == nil {
			reply.Rounds = append(reply.Rounds, round)
		}
	}
	if len(reply.Rounds) == 0 {
		return err
	}
	if m.Top != 0 {
		return cmp.Or(err, r.keepHeaders(reply, m.Top))
	}
	tie, tieErr := r.tie(reply.Rounds[len(reply.Rounds)-1].Checkpoint())
	reply.Tie = tie
	return cmp.Or(err, tieErr)
}

// keepHeaders cuts an answer's rounds down to their headers, and ties the last to round top.
func (r Reader) keepHeaders(reply *wire.Rounds, top uint64) error {
	for _, round := range reply.Rounds {
		reply.Headers = append(reply.Headers, round.Header)
	}
	reply.Rounds = nil
	tie, err := r.History.Consistency(reply.Headers[len(reply.Headers)-1].Round, top)
	if err == nil {
		reply.Tie = &tie
	}
	return err
}

// Consistency fills in the answer to m.
func (r Reader) Consistency(reply *wire.Consistency, m *wire.ConsistencyRequest) (err error) {
	reply.Proof, err = r.History.Consistency(m.From, m.To)
	if err == nil {
		reply.Tie, err = r.tie(reply.Proof.To)
	}
	reply.Error = wire.ErrorText(err)
	return err
}

func (r Reader) tie(c proof.Checkpoint) (*proof.Consistency, error) {
	if c.Round >= r.Latest || !r.Judge.NeedsTie(c) {
		return nil, nil
	}
	tie, err := r.History.Consistency(c.Round, r.Latest)
	if err != nil {
		return nil, err
	}
	return &tie, nil
}

// reply sends m once fill has completed it, or as it is if too many reads run.
func (k *Keeper) reply(to roster.Node, m any, fill func() error) {
	if k.serving >= maxServing {
		k.env.Send(to.Name, m)
		return
	}
	k.serving++
	k.env.Go(func() { _ = fill() }, func() { // the history notes any damage, and m says what is missing
		k.serving--
		k.env.Send(to.Name, m)
	})
}
