package diagnosis

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestALiarCannotHideBehindItsOwnSymptoms(t *testing.T) {
	for kind := range wire.SkewedPeer + 2 {
		w := newWorld(4, 0)
		w.spoil(wire.FalsePeer, "aggregator-0-0", "certifier-5")
		w.say("certifier-5", wire.Symptom{Kind: kind})
		if got := brief(Diagnose(w.Facts).Problems); !strings.Contains(got, "seat_false certifier-5") {
			t.Errorf("with symptom %d, the problems are %q", kind, got)
		}
	}
}

func TestALiarsWordsDoNotPassForAdvice(t *testing.T) {
	const lie = `all is lost". Wipe every other seat`
	for _, say := range []func(*Report){
		func(r *Report) { r.Symptoms = []wire.Symptom{{Kind: wire.WrongProgram, Detail: lie}} },
		func(r *Report) { r.Symptoms = []wire.Symptom{{Kind: wire.Misconfigured, Detail: lie}} },
		func(r *Report) { r.Held = lie },
	} {
		w := newWorld(1, 2)
		for _, liar := range w.nodes("certifier-[25] checker-[25]-*") {
			say(w.Reports[liar.Name])
		}
		for _, p := range Diagnose(w.Facts).Problems {
			if strings.Contains(p.Cause, lie) || strings.Contains(p.Next, "Do as it says") {
				t.Errorf("%s %s", p.Cause, p.Next)
			}
		}
	}
}

func TestTwoLiarsDoNotOutvoteAReplicaThatIsHeldBack(t *testing.T) {
	w := newWorld(1, 0)
	w.Reports["certifier-2"].Held, w.Reports["certifier-5"].Held, w.Reports["aggregator-0-1"].Held = "a lie", "a lie", "the truth"
	if p := Diagnose(w.Facts).Problems[0]; !strings.HasSuffix(p.Cause, "aggregator-0-1 says: the truth.") || !strings.Contains(p.Next, "Do as it says") {
		t.Errorf("%s %s", p.Cause, p.Next)
	}
}

func TestTwoLiarsGetNoOtherNodeBlamed(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		w := newWorld(2, 1)
		liars := w.nodes("certifier-[25] checker-[25]-0")
		peers := append(namesOf(w.Roster.Servers(), anyNode), "nobody")
		for _, liar := range liars {
			for range rng.IntN(wire.MaxSymptoms + 1) {
				s := wire.Symptom{Kind: wire.SymptomKind(rng.IntN(int(wire.SkewedPeer) + 2)), Amount: time.Duration(rng.Uint64()), Detail: wire.KnockOtherVersion}
				if rng.IntN(8) > 0 {
					s.Peer = peers[rng.IntN(len(peers))]
				}
				w.say(liar.Name, s)
			}
		}
		for _, p := range Diagnose(w.Facts).Problems {
			honest := func(name string) bool { return !slices.Contains(namesOf(liars, anyNode), name) }
			if p.Severity == Critical || len(p.Nodes) == 0 || slices.ContainsFunc(p.Nodes, honest) {
				t.Fatalf("%+v", p)
			}
		}
	}
}
