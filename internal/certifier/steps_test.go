package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// stepped builds shard 0's next slice with one step for each entry.
func (r *rig) stepped(entries ...*wire.Ahead) slice {
	return r.stepsOn(r.leaves[0], 0, slices.Collect(slices.Chunk(entries, 1))...)
}

// threeSteps takes entries 2 to 4. Each step has several parts.
func (r *rig) threeSteps() slice {
	return r.stepped(r.entry(0, 2, 60), r.entry(0, 3, 60), r.entry(0, 4, 60))
}

func (r *rig) query(s slice) {
	round := s.Parts[0].Round
	name := wire.SliceName(round, s.First, s.Last, r.base.Block.Roots[s.First:int(s.Last)+1], s.Roots)
	r.send(sequencer, &ballot.SliceQuery{Open: r.open, Shard: s.Shard, Round: round, Name: name, Leader: s.leader()})
}

// edit changes each of some parts, and returns them.
func edit(parts []*wire.SlicePart, change func(*wire.SlicePart)) []*wire.SlicePart {
	for _, p := range parts {
		change(p)
	}
	return parts
}

func TestStepsMayComeInAnyOrderAndTwice(t *testing.T) {
	r := newRig(t, Config{})
	r.advance(r.slice(0, r.entry(0, 1, 200)))
	for range 10 {
		s := r.threeSteps()
		if whole := r.slice(0, s.entries...); !slices.Equal(s.Roots, whole.Roots) {
			t.Fatal("the roots depend on the steps")
		}
		all := slices.Concat(messages(s.entries), messages(s.Parts), messages(s.Parts))
		r.Rand().Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		r.send(sequencer, all...)
		if held := want[ballot.SliceHeld](r); held.Inserted != 180 {
			t.Fatalf("holds %+v", held)
		}
	}
	block := r.child(0, r.threeSteps())
	r.prepare(block)
	r.wantVote(block)
}

func TestTheLeaderHearsOfEachStepOnceItIsChecked(t *testing.T) {
	r := newRig(t, Config{})
	s := r.threeSteps()
	r.send(sequencer, messages(s.entries)...)
	for step := range uint8(2) {
		r.send(sequencer, messages(s.Step(step)[1:])...)
		wantNo[wire.StepDone](r)
		r.send(sequencer, s.Step(step)[0])
		if done := want[wire.StepDone](r); *done != (wire.StepDone{Build: r.build, Step: step}) {
			t.Fatalf("after step %d it says %+v", step, done)
		}
		wantNo[ballot.SliceHeld](r)
	}
	r.send(sequencer, messages(s.Step(2))...)
	want[ballot.SliceHeld](r)
	if done := want[wire.StepDone](r); done.Step != 2 {
		t.Fatalf("after the last step it says %+v", done)
	}
}

// The leader's window would otherwise stay full of steps that nobody will check.
func TestTheLeaderHearsOfStepsWhoseRoundWentOnWithoutThem(t *testing.T) {
	r := newRig(t, Config{})
	s := r.threeSteps()
	r.send(sequencer, messages(slices.Concat(s.Step(0), s.Step(1)))...) // without their spends
	wantNo[wire.StepDone](r)
	r.advance()
	r.commit()
	if done := want[wire.StepDone](r); done.Step != 1 {
		t.Fatalf("it says %+v", done)
	}
	r.send(sequencer, messages(s.Step(2))...)
	if done := want[wire.StepDone](r); done.Step != 2 {
		t.Fatalf("it says %+v", done)
	}
}

func TestALostStepIsAskedForThoughTheNextRoundsStepsKeepComing(t *testing.T) {
	for lost := range uint8(3) {
		r := newRig(t, Config{})
		s := r.threeSteps()
		r.send(sequencer, messages(s.entries)...)
		r.send(sequencer, messages(slices.Concat(s.Step((lost+1)%3), s.Step((lost+2)%3)))...)
		r.query(s)
		for step := range uint8(partQuiet / beat) {
			r.send(sequencer, &wire.SlicePart{Round: 2, Step: 1 + step, More: true, Last: s.Last})
		}
		r.query(s)
		if need := want[wire.SliceNeed](r); need.Round != 1 {
			t.Fatalf("asked for %+v", need)
		}
		r.send(sequencer, messages(s.Parts)...)
		want[ballot.SliceHeld](r)
	}
}

func TestASliceThatHasAllArrivedIsNotAskedFor(t *testing.T) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: time.Second, Max: time.Second}
	s := r.delivered(r.threeSteps())
	r.query(s)
	r.Run(partQuiet)
	r.query(s)
	wantNo[wire.SliceNeed](r)
	wantNo[ballot.SliceHeld](r)
}

func TestASliceMayHave256StepsAndNoMore(t *testing.T) {
	r := newRig(t, Config{})
	var entries []*wire.Ahead
	for i := range uint64(256) {
		entries = append(entries, r.entry(0, 1+i, 1))
	}
	endless := r.stepped(entries...)
	edit(endless.Parts, func(p *wire.SlicePart) { p.More = true })
	r.deliver(endless)
	r.deliver(endless) // step 256 would be numbered 0
	r.Run(time.Second)
	wantNo[ballot.SliceHeld](r)

	r.deliver(r.stepped(entries...))
	r.Run(time.Second)
	if held := want[ballot.SliceHeld](r); held.Inserted != 256 {
		t.Fatalf("holds %+v", held)
	}
}

// refused delivers a slice that must not be held under any name.
func (r *rig) refused(s slice) slice {
	r.t.Helper()
	r.deliver(s)
	wantNo[ballot.SliceHeld](r)
	return s
}

