package certifier

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

func TestAPrepareIsHeldUntilEverySliceIsChecked(t *testing.T) {
	r := newRig(t, Config{})
	s0, s1 := r.slice(0, r.entry(0, 1, 40), r.entry(0, 3, 1100)), r.slice(1, r.entry(1, 1, 9))
	block := r.child(0, s0, s1)
	r.prepare(block)
	r.deliver(s0)
	if held := want[ballot.SliceHeld](r); held.Shard != 0 || held.Inserted != 1140 {
		t.Fatalf("holds %+v", held)
	}
	r.prepare(block)
	if lacking := want[ballot.Lacking](r).Shards; !slices.Equal(lacking, []uint16{1}) {
		t.Fatalf("lacks %v", lacking)
	}
	wantNo[ballot.PrepareVote](r)

	r.deliver(s1)
	r.wantVote(block)
	wantNo[wire.SliceNeed](r)
}

func TestPartsMayComeInAnyOrderTwiceAndBeforeTheirSpends(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 50), r.entry(0, 2, 50))
	parts := messages(append(slices.Clone(s.Parts), s.Parts...))
	r.Rand().Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	r.send(sequencer, parts...)
	r.send(sequencer, s.entries[1], s.entries[1])
	wantNo[ballot.SliceHeld](r)
	r.send(sequencer, s.entries[0]) // checked at once, though it is far short of a batch
	want[ballot.SliceHeld](r)
	r.send(sequencer, parts...)
	wantNo[ballot.SliceHeld](r)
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

	name := wire.SliceName(1, s.First, s.Last, r.Genesis.Roots[s.First:], s.Roots)
	query := &ballot.SliceQuery{Open: r.open, Shard: 1, Round: 1, Name: name, Leader: shard1}
	r.send(sequencer, query)
	wantNo[wire.SliceNeed](r) // it may be on its way
	r.Run(partQuiet)
	r.send(sequencer, query)
	if need := want[wire.SliceNeed](r); need.Round != 1 {
		t.Fatalf("asked for %+v", need)
	}
	r.send(shard1, messages(s.Parts)...)
	want[ballot.SliceHeld](r)
	r.send(sequencer, query)
	if want[ballot.SliceHeld](r).Name != name {
		t.Fatal("it holds another slice")
	}
}

// Each case runs in round 2, on a tree of 200 leaves. It delivers a slice, and
// returns the slice that the header names.
var dishonestSlices = map[string]func(r *rig) slice{
	"a rewritten payload": func(r *rig) slice {
		old := slices.Clone(r.leaves[0])
		old[7].Payload[0]++
		return r.delivered(r.sliceOn(old, 0, r.entry(0, 2, 10)))
	},
	"a deleted leaf": func(r *rig) slice {
		return r.delivered(r.sliceOn(r.leaves[0][1:], 0, r.entry(0, 2, 10)))
	},
	"a state spent again": func(r *rig) slice {
		again := r.entry(0, 1, 1)
		again.Index = 2
		spent := slicetest.Leaves(1, again)[0]
		hidden := slices.DeleteFunc(slices.Clone(r.leaves[0]), func(l proof.Leaf) bool { return l == spent })
		return r.delivered(r.sliceOn(hidden, 0, again))
	},
	"an unsigned spend": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[5*proof.SpendSize-1] ^= 1
		return r.delivered(r.slice(0, e))
	},
	"a payload that the owner did not sign": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[proof.SpendSize-64-1] ^= 1
		return r.delivered(r.slice(0, e))
	},
	"a spend for another network": func(r *rig) slice {
		return r.delivered(r.slice(0, slicetest.Entry(proof.Hash{1}, 2, 10, 0, 127)))
	},
	"leaves that are not the spends streamed": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.entries[0] = slicetest.Entry(r.Network.ID, 2, 10, 1, 127)
		return r.delivered(s)
	},
	"a reference past its entry": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.entries[0].Data = s.entries[0].Data[:9*proof.SpendSize]
		return r.delivered(s)
	},
	"leaves dated in another round": func(r *rig) slice {
		r.base.Block.Header.Round++
		s := r.slice(0, r.entry(0, 2, 10))
		r.base.Block.Header.Round--
		return r.delivered(s)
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
		return r.delivered(s)
	},
	"a part left out": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 100))
		s.Parts = append(s.Parts[1:], s.Parts[1])
		return r.delivered(s)
	},
	"a root changed beyond the range proved": func(r *rig) slice {
		label := wire.SlicePart{Round: 2, Build: 99, Last: 126}
		s := r.slice(0, slicetest.Entry(r.Network.ID, 2, 10, 0, 126))
		s.Parts = slicetest.Build(r.Shape, label, r.leaves[0], s.entries...).Parts
		s.Roots[127][0]++
		return r.delivered(s)
	},
	"a witness cut short": func(r *rig) slice {
		s := r.slice(0, r.entry(0, 2, 10))
		s.Parts[0].Data = s.Parts[0].Data[:len(s.Parts[0].Data)-1]
		return r.delivered(s)
	},
}

