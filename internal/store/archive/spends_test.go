package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// record is a network of two shards, whose rounds are all archived. Its first bases are of round 1.
type record struct {
	*testing.T
	*Archive
	*chaintest.Chain
	memory  *buckettest.Memory
	leaves  []proof.Leaf // by round, then by ID
	spends  map[proof.Hash]spendbatch.Spend
	sources int
	// tallies keeps the runs' tallies. Without them, as in an earlier release's archive, spends must be dated by the rounds.
	tallies bool
}

func newRecord(t *testing.T) *record {
	r := &record{T: t, Chain: chaintest.New("archive", proof.EmptyRoots(), 0), memory: new(buckettest.Memory), spends: map[proof.Hash]spendbatch.Spend{}}
	r.Rounds[0].Cut = proof.EvenCut(2)
	var err error
	r.Archive, err = Claim(t.Context(), r.memory, r.Network.ID)
	must(t, err)
	r.certify()
	r.putBases(0, 255)
	return r
}

// certify adds a round with a new leaf in each of some subtrees.
func (r *record) certify(subtrees ...uint8) {
	parent := r.Latest()
	for _, subtree := range subtrees {
		r.leaves = append(r.leaves, r.leafIn(subtree, parent.Header.Round+1))
	}
	slices.SortFunc(r.leaves, proof.ChainOrder)
	round := r.Add(chaintest.NewTree(proof.Standard, slices.SortedFunc(slices.Values(r.leaves), byID)).Roots(), uint64(len(r.leaves)))
	_, err := r.PutRounds(r.Context(), parent.Header, []chain.Round{round})
	must(r.T, err)
}

// leafIn signs nothing, since no signature is checked here.
func (r *record) leafIn(subtree uint8, round uint64) proof.Leaf {
	for ; ; r.sources++ {
		spend := spendbatch.Spend(make([]byte, proof.SpendSize))
		copy(spend, sample[:])
		copy(spend[40:], fmt.Sprint(r.sources))
		if id := spend.StateID(); id[0] == subtree && r.spends[id] == nil {
			r.spends[id] = spend
			return proof.Leaf{ID: id, Payload: spend.Payload(), Round: round}
		}
	}
}

var sample = proof.SignSpend(proof.Hash{}, chaintest.Key("owner"), proof.Hash{}, proof.Hash{1})

func (r *record) putBases(first, last int) {
	for subtree := first; subtree <= last; subtree++ {
		own := slices.DeleteFunc(slices.Clone(r.leaves), func(leaf proof.Leaf) bool { return int(leaf.ID[0]) != subtree })
		slices.SortFunc(own, byID)
		_, err := r.PutBase(r.Context(), uint8(subtree), r.Latest().Header.Round, func(visit func([]proof.Leaf) error) error { return visit(own) })
		must(r.T, err)
	}
}

// putRun writes what a replica would, and returns the run and the error of its leaves.
func (r *record) putRun(shard uint16, first, last uint64) (Run, error) {
	run := Run{Link: Link{First: first, Last: last}, Shard: shard}
	var spends []spendbatch.Spend
	for _, leaf := range r.leaves {
		if uint16(leaf.ID[0]/128) == shard && first <= leaf.Round && leaf.Round <= last {
			run.Leaves, spends = append(run.Leaves, leaf), append(spends, r.spends[leaf.ID])
		}
	}
	_, err := r.PutRun(r.Context(), run, spends)
	for _, name := range r.memory.Names("tallies/") {
		if !r.tallies {
			r.lose(name)
		}
	}
	return run, err
}

func (r *record) run(shard uint16, first, last uint64) Run {
	run, err := r.putRun(shard, first, last)
	must(r.T, err)
	return run
}

func (r *record) lose(name string) { r.memory.Tamper(name, func([]byte) []byte { return nil }) }

