package proof_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func newNonces(n int) []proof.Nonce {
	nonces := make([]proof.Nonce, n)
	for i := range nonces {
		nonces[i] = proof.NewNonce()
	}
	return nonces
}

func TestEveryNonceLeadsToItsTreesRoot(t *testing.T) {
	for size := 1; size <= 70; size++ {
		nonces := newNonces(size)
		tree := proof.NewNonceTree(nonces)
		for i, nonce := range nonces {
			if root, err := nonce.Root(tree.Path(i)); err != nil || root != tree.Root() {
				t.Fatalf("nonce %d of %d leads to %s, %v", i, size, root, err)
			}
		}
	}
}

// confirmedLookup is one of a poll's lookups, with all that its client gets.
type confirmedLookup struct {
	chain              *chaintest.Chain
	verifier           *proof.Verifier
	round              *proof.Certified
	nonce              proof.Nonce
	path, confirmation []byte
}

func newConfirmedLookup(t testing.TB, nonces int) *confirmedLookup {
	c := chaintest.New("confirmations", proof.EmptyRoots(), 0)
	c.Idle()
	all := newNonces(nonces)
	tree := proof.NewNonceTree(all)
	l := &confirmedLookup{chain: c, verifier: proof.NewVerifier(c.Network), nonce: all[0], path: tree.Path(0)}
	l.confirmation = c.Keys.Confirm(c.Latest().Header, tree.Root()).Append(nil)
	var err error
	l.round, err = l.verifier.Verify(c.Latest().Checkpoint())
	must(t, err)
	return l
}

func (l *confirmedLookup) verify(confirmation, path []byte) (*proof.Confirmed, error) {
	parsed, err := proof.ParseConfirmation(confirmation)
	if err != nil {
		return nil, err
	}
	confirmed, err := l.verifier.VerifyConfirmation(parsed)
	if err != nil {
		return nil, err
	}
	return confirmed, confirmed.Covers(l.round, l.nonce, path)
}

func TestEveryByteOfAConfirmationCounts(t *testing.T) {
	l, rng := newConfirmedLookup(t, 9), rand.New(rand.NewPCG(1, 2))
	_, err := l.verify(l.confirmation, l.path)
	must(t, err)
	if len(l.confirmation) != proof.ConfirmationSize {
		t.Errorf("it has %d bytes, want %d", len(l.confirmation), proof.ConfirmationSize)
	}
	alterations(rng, l.confirmation, func(altered []byte) {
		if _, err := l.verify(altered, l.path); !errors.Is(err, proof.ErrUnknownEpoch) {
			refused(t, "an altered confirmation", err)
		}
	})
	alterations(rng, l.path, func(altered []byte) {
		_, err := l.verify(l.confirmation, altered)
		refused(t, "an altered path", err)
	})
}

func TestAKeptConfirmationLapsesWithItsCommittee(t *testing.T) {
	l := newConfirmedLookup(t, 1)
	confirmed, err := l.verify(l.confirmation, l.path)
	must(t, err)
	handover, _ := l.chain.HandOver(chaintest.NewKeys("successors")).Handover()
	must(t, l.verifier.Learn(handover))
	if err := confirmed.Covers(l.round, l.nonce, l.path); !errors.Is(err, proof.ErrStale) {
		t.Errorf("got %v, want ErrStale", err)
	}
}

// A client pays this once for each poll that answers any of its lookups.
func BenchmarkVerifyConfirmation(b *testing.B) {
	l := newConfirmedLookup(b, 1)
	for b.Loop() {
		_, _ = l.verify(l.confirmation, l.path)
	}
}

// A client pays this for each lookup, here in a poll of 1,024 nonces.
func BenchmarkCovers(b *testing.B) {
	l := newConfirmedLookup(b, 1024)
	confirmed, err := l.verify(l.confirmation, l.path)
	must(b, err)
	for b.Loop() {
		_ = confirmed.Covers(l.round, l.nonce, l.path)
	}
}

// A gateway pays this for a poll of 1,024 nonces.
func BenchmarkNonceTree(b *testing.B) {
	nonces := newNonces(1024)
	for b.Loop() {
		tree := proof.NewNonceTree(nonces)
		for i := range nonces {
			tree.Path(i)
		}
	}
}
