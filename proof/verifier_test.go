package proof_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func idleChain(name string, rounds int) *chaintest.Chain {
	c := chaintest.New(name, proof.EmptyRoots(), 0)
	for range rounds {
		c.Idle()
	}
	return c
}

func TestExactlyTheQuorumsCertify(t *testing.T) {
	c := idleChain("quorums", 1)
	v := proof.NewVerifier(c.Network)
	for set := 1; set < 1<<proof.CommitteeSize; set++ {
		var seats []uint8
		for seat := range uint8(proof.CommitteeSize) {
			if set>>seat&1 == 1 {
				seats = append(seats, seat)
			}
		}
		if _, err := v.Verify(c.Keys.Sign(c.Latest().Header, seats...)); (err == nil) != (len(seats) >= 5) {
			t.Errorf("seats %v: %v", seats, err)
		}
	}
}

func TestNoAlteredCheckpointVerifies(t *testing.T) {
	c := idleChain("altered", 2)
	v := proof.NewVerifier(c.Network)
	rng := rand.New(rand.NewPCG(1, 1))
	everyone := c.Keys.Sign(c.Latest().Header, 0, 1, 2, 3, 4, 5, 6)
	for _, checkpoint := range []proof.Checkpoint{c.Rounds[0].Checkpoint(), c.Latest().Checkpoint(), everyone} {
		parsed, err := proof.ParseCheckpoint(checkpoint.Append(nil))
		must(t, err)
		_, err = v.Verify(parsed)
		must(t, err)
		alterations(rng, checkpoint.Append(nil), func(altered []byte) {
			if parsed, err := proof.ParseCheckpoint(altered); err == nil {
				if _, err := v.Verify(parsed); err == nil {
					t.Fatalf("an altered round %d verified", checkpoint.Round)
				}
			}
		})
	}
}

// Checking every repeat takes about a hundred times as long as comparing it. The best of many runs is not upset by a busy machine.
func TestRepeatedHandoversCostNoSignatureChecks(t *testing.T) {
	c := idleChain("repeats", 1)
	first, _ := c.HandOver(chaintest.NewKeys("second")).Handover()
	second, _ := c.HandOver(chaintest.NewKeys("third")).Handover()
	fastest := func(repeats int) time.Duration {
		list, best := slices.Repeat([]proof.Handover{first, second}, repeats), time.Hour
		for range 30 {
			began := time.Now()
			must(t, proof.NewVerifier(c.Network).Learn(list...))
			best = min(best, time.Since(began))
		}
		return best
	}
	if once, often := fastest(1), fastest(100); often > 20*once {
		t.Errorf("two handovers take %v, and %v when they come a hundred times", once, often)
	}
}

func TestEpochs(t *testing.T) {
	c := idleChain("epochs", 2)
	retired := c.Keys
	first, _ := c.HandOver(chaintest.NewKeys("second")).Handover()
	c.Idle()
	second, _ := c.HandOver(chaintest.NewKeys("third")).Handover()
	c.Idle()

	v := proof.NewVerifier(c.Network) // an old network file
	if _, err := v.Verify(c.Latest().Checkpoint()); !errors.Is(err, proof.ErrUnknownEpoch) {
		t.Fatalf("before the handovers: %v", err)
	}
	if err := v.Learn(second); !errors.Is(err, proof.ErrUnknownEpoch) {
		t.Fatalf("skipping a handover: %v", err)
	}
	alterations(rand.New(rand.NewPCG(1, 2)), first.Append(nil), func(altered []byte) {
		if h, err := proof.ParseHandover(altered); err == nil && v.Learn(h) == nil {
			t.Fatal("an altered handover was learned")
		}
	})
	must(t, v.Learn(first, first, second, first))
	unsigned := first
	unsigned.Votes = nil
	refused(t, "a known handover without its votes", v.Learn(unsigned))
	refused(t, "a repeat without its votes", v.Learn(first, second, unsigned))
	if committee, _ := v.Committee(2); v.Epoch() != 2 || committee != c.Keys.Committee() {
		t.Fatalf("in epoch %d, or with the wrong committee", v.Epoch())
	}
	for _, r := range c.Rounds { // old proofs keep working
		must(t, r.Verify(v))
	}

	usurpers := chaintest.NewKeys("usurpers").Committee()
	rival := first.Header
	rival.NextCommittee = usurpers.Hash()
	refused(t, "a second successor", v.Learn(proof.Handover{Checkpoint: retired.Sign(rival), Next: usurpers}))
	rival.Round--
	refused(t, "an earlier successor", v.Learn(proof.Handover{Checkpoint: retired.Sign(rival), Next: usurpers}))
}

