package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func TestPartsMayComeInAnyOrderTwiceAndBeforeTheirSpends(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 50), r.entry(0, 2, 50))
	parts := messages(append(slices.Clone(s.Parts), s.Parts...))
	r.Rand().Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	r.send(shard0, parts...)
	r.send(shard0, s.entries[1], s.entries[1])
	wantNo[wire.Attestation](r)
	r.send(shard0, s.entries[0]) // checked at once, though it is far short of a batch
	r.wantAttested(s)
	r.send(shard0, parts...)
	wantNo[wire.Attestation](r)
}

func TestLostEntriesAndPartsAreAskedFor(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(1, r.entry(1, 1, 60), r.entry(1, 2, 60), r.entry(1, 3, 60))
	r.send(shard1, s.entries[0], s.entries[2])
	r.send(shard1, messages(s.Parts[1:])...)
	r.Run(100 * time.Millisecond)
	if need := want[wire.SliceNeed](r); !slices.Equal(need.Entries, []uint64{2}) {
		t.Fatalf("asked for %+v", need)
	}
	r.Run(askAgain) // the answer is lost too
	want[wire.SliceNeed](r)
	r.send(shard1, s.entries[1])

	r.query(s)
	wantNo[wire.SliceNeed](r) // it may be on its way
	r.Run(partQuiet)
	r.query(s)
	if need := want[wire.SliceNeed](r); need.From != s.Parts[0].StepID {
		t.Fatalf("asked for %+v", need)
	}
	r.send(shard1, messages(s.Parts)...)
	r.wantAttested(s)
}

func TestAnAttestationIsRepeatedInThePresentEpoch(t *testing.T) {
	r := newRig(t, Config{})
	s := r.deliver(r.slice(0, r.entry(0, 1, 10)))
	r.brief.Epoch++
	r.subject().Brief(r.brief)
	r.wantUnattested(s)
	r.query(s)
	r.wantAttested(s)
}

// Each case runs in round 2, on a tree of 200 leaves. It delivers a slice, and
// returns the slice that a header would name.
var dishonestSlices = map[string]func(r *rig) slice{
	"a rewritten payload": func(r *rig) slice {
		old := slices.Clone(r.leaves[0])
		old[7].Payload[0]++
		return r.deliver(r.sliceOn(old, 0, r.entry(0, 2, 10)))
	},
	"a deleted leaf": func(r *rig) slice {
		return r.deliver(r.sliceOn(r.leaves[0][1:], 0, r.entry(0, 2, 10)))
	},
	"a state spent again": func(r *rig) slice {
		again := r.entry(0, 1, 1)
		again.Index = 2
		spent := slicetest.Leaves(1, again)[0]
		hidden := slices.DeleteFunc(slices.Clone(r.leaves[0]), func(l proof.Leaf) bool { return l == spent })
		return r.deliver(r.sliceOn(hidden, 0, again))
	},
	"an unsigned spend": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[5*proof.SpendSize-1] ^= 1
		return r.deliver(r.slice(0, e))
	},
	"a payload that the owner did not sign": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[proof.SpendSize-64-1] ^= 1
		return r.deliver(r.slice(0, e))
	},
	"a spend for another network": func(r *rig) slice {
		return r.deliver(r.slice(0, slicetest.Entry(proof.Hash{1}, 2, 10, 0, 127)))
	},
	"leaves that are not the spends streamed": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.entries[0] = slicetest.Entry(r.Network.ID, 2, 10, 1, 127)
		return r.deliver(s)
	},
	"a reference past its entry": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.entries[0].Data = s.entries[0].Data[:9*proof.SpendSize]
		return r.deliver(s)
	},
	"leaves dated in another round": func(r *rig) slice {
		r.brief.Settled++
		s := r.slice(0, r.entry(0, 2, 10))
		r.brief.Settled--
		return r.deliver(s)
	},
	"a slice from another shard's replica": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		r.send(shard1, append(messages(s.entries), messages(s.Parts)...)...)
		return s
	},
	"a spend outside the range": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.entries = append(s.entries, r.entry(1, 3, 1))
		last := s.Parts[len(s.Parts)-1]
		last.Refs = wire.AppendRef(last.Refs, 1, 0)
		return r.deliver(s)
	},
	"a part left out": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 100))
		s.Parts = append(s.Parts[1:], s.Parts[1])
		return r.deliver(s)
	},
	"a root changed beyond the range proved": func(r *rig) slice {
		label := wire.StepID{Round: 2, Build: 99, Last: 126}
		s := r.slice(0, slicetest.Entry(r.Network.ID, 2, 10, 0, 126))
		s.Parts = slicetest.Build(r.Shape, label, r.leaves[0], s.entries...).Parts
		s.Roots[127][0]++
		return r.deliver(s)
	},
	"a witness cut short": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.Parts[0].Data = s.Parts[0].Data[:len(s.Parts[0].Data)-1]
		return r.deliver(s)
	},
}

