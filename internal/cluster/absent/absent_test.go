package absent

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func absenceOf(id proof.Hash, index, deadline uint64) *wire.Absences {
	return &wire.Absences{Index: index, Deadline: deadline, Bulk: wire.Bulk{Data: wire.AppendBranch(nil, id, []byte{byte(index)})}}
}

func TestAProofIsKeptUntilItsSpendIsCertifiedOrLongExpired(t *testing.T) {
	for name, c := range map[string]struct {
		round, cut uint64
		kept       bool
	}{
		"undecided":                 {9, 4, true},
		"certified":                 {10, 5, false},
		"passed after its deadline": {11, 5, true},
		"lost with its log":         {9, 5 + restartJump, true},
		"just expired":              {10 + LateRounds, 4, true},
		"long expired":              {11 + LateRounds, 4, false},
	} {
		p, id, cut := New(1<<20), proof.Hash{1}, make(proof.Cut, 1)
		p.Add(0, absenceOf(id, 5, 10))
		p.Find(id)
		cut[0].Index = c.cut
		if p.Forget(c.round, cut); (p.Find(id) != nil) != c.kept {
			t.Errorf("%s: kept should be %v", name, c.kept)
		}
	}
}

func TestAStateThatIsLoggedAgainKeepsItsNewerProof(t *testing.T) {
	p, id := New(1<<20), proof.Hash{1}
	p.Add(0, absenceOf(id, 5, 10))
	p.Add(0, absenceOf(id, 6, 20))
	p.Find(id)
	if p.Forget(19, nil); len(p.Find(id)) != 1 || p.Find(id)[0] != 6 {
		t.Fatalf("it finds %v", p.Find(id))
	}
}

// A deposed leader's entry was never marked, and the next leader has logged the spend again further on.
func TestALateProofForALostEntryDoesNotTakeTheOtherWithIt(t *testing.T) {
	p, id, cut := New(1<<20), proof.Hash{1}, make(proof.Cut, 1)
	p.Add(0, absenceOf(id, 7, 10))
	p.Add(0, absenceOf(id, 5, 10))
	p.Find(id)
	cut[0].Index = 6
	if p.Forget(2, cut); len(p.Find(id)) != 1 || p.Find(id)[0] != 7 {
		t.Fatalf("it finds %v", p.Find(id))
	}
}

// The index holds on to a proof's whole message, so it must let go too.
func TestProofsStayWithinTheirBytesAndSpareAStoppedShard(t *testing.T) {
	const limit, stopped, busy = 1 << 20, 0, 1
	p := New(limit)
	for i := range byte(8) {
		m := &wire.Absences{Deadline: 10}
		for len(m.Data) < limit/4 {
			m.Data = wire.AppendBranch(m.Data, proof.Hash{i}, make([]byte, 1000))
		}
		p.Add(uint16(min(i, busy)), m)
		p.Find(proof.Hash{i})
	}
	for i, want := range []bool{true, false, false, false, false, false, true, true} {
		if found := p.Find(proof.Hash{byte(i)}) != nil; found != want {
			t.Errorf("proof %d is kept: %v", i, found)
		}
	}
	if p.Forget(11+LateRounds, nil); p.index != nil || len(p.Of(stopped))+len(p.Of(busy)) > 0 {
		t.Fatal("something is kept for good")
	}
}
