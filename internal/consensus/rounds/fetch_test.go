package rounds

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

var benchShards = flag.Int("shards", 32, "the shards in BenchmarkJoin's cuts")

// oldNetwork has round trips of 30 to 36 ms.
func oldNetwork() *simloop.World {
	w := simloop.New(1, simloop.Options{Shards: 1, Replicas: 5})
	w.Latency = simloop.Span{Min: 15 * time.Millisecond, Max: 18 * time.Millisecond}
	return w
}

// longChain returns busy rounds, of which only the last has its roots.
func longChain(length uint64, shards int) *chaintest.Chain {
	c, rng := chaintest.New("net", proof.EmptyRoots(), 0), rand.New(rand.NewPCG(1, 1))
	c.Keys = seatAll(oldNetwork(), c, nil)
	c.Network.Committee = c.Keys.Committee()
	for n, cut := uint64(1), proof.EvenCut(shards); n <= length; n++ {
		cut = c.AddCut(chaintest.Move(cut, 20, rng), &proof.Roots{chaintest.Hash(n)}, n).Cut
		if n < length {
			c.Rounds[n].Roots = nil
		}
	}
	return c
}

// join starts a replica with no rounds, beside four of which some are down. It returns how long it took to store them all, and how many it was sent.
func join(t testing.TB, c *chaintest.Chain, down int) (took time.Duration, sent int) {
	w := oldNetwork()
	seatAll(w, c, new([]proof.Handover))
	for _, n := range w.Roster.Replicas(0)[1+down:] {
		var self *simloop.Node
		self = w.AddStub(n.Name, func(from roster.Node, m any) {
			if m, ok := m.(*wire.RoundsRequest); ok {
				rounds := c.Rounds[m.From:min(int(m.From)+m.Count, len(c.Rounds))]
				sent += len(rounds)
				self.Env.Send(from.Name, &wire.Rounds{Rounds: rounds})
			}
		})
	}
	k := startTicking(w, "aggregator-0-0", c, 250*time.Millisecond)
	if !w.RunUntil(time.Hour, func() bool { return k.Latest().Header == c.Latest().Header }) {
		t.Fatalf("it stopped at round %d: %v", k.Number(), w.Err())
	}
	return w.Elapsed(), sent
}

func TestANewReplicaNeedsNoRoundTripForEachMessageOfRounds(t *testing.T) {
	const messages = 160
	c := longChain(messages*wire.MaxRounds, 1)
	for down := range 2 {
		took, sent := join(t, c, down)
		if took > messages*30*time.Millisecond/3 || sent > len(c.Rounds)*11/10 {
			t.Errorf("with %d peers down, %d rounds took %v, and %d were sent", down, len(c.Rounds), took, sent)
		}
	}
}

// BenchmarkJoin gives the work of fetching, verifying and storing a round, and the rate that the link alone would allow.
func BenchmarkJoin(b *testing.B) {
	const length = 200_000
	c := longChain(length, *benchShards)
	var took time.Duration
	for b.Loop() {
		took, _ = join(b, c, 0)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*length), "ns/round")
	b.ReportMetric(length/took.Seconds(), "rounds/simulated-s")
}

func TestAReplicaThatHearsNoSequencerHasEachRoundWithinATick(t *testing.T) {
	const tick = 250 * time.Millisecond
	w, whole := oldNetwork(), chaintest.New("net", proof.EmptyRoots(), 0)
	whole.Keys = seatAll(oldNetwork(), whole, nil)
	whole.Network.Committee = whole.Keys.Committee()
	seatAll(w, whole, new([]proof.Handover))
	for _, n := range w.Roster.Replicas(0)[1:] {
		var self *simloop.Node
		self = w.AddStub(n.Name, func(from roster.Node, m any) {
			if m, ok := m.(*wire.RoundsRequest); ok && int(m.From) < len(whole.Rounds) {
				self.Env.Send(from.Name, &wire.Rounds{Rounds: whole.Rounds[m.From:]})
			}
		})
	}
	k := startTicking(w, "aggregator-0-0", whole, tick)
	for n := uint64(1); n <= 12; n++ {
		whole.AddCut(proof.EvenCut(1), proof.EmptyRoots(), 0)
		if w.Run(tick + 100*time.Millisecond); n > 3 && k.Number() != n {
			t.Fatalf("it has round %d, and not %d", k.Number(), n)
		}
		w.Run(time.Second - tick - 100*time.Millisecond)
	}
}