// read checks every subtree against the newest round.
func (r *record) read() (damage []error, err error) {
	source, err := r.Source(r.Context(), Want{Round: r.Latest().Block, Last: 255, Shape: proof.Standard, Scratch: disk.NewMem()})
	if err == nil {
		err = source.Check(ignore)
	}
	if err != nil {
		return nil, err
	}
	for subtree := range proof.Subtrees { // as a new replica then does
		err = errors.Join(err, source.Scan(uint8(subtree), ignore(0)))
	}
	return source.Damage(), err
}

func TestTheSpendsOfAWriterThatLostItsRaceAddNothing(t *testing.T) {
	for _, basesPastIt := range []bool{false, true} {
		r := newRecord(t)
		r.certify(slices.Repeat([]uint8{7}, 30)...)
		r.run(0, 1, 2)
		if basesPastIt {
			r.putBases(0, 255)
		}
		r.certify()
		r.certify(200)
		r.run(1, 1, 4)
		if _, err := r.putRun(0, 1, 4); err == nil {
			t.Fatal("the second writer won")
		}
		for _, lost := range []string{"nothing", roundsSeries.name(2), roundsSeries.name(3)} {
			r.lose(lost)
			if damage, err := r.read(); err != nil || len(damage) > 0 {
				t.Errorf("with later bases %v, and %s lost: %v, %v", basesPastIt, lost, damage, err)
			}
		}
	}
}

