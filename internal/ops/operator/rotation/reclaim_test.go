package rotation

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

func withKeys(nodes []roster.Node) []roster.Node {
	for i := range nodes {
		nodes[i].Key, nodes[i].Address = unheldKey(), "127.0.0.1:1"
	}
	return nodes
}

// mischief returns a well-formed roster that a thief could sign after r.
func mischief(random *rand.Rand, r *roster.Roster) *roster.Roster {
	next := r.Next()
	pick := func() *roster.Node { return &next.Nodes[random.IntN(len(next.Nodes))] }
	shards := next.Shards()
	shard := shards[random.IntN(len(shards))]
	switch random.IntN(9) {
	case 0:
		for name, n := pick().Name, random.IntN(roster.MaxFormerKeys); n >= 0; n-- {
			next.Rekey(name, unheldKey())
		}
	case 1:
		a, b := pick(), pick()
		a.Key, b.Key = b.Key, a.Key
	case 2:
		child := shards[len(shards)-1] + 1
		next.Splits = append(next.Splits, roster.Split{Parent: shard, Shard: child, First: uint8(random.IntN(256))})
		next.Nodes = append(next.Nodes, withKeys(roster.NewReplicas(child, 0, 1+random.IntN(5)))...)
	case 3:
		have := len(next.Replicas(shard))
		next.Nodes = append(next.Nodes, withKeys(roster.NewReplicas(shard, have, have+2))...)
	case 4:
		next.Nodes = append(next.Nodes, withKeys([]roster.Node{roster.NewNode(roster.Gateway, 0, len(next.Gateways()))})...)
	case 5:
		next.Remove(pick().Name)
	case 6:
		next.Nodes = slices.DeleteFunc(next.Nodes, func(n roster.Node) bool { return n.Role >= roster.Gateway })
	case 7:
		next.SetRestart(roster.Restart{Shard: shard, At: proof.Position{Term: 1 + random.Uint64N(100), Index: 1}})
	case 8:
		next.Archive = "elsewhere"
	}
	if next.Check() != nil {
		return r
	}
	return next
}

// possibleShards returns the first and last subtree of each shard that a roster of mischief
// could bring about. It does not ask the code under test, which could then drop any shard.
func possibleShards(r *roster.Roster) map[uint16][2]uint8 {
	shards := map[uint16][2]uint8{0: {0, 127}, 1: {128, 255}}
	for _, s := range r.Splits {
		if parent := shards[s.Parent]; parent[0] < s.First && s.First <= parent[1] {
			shards[s.Shard] = [2]uint8{s.First, parent[1]}
		}
	}
	return shards
}

func TestWhateverAThiefSignedTheOperatorGetsItsNodesBack(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
		f := &findings{own: own, genesis: proof.EvenCut(2)}
		f.seen.Latest.Cut = proof.EvenCut(2)
		f.seen.Latest.Cut[1].Term = 50
		f.held = own
		for range random.IntN(30) {
			f.held = mischief(random, f.held)
		}
		self, _ := own.Node(roster.OperatorName)
		trust := config.Trust{Key: proof.PublicKey(self.Key)}.Next(proof.PublicKey(unheldKey()))

		first := f.reclaim(trust)
		if err := first.Check(); err != nil || first.Version != f.held.Version+1 || first.Archive != "" || len(first.Awaited(f.seen.Latest.Cut)) > 0 {
			t.Fatalf("seed %d: %v in %+v", seed, err, first)
		}
		last := first.Next()
		for _, n := range operator.StrangersIn(first.Aggregators(), own) {
			if mine, listed := own.Node(n.Name); listed {
				last.Reinstate(mine)
			} else {
				last.Rekey(n.Name, unheldKey())
			}
		}
		if err := errors.Join(last.Check(), first.CheckSuccessor(last)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, n := range own.Servers() {
			if !last.Lists(n.Name, n.Key) {
				t.Fatalf("seed %d: %s has not got its name back", seed, n.Name)
			}
		}
		if len(last.ServingGateways()) != 2 || !last.Lists(roster.OperatorName, ed25519.PublicKey(trust.Key[:])) {
			t.Fatalf("seed %d: a stranger is left in %+v", seed, last)
		}
		for _, held := range []*roster.Roster{f.held, own} {
			for shard := range possibleShards(held) {
				theirs, _ := held.RestartOf(shard)
				kept, _ := last.RestartOf(shard)
				if len(last.Replicas(shard)) < len(held.Replicas(shard)) || !theirs.Awaits(f.seen.Latest.Cut) && kept.At.Term < theirs.At.Term {
					t.Fatalf("seed %d: shard %d has lost replicas, or a restart", seed, shard)
				}
			}
		}
	}
}