func TestDishonestSlicesAreNotAttested(t *testing.T) {
	cheats := maps.Clone(dishonestSlices)
	maps.Copy(cheats, dishonestSteps)
	for name, cheat := range cheats {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.settle(r.slice(0, r.entry(0, 1, 200)))
			s := cheat(r)
			r.Run(time.Second)
			r.query(s)
			r.wantUnattested(s)

			// The round can still be certified honestly.
			r.wantAttested(r.deliver(r.slice(0, r.entry(0, 5, 10))))
		})
	}
}

func TestABadSpendSpoilsOnlyItself(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 10))
	s.entries[0].Data = append(s.entries[0].Data, make([]byte, proof.SpendSize)...)
	r.deliver(s)
	r.wantAttested(s)
}

func TestAnEntryThatSpoiledASliceIsFetchedAgain(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 1))
	r.send(follower, &wire.Ahead{Index: 1, Bulk: wire.Bulk{Data: make([]byte, proof.SpendSize)}})
	r.deliver(s)
	wantNo[wire.Attestation](r)
	r.deliver(s)
	r.wantAttested(s)
}

func TestOneRefusalClearsEverySpoiledEntry(t *testing.T) {
	r := newRig(t, Config{})
	for index := range uint64(2) {
		r.send(follower, &wire.Ahead{Index: index + 1, Bulk: wire.Bulk{Data: make([]byte, proof.SpendSize)}})
	}
	r.deliver(r.slice(0, r.entry(0, 1, 1)))
	wantNo[wire.Attestation](r)
	r.wantAttested(r.deliver(r.slice(0, r.entry(0, 2, 1))))
}

func counted(c prometheus.Counter) float64 {
	var m dto.Metric
	_ = c.Write(&m) // a counter's Write cannot fail
	return m.GetCounter().GetValue()
}

func TestACheckerThatIsBehindSkipsToTheNewestRound(t *testing.T) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: time.Second, Max: time.Second}
	const rounds, each = 12, 1100
	before := counted(spendsChecked)
	for index := uint64(1); index < rounds; index++ {
		r.settle(r.deliver(r.slice(0, r.entry(0, index, each))))
	}
	r.JobTime = simloop.Span{Max: time.Millisecond}
	newest := r.deliver(r.slice(0, r.entry(0, rounds, 5)))
	r.Run(time.Second)

	r.wantAttested(newest)
	if checked := counted(spendsChecked) - before; checked > 2*each+5 {
		t.Fatalf("it checked %v spends, more than its two workers had in hand", checked)
	}
}

// memory adds up what is really kept for a shard, not what is booked.
func (s *shard) memory() (spends, witness int) {
	for _, e := range s.entries {
		spends += e.size()
	}
	for p := range s.waitingParts() {
		witness += p.size()
	}
	return spends, witness
}