// x/mod's tlog is an independent implementation of RFC 6962.
func TestHistoryIsRFC6962(t *testing.T) {
	c := idleChain("rfc", 70)
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for n, r := range c.Rounds {
		root, err := tlog.TreeHash(int64(n), reader)
		if err != nil || proof.Hash(root) != r.Header.History {
			t.Fatalf("round %d has another history root: %v", n, err)
		}
		hash := r.Header.Hash()
		hashes, err := tlog.StoredHashes(int64(n), hash[:], reader)
		must(t, err)
		stored = append(stored, hashes...)
	}
}

func TestConsistencyBetweenEveryPair(t *testing.T) {
	c := idleChain("pairs", 3)
	fork := idleChain("pairs", 2)
	fork.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 3}}).Roots(), 1)
	for range 37 {
		c.Idle()
		fork.Idle()
	}
	for to := range uint64(len(c.Rounds)) {
		round, err := proof.NewVerifier(c.Network).Verify(c.Rounds[to].Checkpoint())
		must(t, err)
		for from := range to + 1 {
			p, forked := c.Consistency(from, to), fork.Consistency(from, to)
			must(t, round.Descends(p.From, p.Path))
			if from >= 3 {
				refused(t, "a fork, with this chain's path", round.Descends(forked.From, p.Path))
				refused(t, "a fork, with its own path", round.Descends(forked.From, forked.Path))
			}
		}
	}
}

func TestNoAlteredConsistencyProofVerifies(t *testing.T) {
	c := idleChain("altered", 21)
	v := proof.NewVerifier(c.Network)
	for _, pair := range [][2]uint64{{0, 0}, {0, 21}, {5, 5}, {10, 21}, {20, 21}} {
		p := c.Consistency(pair[0], pair[1])
		parsed, err := proof.ParseConsistency(p.Append(nil))
		if err != nil || !reflect.DeepEqual(parsed, p) {
			t.Fatalf("%v does not survive encoding: %v", pair, err)
		}
		must(t, v.VerifyConsistency(parsed))
		alterations(rand.New(rand.NewPCG(1, 3)), p.Append(nil), func(altered []byte) {
			if parsed, err := proof.ParseConsistency(altered); err == nil && v.VerifyConsistency(parsed) == nil {
				t.Fatalf("an altered proof of %v verified", pair)
			}
		})
	}
}

// Whatever parses has one encoding, and verifying it does not panic.
func FuzzBinaryForms(f *testing.F) {
	c := idleChain("fuzz", 5)
	handover, _ := c.HandOver(chaintest.NewKeys("next")).Handover()
	spend := proof.SignSpend(c.Network.ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2})
	for _, seed := range [][]byte{
		handover.Append(nil), handover.Checkpoint.Append(nil), handover.Header.Append(nil),
		c.Consistency(2, 5).Append(nil), proof.EvenCut(3).Append(nil), spend[:],
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		v := proof.NewVerifier(c.Network)
		canonical(t, b, proof.ParseHeader, func(proof.Header) {})
		canonical(t, b, proof.ParseCut, func(cut proof.Cut) { cut.Owner(255) })
		canonical(t, b, proof.ParseCheckpoint, func(got proof.Checkpoint) {
			if _, err := v.Verify(got); err == nil && got.Header != c.Rounds[got.Round].Header {
				t.Fatal("a made-up header verified")
			}
		})
		canonical(t, b, proof.ParseHandover, func(got proof.Handover) {
			if v.Learn(got) == nil && got.Next != handover.Next {
				t.Fatal("a made-up committee was learned")
			}
		})
		canonical(t, b, proof.ParseConsistency, func(got proof.Consistency) {
			if v.VerifyConsistency(got) == nil && got.From != c.Rounds[got.From.Round].Header {
				t.Fatal("a made-up ancestor verified")
			}
		})
		if got, err := proof.ParseSpend(b); err == nil && got.Verify(c.Network.ID) == nil && got != spend {
			t.Fatal("a made-up spend verified")
		}
	})
}

func canonical[T interface{ Append([]byte) []byte }](t *testing.T, b []byte, parse func([]byte) (T, error), use func(T)) {
	value, err := parse(b)
	if err != nil {
		return
	}
	if !bytes.Equal(value.Append(nil), b) {
		t.Fatalf("a %T has two encodings", value)
	}
	use(value)
}