// So few subtrees leave the ends of many rounds in doubt, and the other shard hides how many leaves each added.
func TestALostRunOfAnyShapeIsRebuiltFromItsSpends(t *testing.T) {
	for seed := range uint64(40) {
		r, rng := newRecord(t), rand.New(rand.NewPCG(seed, 1))
		r.certify(1) // the archive has no roots of the rounds before
		r.run(0, 1, 2)
		for range 8 {
			subtrees := make([]uint8, rng.IntN(5))
			for i := range subtrees {
				subtrees[i] = []uint8{3, 3, 200, []uint8{3, 4, 90}[seed%3]}[rng.IntN(4)]
			}
			r.certify(subtrees...)
		}
		r.run(1, 1, 10)
		r.lose(r.run(0, 3, 10).Name())
		if _, err := r.read(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// certifyThin is certify for several rounds, which are archived without their roots.
func (r *record) certifyThin(rounds ...[]uint8) {
	for _, subtrees := range rounds {
		parent := r.Latest()
		r.certify(subtrees...)
		round := r.Latest()
		r.lose(roundsSeries.name(round.Header.Round))
		round.Roots = nil
		_, err := r.PutRounds(r.Context(), parent.Header, []chain.Round{round})
		must(r.T, err)
	}
}

// Both shards add leaves, so only the other's runs show how each round's total divides.
func TestALostRunIsRebuiltThoughItsRoundsHaveNoRoots(t *testing.T) {
	for seed := range uint64(20) {
		r, rng := newRecord(t), rand.New(rand.NewPCG(seed, 2))
		r.certify(1)
		r.run(0, 1, 2)
		r.certifyThin([]uint8{3, 200}, []uint8{4, 200}, []uint8{5, 200}, []uint8{200})
		for range 4 {
			subtrees := make([]uint8, rng.IntN(5))
			for i := range subtrees {
				subtrees[i] = []uint8{3, 4, 90, 200}[rng.IntN(4)]
			}
			r.certifyThin(subtrees)
		}
		r.run(1, 1, 4)
		r.run(1, 5, 10)
		r.lose(r.run(0, 3, 10).Name())
		if _, err := r.read(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Neither shard's run is left to show how the totals divide.
func TestTwoShardsLostRunsAreRebuiltFromTheirSpendsAndTallies(t *testing.T) {
	r := newRecord(t)
	r.tallies = true
	r.certify(1)
	r.run(0, 1, 2)
	r.run(1, 1, 2)
	r.certifyThin([]uint8{3, 200}, []uint8{4, 200}, nil, []uint8{5, 6, 200}, []uint8{200})
	r.lose(r.run(0, 3, 7).Name())
	r.lose(r.run(1, 3, 7).Name())
	r.certifyThin([]uint8{200}, []uint8{3, 4, 201}) // a run whose leaves are all of its last round needs none
	r.lose(r.run(0, 8, 9).Name())
	r.lose(r.run(1, 8, 9).Name())
	_, err := r.read()
	must(t, err)
}

func TestAShardsLostRunIsNoDamageOnceItsOwnBasesArePastIt(t *testing.T) {
	r := newRecord(t)
	r.certify(5, 200)
	r.certify(6)
	r.run(1, 1, 2)
	r.lose(r.run(0, 1, 2).Name())
	r.run(0, 3, 3)
	if damage, err := r.read(); err != nil || len(damage) != 1 {
		t.Fatalf("while it is needed: %v, %v", damage, err)
	}
	r.putBases(0, 127)
	if damage, err := r.read(); err != nil || len(damage) > 0 {
		t.Errorf("once it is not: %v, %v", damage, err)
	}
}

func TestEveryKindOfObjectShowsHowFarTheNetworkGot(t *testing.T) {
	r := newRecord(t)
	want := func(round uint64, what string) {
		t.Helper()
		r.lose(roundsSeries.name(round))
		if got, err := r.NewestRound(t.Context(), []uint16{0, 1}); got != round || err != nil {
			t.Errorf("with %s of round %d: %d, %v", what, round, got, err)
		}
	}
	r.certify(200)
	r.lose(r.run(1, 1, 2).SpendsName())
	want(2, "leaves")
	r.certify(200)
	r.lose(r.run(1, 3, 3).Name())
	want(3, "spends")
	r.certify()
	r.putBases(9, 9)
	want(4, "a base")
	r.lose(labelName)
	if _, err := r.NewestRound(t.Context(), nil); err == nil {
		t.Error("a place with no archive has a newest round")
	}
}

func TestStagedWritesAreReadAtOnceAndMadeOnlyByCommit(t *testing.T) {
	r := newRecord(t)
	r.certify(5)
	r.certify(6)
	stored, before := r.Archive, r.memory.Names("")
	staged, rival := stored.Stage(disk.NewMem()), stored.Stage(disk.NewMem())
	r.Archive = rival.Archive
	r.run(0, 1, 2)
	r.Archive = staged.Archive
	r.run(0, 1, 3)
	if _, err := r.read(); err != nil || !slices.Equal(before, r.memory.Names("")) {
		t.Fatalf("before the commit: %v", err)
	}
	must(t, staged.Commit(t.Context()))
	must(t, staged.Commit(t.Context()))
	if err := rival.Commit(t.Context()); !errors.Is(err, ErrOvertaken) {
		t.Errorf("another run of that name: %v", err)
	}
	r.Archive = stored
	_, err := r.read()
	must(t, err)
}

// Neither shard's run is left to show how the totals divide.
func TestTwoShardsLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots(t *testing.T) {
	r := newRecord(t)
	r.certify(1)
	r.run(0, 1, 2)
	r.run(1, 1, 2)
	r.certifyThin([]uint8{3, 200}, []uint8{4, 200}, []uint8{5, 200}, []uint8{200})
	r.lose(r.run(0, 3, 6).Name())
	r.lose(r.run(1, 3, 6).Name())
	_, err := r.read()
	must(t, err)
}

// In a wide network every small run has three rounds, and a shard has few subtrees.
func TestAGatheredRunIsRebuiltFromItsSpends(t *testing.T) {
	for seed := range uint64(40) {
		r, rng := newRecord(t), rand.New(rand.NewPCG(seed, 1))
		subtrees, most := 1<<rng.IntN(4), []int{3, 10, 80}[rng.IntN(3)]
		for range 3 {
			added := []uint8{200}
			for range rng.IntN(most) {
				added = append(added, uint8(rng.IntN(subtrees)))
			}
			r.certify(added...)
		}
		r.run(1, 1, 4)
		r.lose(r.run(0, 1, 4).Name())
		if _, err := r.read(); err != nil {
			t.Errorf("seed %d, %d subtrees: %v", seed, subtrees, err)
		}
	}
}