// cheatWith delivers the parts that forge makes of an honest slice of three steps.
func cheatWith(forge func(r *rig, s slice) []*wire.SlicePart) func(*rig) slice {
	return func(r *rig) slice {
		s := r.threeSteps()
		s.Parts = forge(r, s)
		return r.refused(s)
	}
}

// posingAs relabels parts as a step of a slice.
func posingAs(s slice, step uint8, more bool, parts []*wire.SlicePart) []*wire.SlicePart {
	build := s.Parts[0].Build
	return edit(parts, func(p *wire.SlicePart) { p.Build, p.Step, p.More = build, step, more })
}

// These are further cases of dishonestSlices.
var dishonestSteps = map[string]func(r *rig) slice{
	"the first step left out": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return edit(slices.Concat(s.Step(1), s.Step(2)), func(p *wire.SlicePart) { p.Step-- })
	}),
	"a middle step left out": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), posingAs(s, 1, false, s.Step(2)))
	}),
	"a gap in the steps": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1), posingAs(s, 3, false, s.Step(2)))
	}),
	"two steps swapped": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		first, second := s.Step(0), s.Step(1)
		return slices.Concat(posingAs(s, 0, true, second), posingAs(s, 1, true, first), s.Step(2))
	}),
	"a step repeated": cheatWith(func(r *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1), posingAs(s, 2, true, r.threeSteps().Step(1)), posingAs(s, 3, false, s.Step(2)))
	}),
	"no last step": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return edit(s.Parts, func(p *wire.SlicePart) { p.More = true })
	}),
	"steps after the last": func(r *rig) slice {
		s := r.threeSteps()
		edit(s.Parts, func(p *wire.SlicePart) { p.More = false })
		return r.delivered(s) // its first step is a slice, with other roots
	},
	"a last step with one part that has more": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		s.Step(2)[0].More = true
		return s.Parts
	}),
	"a middle step with one part that is last": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		s.Step(1)[0].More = false
		return s.Parts
	}),
	"a step with one part twice and another missing": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1)[1:], s.Step(1)[1:2], s.Step(2))
	}),
	"a step that starts from another tree": func(r *rig) slice {
		e := r.entry(0, 2, 60)
		honest, s := r.stepsOn(r.leaves[0], 0, nil, []*wire.Ahead{e}), r.sliceOn(r.leaves[0][1:], 0, e)
		s.Parts = slices.Concat(honest.Step(0), posingAs(honest, 1, false, s.Parts))
		return r.refused(s)
	},
	"one state in two steps": func(r *rig) slice {
		e := r.entry(0, 2, 1)
		first, s := r.stepsOn(r.leaves[0], 0, []*wire.Ahead{e}, nil), r.slice(0, e)
		s.Parts = slices.Concat(first.Step(0), posingAs(first, 1, false, s.Parts))
		return r.refused(s)
	},
	"an unsigned spend in an early step": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[5*proof.SpendSize-1] ^= 1
		return r.refused(r.stepped(e, r.entry(0, 3, 10)))
	},
}

func TestTheLeafCountIsOfAllSteps(t *testing.T) {
	r := newRig(t, Config{})
	s := r.delivered(r.threeSteps())
	s.Leaves = s.Leaves[:60]
	r.prepare(r.child(0, s))
	r.wantRefusal("counts 60 leaves, but its slices give 180")
}

// longSlice has a dozen steps of so many spends. Their witnesses together are over longBound.
func (r *rig) longSlice(spends int) slice {
	var entries []*wire.Ahead
	for i := range uint64(12) {
		entries = append(entries, r.entry(0, 1+i, spends))
	}
	return r.stepped(entries...)
}

const longBound = 32 << 10

func TestALostStepGetsInPastTheLaterOnesThatFillTheMemory(t *testing.T) {
	r := newRig(t, Config{WitnessBytes: longBound})
	s := r.longSlice(5)
	r.send(sequencer, messages(s.entries)...)
	r.send(sequencer, messages(s.Parts[1:])...)
	for range 3 {
		r.send(sequencer, messages(s.Parts)...)
	}
	want[ballot.SliceHeld](r)
}

// A reference is 4 bytes, and the leaf that is kept for it 72.
func TestTheLeavesOfEarlierStepsStayWithinTheBound(t *testing.T) {
	r := newRig(t, Config{WitnessBytes: longBound})
	s := r.longSlice(400)
	r.send(sequencer, messages(s.Parts)...)
	for _, e := range s.entries {
		r.send(sequencer, e)
		if booked := r.subject().checker.find(0).witnessBytes; booked > longBound {
			t.Fatalf("it keeps %d bytes", booked)
		}
	}
	r.advance()
	r.commit()
	if booked := r.subject().checker.find(0).witnessBytes; booked != 0 {
		t.Fatalf("it still books %d bytes", booked)
	}
}

// Each waiting part costs the loop time at every message, whatever its size.
func TestEmptyPartsAreBoundedInNumber(t *testing.T) {
	r := newRig(t, Config{})
	for i := range 2 * maxWaitingParts {
		r.Node(shard1).Env.Send(subject, &wire.SlicePart{Round: 1, Step: uint8(1 + i>>8), More: true, Last: 255, PartFirst: uint8(i), PartLast: uint8(i)})
	}
	r.Run(time.Second)
	if n := len(slices.Collect(r.subject().checker.find(1).waitingParts())); n == 0 || n > maxWaitingParts {
		t.Fatalf("%d parts wait", n)
	}
	r.deliver(r.slice(1, r.entry(1, 1, 10)))
	want[ballot.SliceHeld](r)
}
