package archive

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func (r *record) wantWhole(want uint64, when string) {
	r.Helper()
	if whole, err := r.LastWhole(r.Context(), r.Network); whole != want || err != nil {
		r.Errorf("%s, the last whole round is %d, want %d: %v", when, whole, want, err)
	}
}

func TestTheLastWholeRoundHasItsCertificateAndEveryShardsLeaves(t *testing.T) {
	r := newRecord(t)
	r.certify(3, 200)
	r.wantWhole(1, "with no leaves of round 2")
	r.run(0, 1, 2)
	r.wantWhole(1, "with one shard's")
	r.run(1, 1, 2)
	r.certify(3)
	r.certify(3)
	r.certify(3, 200)
	r.certify(3)
	r.run(0, 3, 6)
	r.wantWhole(4, "with a shard that was idle until round 5")
	_, err := r.PutRun(t.Context(), Run{Link: Link{3, 6, 6}, Shard: 1, Gap: true}, nil)
	must(t, err)
	r.wantWhole(4, "with a gap there")
	r.putBases(128, 255)
	r.wantWhole(6, "with bases past the gap")
	r.lose(roundsSeries.name(6))
	r.wantWhole(5, "with no certificate of round 6")
}

func TestADamagedRoundIsNoReasonToGiveUpLaterOnes(t *testing.T) {
	r := newRecord(t)
	r.certify(200)
	r.run(1, 1, 2)
	for range 4 {
		r.certify(3)
	}
	r.run(0, 1, 6)
	r.memory.Tamper(roundsSeries.name(2), flip(-1))
	if whole, err := r.LastWhole(t.Context(), r.Network); err == nil && whole != 6 {
		t.Errorf("the last whole round is %d", whole)
	}
}

func (r *record) branch(to bucket.Bucket, last uint64) (*Archive, error) {
	a, err := Claim(r.Context(), to, r.Network.ID)
	if err != nil {
		return nil, err
	}
	want := Want{Round: r.Rounds[last].Block, Last: 255, Shape: proof.Standard, Scratch: disk.NewMem()}
	return a, Branch{From: r.Archive, To: a, Want: want, Waiting: func(string) {}}.Run(r.Context())
}

// wantEndsAt requires an archive to have all the leaves and signed spends of a round, and no trace of a later one.
func (r *record) wantEndsAt(a *Archive, last uint64) {
	r.Helper()
	if newest, err := a.NewestRound(r.Context(), []uint16{0, 1}); newest != last || err != nil {
		r.Fatalf("the copy reaches round %d, want %d: %v", newest, last, err)
	}
	source, err := a.Source(r.Context(), Want{Round: r.Rounds[last].Block, Last: 255, Shape: proof.Standard, Scratch: disk.NewMem()})
	must(r.T, err)
	must(r.T, errors.Join(source.Check(ignore), errors.Join(source.Damage()...)))
	for _, leaf := range r.leaves {
		if leaf.Round <= last {
			run, spends, err := a.SignedRun(r.Context(), uint16(leaf.ID[0]/128), leaf.Round, leaf.Round)
			if i := slices.Index(run.Leaves, leaf); i < 0 || !bytes.Equal(spends[i], r.spends[leaf.ID]) {
				r.Fatalf("the copy lacks a signed spend of round %d: %v", leaf.Round, err)
			}
		}
	}
}

// The rounds are in the middle of runs of rounds and of leaves, before bases, and on both sides of a pack's end.
func TestABranchHasAllUpToItsRoundAndNothingLater(t *testing.T) {
	r := newAged(t)
	r.mustPrune(r.memory)
	r.open(r.memory)
	before := r.memory.Names("")
	for _, last := range []uint64{3, 500, PerFolder + 100, r.Latest().Header.Round - 1} {
		a, err := r.branch(new(buckettest.Memory), last)
		must(t, err)
		r.wantEndsAt(a, last)
		round, err := a.RoundOfAnyEpoch(t.Context(), last, proof.NewVerifier(r.Network))
		if err != nil || round.Header != r.Rounds[last].Header {
			t.Errorf("round %d: %v", last, err)
		}
	}
	if !slices.Equal(before, r.memory.Names("")) {
		t.Error("the original has changed")
	}
}

func TestABranchThatIsKilledGoesOn(t *testing.T) {
	r := newRecord(t)
	r.certify(3, 200)
	r.certify(3, 200)
	r.run(0, 1, 3)
	r.run(1, 1, 2)
	r.putBases(3, 3)
	to, killed := new(buckettest.Memory), errors.New("killed")
	for err, writes := killed, 0; err != nil; writes = 2*writes + 1 {
		left := writes
		_, err = r.branch(&hooked{Deleter: to, before: func(changes bool) error {
			if changes {
				left--
			}
			if left < 0 {
				return killed
			}
			return nil
		}}, 2)
		if err != nil && !errors.Is(err, killed) {
			t.Fatal(err)
		}
	}
	a, err := Open(t.Context(), to, r.Network.ID)
	must(t, err)
	r.wantEndsAt(a, 2)
}

func TestTheSpendsPastARoundIncludeThoseThatHaveNoRun(t *testing.T) {
	r := newRecord(t)
	r.certify(3)
	r.run(0, 1, 2)
	early := r.leaves[0].ID
	r.certify(3, 200)
	r.certify(3, 200)
	r.run(0, 3, 3)
	r.run(0, 4, 4)
	r.lose(r.run(1, 1, 4).Name())
	want := maps.Clone(r.spends)
	delete(want, early)
	must(t, r.SpendsPast(t.Context(), 2, func(batch spendbatch.Batch, damage error) error {
		for _, spend := range batch.All() {
			if want[spend.StateID()] == nil {
				t.Error("a spend comes twice, or is of an earlier run")
			}
			delete(want, spend.StateID())
		}
		return damage
	}))
	if len(want) > 0 {
		t.Errorf("%d spends are left out", len(want))
	}
}
