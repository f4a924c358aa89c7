package rounds

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// startKeeper runs a keeper alone, as a replica whose network file lists no handover.
func startKeeper(w *simloop.World, name string, c *chaintest.Chain) *Keeper {
	return startTicking(w, name, c, 100*time.Millisecond)
}

func startTicking(w *simloop.World, name string, c *chaintest.Chain, tick time.Duration) (k *Keeper) {
	w.Add(name, func(env loop.Env) (_ loop.Handler, err error) {
		env.Network, env.Shape = c.Network, proof.Standard
		k, err = Open(env, Config{Genesis: c.Rounds[0].Block, TickEvery: tick, Changed: func() {}, Damaged: func() {}})
		loop.Every(env, tick, func() { k.Tick() })
		return k, err
	})
	return k
}

// seatAll gives the chain the keys of the world's certifiers, who answer for it.
func seatAll(w *simloop.World, c *chaintest.Chain, handovers *[]proof.Handover) (keys chaintest.Keys) {
	for _, n := range w.Roster.Certifiers() {
		keys[n.Index] = w.Keys[n.Name]
		var self *simloop.Node
		self = w.AddStub(n.Name, func(from roster.Node, m any) {
			if m, ok := m.(*wire.LatestRequest); ok {
				self.Env.Send(from.Name, &wire.Latest{ID: m.ID, Round: c.Latest(), Handovers: *handovers})
			}
		})
	}
	return keys
}

// The epoch is many messages long, so no chain of parents reaches its handover. The
// first replica is given paths, and the second gets them from the first. A third lies all along.
func TestANewReplicaCrossesALongFinishedEpochAndStoresNoForgery(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 3})
	honest, forged := chaintest.New("net", proof.EmptyRoots(), 0), chaintest.New("net", proof.EmptyRoots(), 0)
	var handovers []proof.Handover
	sitting := seatAll(w, honest, &handovers)
	forged.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 1}}).Roots(), 1)
	for range 3 * wire.MaxRounds {
		honest.Idle()
	}
	handover, _ := honest.HandOver(sitting).Handover()
	handovers = append(handovers, handover)
	last := honest.Idle().Header
	falseTie := honest.Consistency(1, last.Round)
	falseTie.From = forged.Latest().Header
	liar := w.AddStub("aggregator-0-2", nil)
	loop.Every(liar.Env, 50*time.Millisecond, func() {
		loop.Broadcast(liar.Env, w.Roster.Replicas(0), &wire.Rounds{Rounds: forged.Rounds[1:], Tie: &falseTie})
	})

	first := startKeeper(w, "aggregator-0-0", honest)
	w.Run(2 * time.Second)
	if first.Number() != 0 {
		t.Fatalf("it stored %d rounds that nothing ties to the handover", first.Number())
	}
	for from := uint64(1); from < last.Round; from += wire.MaxRounds {
		to := min(from+wire.MaxRounds-1, last.Round)
		liar.Env.Send("aggregator-0-0", &wire.Rounds{Rounds: honest.Rounds[from : to+1], Tie: new(honest.Consistency(to, last.Round))})
		w.Run(time.Second)
	}
	second := startKeeper(w, "aggregator-0-1", honest)
	w.Run(5 * time.Second)
	if first.Latest().Header != last || second.Latest().Header != last || w.Err() != nil {
		t.Fatalf("the replicas are at rounds %d and %d of %d: %v", first.Number(), second.Number(), last.Round, w.Err())
	}
}

// It has no peer to ask again, so it must keep the round until that is believed.
func TestALoneReplicaStoresTheLastRoundThatADepartingSeatSigned(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 1})
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	c.Keys = seatAll(w, chaintest.New("net", proof.EmptyRoots(), 0), new([]proof.Handover))
	c.Keys[0] = chaintest.Key("departing")
	c.Network.Committee = c.Keys.Committee()
	k := startKeeper(w, "aggregator-0-0", c)
	for _, round := range []chain.Round{c.Idle(), c.Idle()} {
		k.Learn(round)
	}
	w.Run(time.Second)
	if k.Latest().Header != c.Latest().Header {
		t.Fatalf("it is at round %d of 2", k.Number())
	}
}

// Its roster was as old as its network file when it took the forgery, which is longer than the true history.
func TestAReplicaStopsWhenAHandoverRulesOutARoundThatItStored(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 1})
	honest, forged := chaintest.New("net", proof.EmptyRoots(), 0), chaintest.New("net", proof.EmptyRoots(), 0)
	var handovers []proof.Handover
	honest.Keys = seatAll(w, honest, &handovers)
	honest.Network.Committee, forged.Keys = honest.Keys.Committee(), honest.Keys
	k := startKeeper(w, "aggregator-0-0", honest)
	for range 5 {
		k.Learn(forged.Idle())
	}
	w.Run(time.Second)
	if k.Number() != 5 || w.Err() != nil {
		t.Fatalf("it is at round %d: %v", k.Number(), w.Err())
	}
	next := honest.Keys
	next[0] = chaintest.Key("newcomer")
	handover, _ := honest.HandOver(next).Handover()
	handovers = append(handovers, handover)
	w.Run(5 * time.Second)
	if err := w.Err(); err == nil || !strings.Contains(err.Error(), "retired keys") {
		t.Fatalf("it goes on with round %d: %v", k.Number(), err)
	}
}
