package rounds

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The network file predates both handovers, and the first is damaged on the replica's disk.
func TestAReplicaWorksWithoutADamagedHandoverAndThenMendsIt(t *testing.T) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	var handovers []proof.Handover
	for _, name := range []string{"second", "third"} {
		handover, _ := c.HandOver(chaintest.NewKeys(name)).Handover()
		handovers = append(handovers, handover)
		for range 20 {
			c.Idle()
		}
	}
	w, peersAnswer := simloop.New(1, simloop.Options{Shards: 1, Replicas: 3}), false
	for _, n := range append(w.Roster.Certifiers(), w.Roster.Replicas(0)[1:]...) {
		var self *simloop.Node
		self = w.AddStub(n.Name, func(from roster.Node, m any) {
			switch m := m.(type) {
			case *wire.LatestRequest:
				self.Env.Send(from.Name, &wire.Latest{ID: m.ID, Round: c.Latest(), Handovers: handovers})
			case *wire.RoundsRequest:
				if peersAnswer && m.From == 1 {
					self.Env.Send(from.Name, &wire.Rounds{Rounds: c.Rounds[1:2]})
				}
			}
		})
	}
	var k *Keeper
	const tick = 250 * time.Millisecond
	replica := w.AddStopped("aggregator-0-0", func(env loop.Env) (_ loop.Handler, err error) {
		env.Network, env.Shape = c.Network, proof.Standard
		k, err = Open(env, Config{Genesis: c.Rounds[0].Block, TickEvery: tick, Changed: func() {}, Damaged: func() {}})
		loop.Every(env, tick, func() { k.Tick() })
		return k, err
	})
	files, err := disk.Sub(replica.Disk, Dir)
	if err != nil {
		t.Fatal(err)
	}
	stored, err := history.Open(files, c.Rounds[0].Block)
	if err != nil || stored.Append(c.Rounds...) != nil || replica.Disk.FlipBit(Dir+"/"+history.RoundsFile, 8*100) != nil {
		t.Fatalf("cannot make the damaged history: %v", err)
	}

	replica.Restart()
	if !w.RunUntil(10*time.Second, k.Complete) || len(k.Handovers()) != 2 || k.Latest().Header != c.Latest().Header {
		t.Fatalf("complete: %v, at round %d with %d handovers: %v", k.Complete(), k.Number(), len(k.Handovers()), w.Err())
	}
	if _, err := k.Get(1); !IsDamage(err) {
		t.Fatalf("the handover's round gave %v", err)
	}
	peersAnswer = true
	w.Run(2 * time.Second)
	if _, err := k.Get(1); err != nil {
		t.Fatal(err)
	}
}