func TestAFloodFromOneShardIsBoundedAndLeavesNothingBehind(t *testing.T) {
	const bound = 64 << 10
	r := newRig(t, Config{SpendBytes: bound, WitnessBytes: bound})
	for i := range uint64(600) {
		r.Node(shard1).Env.Send(subject, &wire.Ahead{Index: 1000 + i, Bulk: wire.Bulk{Data: make([]byte, (1+i%9)*proof.SpendSize)}})
		r.Node(shard1).Env.Send(subject, &wire.SlicePart{
			StepID: wire.StepID{Round: 1 + i/40, Build: i / 20, Last: 255}, PartFirst: uint8(i), PartLast: uint8(i),
			Base: 1 << 40, Refs: wire.AppendRef(nil, uint16(i), 0), Bulk: wire.Bulk{Data: make([]byte, 5000)},
		})
		r.Run(200 * time.Microsecond)
		if s := r.subject().find(1); s != nil {
			if spends, witness := s.memory(); spends > bound || witness > bound || len(s.builds) > maxBuilds {
				t.Fatalf("it keeps %d bytes of spends, and %d of witness in %d builds", spends, witness, len(s.builds))
			}
		}
	}
	r.Run(time.Second)
	for i := range uint64(300) { // leave no room for the true entry
		r.Node(shard1).Env.Send(subject, &wire.Ahead{Index: 2000 + i, Bulk: wire.Bulk{Data: make([]byte, proof.SpendSize)}})
	}
	r.heard = nil
	s0 := r.deliver(r.slice(0, r.entry(0, 1, 50)))
	r.wantAttested(s0)

	s1 := r.deliver(r.slice(1, r.entry(1, 1, 50)))
	r.Run(100 * time.Millisecond)
	r.send(shard1, s1.entries[0])
	r.wantAttested(s1)

	s1.Index = 3000 // past the junk, which until then might be entries of a later round
	r.settle(s0, s1)
	for range 20 {
		r.settle()
	}
	for _, s := range r.subject().shards {
		if s.spendBytes != 0 || s.witnessBytes != 0 || s.queued != 0 || len(s.entries)+len(s.builds) != 0 {
			t.Fatalf("shard %d still books %d and %d bytes", s.id, s.spendBytes, s.witnessBytes)
		}
	}
}

func TestAFormerLeadersLatePartsDivertNoAsk(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(1, r.entry(1, 1, 60))
	former, asked := roster.AggregatorName(1, 1), map[string]bool{}
	r.Hook = func(p *simloop.Packet) {
		if _, need := p.Message.(*wire.SliceNeed); need {
			asked[p.To.Name] = true
		}
	}
	r.send(shard1, messages(s.Parts)...)
	late := *s.Parts[0]
	late.Build++
	r.send(former, &late)
	r.Run(2 * askAgain)
	clear(asked)
	for index := range uint64(4) { // each of these draws an ask of its own
		r.send(former, messages(r.slice(1, r.entry(1, 2+index, 1)).Parts)...)
		r.Run(askAgain / 2)
	}
	if !asked[shard1] {
		t.Fatalf("it asked only %v", asked)
	}
}

func TestANewLeaderInheritsOnlyTheEntriesThatWereMarked(t *testing.T) {
	r := newRig(t, Config{})
	marked, lost := r.entry(0, 1, 3), r.entry(0, 7, 3)
	marked.Term, lost.Term, lost.Index, lost.Marked = 1, 1, 2, 1
	r.send(follower, marked, lost)

	s := r.slice(0, marked, r.entry(0, 2, 3))
	for _, part := range s.Parts {
		part.Term = 2
	}
	r.send(s.leader(), messages(s.Parts)...)
	r.Run(2 * entryQuiet)
	if need := want[wire.SliceNeed](r); !slices.Equal(need.Entries, []uint64{2}) {
		t.Fatalf("it asks for entries %v", need.Entries)
	}
	wantNo[wire.Attestation](r)
	r.send(s.leader(), s.entries[1])
	r.wantAttested(s)
}
