package archive

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

func TestAFinishedEpochIsReadOnlyAsFarAsItLeadsToTheHandover(t *testing.T) {
	const length = tieEvery + 100
	honest, forged := chaintest.New("archive", proof.EmptyRoots(), 0), chaintest.New("archive", proof.EmptyRoots(), 0)
	forged.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 1}}).Roots(), 1)
	for range length {
		honest.Idle()
		forged.Idle()
	}
	handover, _ := honest.HandOver(chaintest.NewKeys("successors")).Handover()
	honest.Network.Handovers = []proof.Handover{handover}
	read := func(rounds []chain.Round) (count int, err error) {
		a, err := Claim(t.Context(), new(buckettest.Memory), honest.Network.ID)
		must(t, err)
		for first := 1; first < len(rounds); first += 50 {
			_, err := a.PutRounds(t.Context(), rounds[first-1].Header, rounds[first:min(first+50, len(rounds))])
			must(t, err)
		}
		for tied := a.TiedRoundsAfter(rounds[0].Block, proof.NewVerifier(honest.Network)); ; count++ {
			if _, err := tied.Next(t.Context()); err != nil {
				return count, err
			}
		}
	}
	if count, err := read(honest.Rounds); count != length+1 || !errors.Is(err, ErrNotYet) {
		t.Errorf("it gives %d of the true rounds: %v", count, err)
	}
	if count, err := read(forged.Rounds[:length+1]); count > 0 || !errors.Is(err, ErrDamaged) {
		t.Errorf("it gives %d rounds that retired keys signed: %v", count, err)
	}
}
