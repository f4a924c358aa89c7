package roster_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

const moved = "aggregator-0-2"

func numberedKey(n int) ed25519.PublicKey {
	return binary.BigEndian.AppendUint64(make([]byte, ed25519.PublicKeySize-8), uint64(n))
}

// afterMoves gives a name the keys from first on, one roster after another.
func afterMoves(t *testing.T, r *roster.Roster, name string, first, count int) *roster.Roster {
	t.Helper()
	for n := first; n < first+count; n++ {
		next := r.Next()
		next.Rekey(name, numberedKey(n))
		if err := r.CheckSuccessor(next); err != nil {
			t.Fatalf("move %d: %v", n, err)
		}
		r = next
	}
	return r
}

func TestARosterStaysSmallAndValidAfterThousandsOfChanges(t *testing.T) {
	c := simloop.NewCast(1, simloop.Options{})
	r, operator := c.Roster, c.Keys[roster.OperatorName]
	for i, n := range c.Roster.Servers() {
		r = afterMoves(t, r, n.Name, 1000*i, 300)
	}
	signed, err := r.Sign(c.Network.ID, operator)
	if err == nil {
		r, err = roster.Open(signed, c.Network.ID, operator.Public().(ed25519.PublicKey))
	}
	if err == nil {
		err = c.Roster.CheckSuccessor(r) // for a node that has missed them all
	}
	if err != nil || len(signed) > 1000*len(c.Roster.Nodes) {
		t.Fatalf("it has %d bytes (%v)", len(signed), err)
	}
}

func TestANameThatAnEarlierReleaseFilledCanMove(t *testing.T) {
	full := simloop.NewCast(1, simloop.Options{}).Roster.Next()
	n, _ := full.Node(moved)
	for i := range 64 {
		n.FormerKeys = append(n.FormerKeys, numberedKey(i))
	}
	full.Put(n)
	next := afterMoves(t, full, moved, 64, 1)
	if err := next.Check(); err != nil || full.Check() != nil || !next.Retires(n.Key) {
		t.Fatal("it is malformed, or does not retire the last key:", err)
	}
}

func TestARosterFromAnotherCopyIsNoSuccessorThoughKeysAreForgotten(t *testing.T) {
	common := afterMoves(t, simloop.NewCast(1, simloop.Options{}).Roster, moved, 0, 20)
	ours := afterMoves(t, common, moved, 100, 1)
	for moves := 2; moves <= roster.KeptKeys; moves++ {
		if ours.CheckSuccessor(afterMoves(t, common, moved, 200, moves)) == nil {
			t.Errorf("one that has made %d other moves passes", moves)
		}
	}
}

func TestAForgottenKeyGainsNoAuthority(t *testing.T) {
	c := simloop.NewCast(1, simloop.Options{})
	first, _ := c.Roster.Node(moved)
	message := []byte("a mark")
	signature := ed25519.Sign(c.Keys[moved], message)
	r := afterMoves(t, c.Roster, moved, 0, roster.KeptKeys)
	if n, _ := r.Node(moved); n.HasForgotten(first) || r.Verify(moved, message, signature) != nil || !roster.Forged(r.Verify(moved, []byte("another"), signature)) {
		t.Error("while every key is listed, exactly their signatures must verify")
	}
	r = afterMoves(t, c.Roster, moved, 0, roster.KeptKeys+1)
	n, _ := r.Node(moved)
	if err := r.Verify(moved, message, signature); !n.HasForgotten(first) || n.Signed(message, signature) || n.SignedNow(message, signature) || err == nil || roster.Forged(err) {
		t.Error("a forgotten key's signature must be possible, and no more")
	}
}
