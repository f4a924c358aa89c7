package rotation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// firstRosterAfter returns the new key's first roster, if each certifier holds these under a former key.
func firstRosterAfter(own *roster.Roster, held []*roster.Roster) (*roster.Roster, *findings) {
	f := &findings{own: own, genesis: proof.EvenCut(2)}
	f.latest.Cut = proof.EvenCut(2)
	f.latest.Cut[1].Term = 50
	var answers []heldRoster
	for seat, r := range held {
		answers = append(answers, heldRoster{r, roster.NewNode(roster.Certifier, 0, seat), true})
	}
	f.weigh(answers)
	f.rosters = append(f.rosters, own)
	self, _ := own.Node(roster.OperatorName)
	return f.reclaim(config.Trust{Key: proof.PublicKey(self.Key)}.Next(proof.PublicKey(unheldKey()))), f
}

func TestAFormerKeyAndTwoLiarsAddNothingToARotation(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
		lie := own
		for range 8 {
			lie = mischief(random, lie)
		}
		first, f := firstRosterAfter(own, []*roster.Roster{lie, lie, own, own, own, own, own})
		same := slices.EqualFunc(first.Servers(), own.Servers(), func(a, b roster.Node) bool { return a.Name == b.Name && a.Key.Equal(b.Key) })
		if !same || len(first.Splits)+len(first.Restarts) > 0 || f.rosters[0].Archive != own.Archive || first.Check() != nil {
			t.Fatalf("seed %d: the liars' roster shows in %+v", seed, first)
		}
	}
}

func TestWhatThreeCertifiersListIsKeptInARotation(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
		var held []*roster.Roster
		chains := [2]*roster.Roster{own, own}
		for range roster.Seats {
			chain := &chains[random.IntN(4)/3]
			for range random.IntN(2) * random.IntN(8) {
				*chain = mischief(random, *chain)
			}
			held = append(held, *chain)
		}
		first, _ := firstRosterAfter(own, held)
		if err := first.Check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, r := range held {
			for shard := range possibleShards(r) {
				asMany := func(other *roster.Roster) bool {
					return slices.Equal(other.Splits, r.Splits) && len(other.Replicas(shard)) >= len(r.Replicas(shard))
				}
				if testimony(held).agree(asMany) && len(first.Replicas(shard)) < len(r.Replicas(shard)) {
					t.Fatalf("seed %d: shard %d has lost replicas", seed, shard)
				}
			}
		}
	}
}

func TestALyingReplicaAddsNoSplitToARotation(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
	lie := own.Next()
	lie.Splits = []roster.Split{{Parent: 1, Shard: 2, First: 200}}
	lie.Nodes = append(lie.Nodes, withKeys(roster.NewReplicas(2, 0, 3))...)
	for listing, want := range []bool{false, false, false, true} {
		answers := []heldRoster{{lie, own.Replicas(1)[0], true}}
		for seat, n := range own.Certifiers() {
			answers = append(answers, heldRoster{own, n, true})
			if seat < listing {
				answers[seat+1].Roster = lie
			}
		}
		f := &findings{own: own}
		f.weigh(answers)
		kept := slices.ContainsFunc(f.rosters, func(r *roster.Roster) bool { return len(r.Splits)+len(r.Replicas(2)) > 0 })
		if kept != want {
			t.Errorf("if %d certifiers list a replica's split, it is kept: %t", listing, kept)
		}
	}
}