// A thief's leader can split its shard into any number, and need not list the result.
func TestEveryCertifiedShardKeepsAPlace(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	held := own.Next()
	held.Splits = []roster.Split{{Shard: 1000, First: 128}}
	held.Nodes = append(held.Nodes, withKeys(roster.NewReplicas(1000, 0, 3))...)
	f := &findings{own: own, held: held, genesis: proof.EvenCut(1)}
	f.seen.Latest.Cut = proof.Cut{{Shard: 0, Last: 63}, {Shard: 7, First: 64, Last: 127}, {Shard: 1000, First: 128, Last: 255}}

	first := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
	if err := first.Check(); err != nil {
		t.Fatal(err)
	}
	for _, span := range f.seen.Latest.Cut[1:] {
		if origin, _ := first.Origin(span.Shard); origin.First != span.First || len(first.Replicas(span.Shard)) == 0 {
			t.Errorf("shard %d has the origin %+v and the replicas %v", span.Shard, origin, first.Replicas(span.Shard))
		}
	}
}

func TestASplitThatAnotherOvertookIsNotWaitedFor(t *testing.T) {
	cut := proof.Cut{{Shard: 0, Last: 63}, {Shard: 1, First: 64, Last: 255}}
	r := &roster.Roster{Splits: []roster.Split{{Shard: 1, First: 64}, {Shard: 2, First: 128}, {Parent: 2, Shard: 3, First: 200}}}
	if awaited := roster.AwaitedSplits(r.Splits, cut); len(awaited) > 0 {
		t.Errorf("it waits for %+v", awaited)
	}
	possible := []roster.Split{{Parent: 1, Shard: 4, First: 100}, {Parent: 4, Shard: 5, First: 255}}
	if awaited := roster.AwaitedSplits(slices.Concat(r.Splits, possible), cut); !slices.Equal(awaited, possible) {
		t.Errorf("it waits for %+v", awaited)
	}
}

func TestARotationKeepsNoReleaseThatWouldRefuseTheOperatorsCommands(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	running := roster.Release{Program: upgrade.Own(), Format: upgrade.Own().NewestFormat, Round: 7}
	for _, stolen := range []roster.Release{{Program: roster.Program{Protocol: 99}}, {Program: running.Program, Format: 99}} {
		thiefs := own.Next()
		own.Release, thiefs.Release = running, stolen
		f := &findings{own: own, genesis: proof.EvenCut(1), held: thiefs}
		f.seen.Latest.Cut = f.genesis
		if got := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())}).Release; got.Round != running.Round {
			t.Errorf("the release is %+v: %v", got, upgrade.CheckCommand(got, false))
		}
	}
}

func TestAShardThatWasBornAfterTheOperatorDroppedItIsListedAgain(t *testing.T) {
	own := &roster.Roster{Version: 3, Nodes: withKeys(roster.Members(1, 3, 1)), Cancelled: []uint16{1}}
	f := &findings{own: own, genesis: proof.EvenCut(1), held: own}
	f.seen.Latest.Cut = proof.EvenCut(2)
	next := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
	if origin, _ := next.Origin(1); next.Check() != nil || next.CallsOff(1) || origin.First != 128 || len(next.Replicas(1)) == 0 {
		t.Fatalf("the roster is %+v (%v)", next, next.Check())
	}
}
