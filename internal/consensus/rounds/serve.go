package rounds

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// maxServing bounds the reads that run for others, which must not slow the replica's own rounds.
const maxServing = 64

// serve answers questions about certified rounds.
func (k *Keeper) serve(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.LatestRequest:
		k.env.Send(from.Name, &wire.Latest{ID: m.ID, Round: k.latest, Handovers: k.Handovers()})
	case *wire.RoundsRequest:
		reply := &wire.Rounds{ID: m.ID, Latest: k.Number()}
		k.reply(from, reply, func() error {
			for n := m.From; n <= reply.Latest && len(reply.Rounds) < min(m.Count, wire.MaxRounds); n++ {
				round, err := k.history.Get(n)
				if err != nil {
					return err
				}
				reply.Rounds = append(reply.Rounds, round)
			}
			return nil
		})
	case *wire.ConsistencyRequest:
		reply := &wire.Consistency{ID: m.ID, Error: wire.Busy}
		k.reply(from, reply, func() error {
			c, err := k.history.Consistency(m.From, m.To)
			reply.Proof, reply.Error = c, wire.ErrorText(err)
			return err
		})
	}
}

// reply sends m once fill has completed it, or as it is if too many reads run.
func (k *Keeper) reply(to roster.Node, m any, fill func() error) {
	if k.serving >= maxServing {
		k.env.Send(to.Name, m)
		return
	}
	k.serving++
	var err error
	k.env.Go(func() { err = fill() }, func() {
		k.serving--
		k.NoteDamage(err)
		k.env.Send(to.Name, m)
	})
}