func (r *rig) delivered(s slice) slice {
	r.deliver(s)
	return s
}

func TestDishonestSlicesGetNoVote(t *testing.T) {
	cheats := maps.Clone(dishonestSlices)
	maps.Copy(cheats, dishonestSteps)
	for name, cheat := range cheats {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.advance(r.slice(0, r.entry(0, 1, 200)))
			block := r.child(0, cheat(r))
			r.prepare(block)
			r.Run(time.Second)
			r.prepare(block)
			want[ballot.Lacking](r)
			wantNo[ballot.PrepareVote](r)

			// The round can still be certified honestly.
			honest := r.child(0, r.delivered(r.slice(0, r.entry(0, 5, 10))))
			r.prepare(honest)
			r.wantVote(honest)
		})
	}
}

func TestAWrongLeafCountIsRefused(t *testing.T) {
	r := newRig(t, Config{})
	s := r.delivered(r.slice(0, r.entry(0, 1, 10)))
	r.prepare(r.child(1, s))
	r.wantRefusal("counts 11 leaves, but its slices give 10")
	r.prepare(r.child(math.MaxUint64, s))
	r.wantRefusal("counts 9 leaves")
}

func TestABadSpendSpoilsOnlyItself(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 10))
	s.entries[0].Data = append(s.entries[0].Data, make([]byte, proof.SpendSize)...)
	r.deliver(s)
	want[ballot.SliceHeld](r)
}

func TestAnEntryThatSpoiledASliceIsFetchedAgain(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 1))
	r.send(follower, &wire.Ahead{Index: 1, Bulk: wire.Bulk{Data: make([]byte, proof.SpendSize)}})
	r.deliver(s)
	wantNo[ballot.SliceHeld](r)
	r.deliver(s)
	want[ballot.SliceHeld](r)
}

func TestOneRefusalClearsEverySpoiledEntry(t *testing.T) {
	r := newRig(t, Config{})
	for index := range uint64(2) {
		r.send(follower, &wire.Ahead{Index: index + 1, Bulk: wire.Bulk{Data: make([]byte, proof.SpendSize)}})
	}
	r.deliver(r.slice(0, r.entry(0, 1, 1)))
	wantNo[ballot.SliceHeld](r)
	r.deliver(r.slice(0, r.entry(0, 2, 1)))
	want[ballot.SliceHeld](r)
}

func TestAPausedCertifierSkipsToTheNewestRound(t *testing.T) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: time.Millisecond, Max: time.Millisecond}
	r.Node(subject).Pause()
	const rounds, each = 12, 1100
	for index := uint64(1); index < rounds; index++ {
		s := r.delivered(r.slice(0, r.entry(0, index, each)))
		r.prepare(r.child(0, s))
		r.advance(s)
		r.commit()
	}
	newest := r.child(0, r.delivered(r.slice(0, r.entry(0, rounds, 5))))
	r.prepare(newest)
	before := counted(spendsChecked)
	r.Node(subject).Resume()
	r.Run(200 * time.Millisecond)

	r.wantVote(newest)
	if checked := counted(spendsChecked) - before; checked > 2*each+5 {
		t.Fatalf("it checked %v spends, more than its two workers had in hand", checked)
	}
}

func TestANewBallotMayRebuildARoundThatWasPrepared(t *testing.T) {
	r := newRig(t, Config{})
	genesis := r.base
	s := r.delivered(r.slice(0, r.entry(0, 1, 10)))
	r.advance(s)
	r.prepare(r.child(0))
	want[ballot.PrepareVote](r)

	r.base, r.leaves[0] = genesis, nil
	r.openBallot(2)
	block := r.child(0, r.delivered(r.slice(0, s.entries[0], r.entry(0, 2, 10))))
	r.prepare(block)
	r.wantVote(block)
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
			Round: 1 + i/40, Build: i / 20, Last: 255, PartFirst: uint8(i), PartLast: uint8(i),
			Base: 1 << 40, Refs: wire.AppendRef(nil, uint16(i), 0), Bulk: wire.Bulk{Data: make([]byte, 5000)},
		})
		r.Run(200 * time.Microsecond)
		if s := r.subject().checker.find(1); s != nil {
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
	s0 := r.delivered(r.slice(0, r.entry(0, 1, 50)))
	want[ballot.SliceHeld](r)

	s1 := r.delivered(r.slice(1, r.entry(1, 1, 50)))
	r.Run(100 * time.Millisecond)
	r.send(shard1, s1.entries[0])
	want[ballot.SliceHeld](r)

	s1.Index = 3000 // past the junk, which until then might be entries of a later round
	r.advance(s0, s1)
	for range 20 {
		r.advance()
	}
	r.send(sequencer, r.certified())
	for _, s := range r.subject().checker.shards {
		if s.spendBytes != 0 || s.witnessBytes != 0 || s.queued != 0 || len(s.entries)+len(s.builds) != 0 {
			t.Fatalf("shard %d still books %d and %d bytes", s.id, s.spendBytes, s.witnessBytes)
		}
	}
}
