package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// Their spends are due in rounds that follow each other. One stuck shard costs the sound one 20 s.
func TestOpenTwoStuckShardsHoldTheOthersNoLongerThanOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.Hook = func(p *simloop.Packet) {
		_, part := p.Message.(*wire.SlicePart)
		from, _ := n.Roster.Node(p.From.Name)
		p.Drop = part && from.Shard != 0
	}
	var last []*request
	for shard := range uint16(2) {
		last = n.submit(slices.DeleteFunc(n.fresh(30), func(s proof.Spend) bool { return n.cut.Owner(s.StateID()[0]).Shard != 1+shard })...)
		n.await("they are marked", last, marked)
		round := n.round
		n.until("a round passes", func() bool { return n.round > round })
	}
	began, rounds := n.Elapsed(), time.Duration(last[0].markedFor-n.round)*n.Network.RoundLength
	n.until("both deadlines pass", func() bool { return n.round >= last[0].markedFor })
	held := n.Elapsed() - began - rounds
	known.Check(t, held <= 24*time.Second, "the rounds were held for %v", held)
}
