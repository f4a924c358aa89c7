package datagram

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// freshProof is the proof of a new leaf in a tree of this size. Each level halves the leaves beside it at random.
func freshProof(rng *rand.Rand, leaves float64, own proof.Leaf) []byte {
	var siblings []proof.Hash
	for len(siblings) < proof.TopDepth || int(leaves) >= proof.Standard.Capacity(own.ID[0]) {
		leaves = max(math.Round(leaves/2+rng.NormFloat64()*math.Sqrt(leaves)/2), 0)
		siblings = append(siblings, proof.Hash{})
	}
	bucket := make([]proof.Leaf, int(leaves), int(leaves)+1)
	bucket = append(bucket, own)
	return proof.AppendStateProof(nil, proof.Standard, own.ID, siblings, chaintest.Tags(proof.Standard, bucket), proof.Hash{}, bucket)
}

func TestAFreshProofComesBackWholeAndMostlyInOneDatagram(t *testing.T) {
	const samples, tenYearsOfRounds = 2000, 315_000_000
	rng := rand.New(rand.NewPCG(1, 2))
	c := proof.Checkpoint{Header: proof.Header{Network: proof.Hash{1}, Round: tenYearsOfRounds, Time: time.Now().UnixMilli()}}
	for seat := range uint8(proof.Quorum) {
		c.Votes = append(c.Votes, proof.Vote{Signer: seat})
	}
	for leaves, want := range map[uint64]float64{20e6: 1, 400e6: 1, 1e9: 1, 2e9: 0.85} {
		c.Leaves = leaves
		inOne, size := 0, 0
		for i := range samples {
			own := proof.Leaf{ID: chaintest.Hash(i), Payload: proof.Hash{2}, Round: c.Round}
			whole := freshProof(rng, float64(leaves), own)
			accepted := &pb.Acceptance{Shard: 3, Term: 100, Index: leaves / 4, Deadline: c.Round + 10}
			final := AppendFinal(nil, &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Proof: whole, Acceptance: accepted}, &c, own.ID)
			a, err := ParseFinal(final, c.Network, own.ID, own.Payload)
			if err != nil || !bytes.Equal(a.Proof, whole) || !bytes.Equal(a.Checkpoint, c.Append(nil)) || !proto.Equal(a.Acceptance, accepted) {
				t.Fatalf("it came back as %v, %v", a, err)
			}
			size += len(final) + answerOverhead
			if len(Split(nil, final, MaxWholeSize)) == 1 {
				inOne++
			}
		}
		t.Logf("%d leaves: %d bytes on average, and %d of %d in one datagram", leaves, size/samples, inOne, samples)
		if float64(inOne) < want*samples {
			t.Errorf("with %d leaves, too few fit", leaves)
		}
	}
}
