package check

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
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

// edit changes each of some parts, and returns them.
func edit(parts []*wire.SlicePart, change func(*wire.SlicePart)) []*wire.SlicePart {
	for _, p := range parts {
		change(p)
	}
	return parts
}

func TestStepsMayComeInAnyOrderAndTwice(t *testing.T) {
	r := newRig(t, Config{})
	r.settle(r.slice(0, r.entry(0, 1, 200)))
	for range 10 {
		s := r.threeSteps()
		if whole := r.slice(0, s.entries...); !slices.Equal(s.Roots, whole.Roots) {
			t.Fatal("the roots depend on the steps")
		}
		all := slices.Concat(messages(s.entries), messages(s.Parts), messages(s.Parts))
		r.Rand().Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		r.send(shard0, all...)
		r.wantAttested(s)
	}
}

func TestEveryStepIsAttestedAsASliceOnceItIsChecked(t *testing.T) {
	r := newRig(t, Config{})
	s := r.threeSteps()
	r.send(shard0, messages(s.entries)...)
	for step := range uint8(3) {
		r.send(shard0, messages(s.Step(step)[1:])...)
		wantNo[wire.Attestation](r)
		r.send(shard0, s.Step(step)[0])
		got, soFar := want[wire.Attestation](r), r.slice(0, s.entries[:step+1]...)
		if got.StepID != s.Step(step)[0].StepID || !r.attests([]*wire.Attestation{got}, soFar, 60*int(step+1)) {
			t.Fatalf("after step %d it says %+v", step, got)
		}
	}
}

func TestStepsWhoseRoundWentOnWithoutThemAreNotChecked(t *testing.T) {
	r := newRig(t, Config{})
	s := r.threeSteps()
	r.send(shard0, messages(s.Step(0))...) // without their spends
	r.settle()
	r.deliver(s)
	r.query(s)
	wantNo[wire.Attestation](r)
}

func TestALostStepIsAskedForThoughTheNextRoundsStepsKeepComing(t *testing.T) {
	for lost := range uint8(3) {
		r := newRig(t, Config{})
		s := r.threeSteps()
		r.send(shard0, messages(s.entries)...)
		r.send(shard0, messages(slices.Concat(s.Step((lost+1)%3), s.Step((lost+2)%3)))...)
		r.query(s)
		for step := range uint8(partQuiet / beat) {
			r.send(shard0, &wire.SlicePart{StepID: wire.StepID{Round: 2, Step: 1 + step, Last: s.Last}})
		}
		r.query(s)
		if need := want[wire.SliceNeed](r); need.From != s.Step(lost)[0].StepID {
			t.Fatalf("asked for %+v", need)
		}
		r.send(shard0, messages(s.Step(lost))...)
		r.wantAttested(s)
	}
}

func TestASliceThatHasAllArrivedIsNotAskedFor(t *testing.T) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: time.Second, Max: time.Second}
	s := r.deliver(r.threeSteps())
	r.query(s)
	r.Run(partQuiet)
	r.query(s)
	wantNo[wire.SliceNeed](r)
	wantNo[wire.Attestation](r)
}

func TestASliceMayHave256StepsAndNoMore(t *testing.T) {
	r := newRig(t, Config{})
	var entries []*wire.Ahead
	for i := range uint64(256) {
		entries = append(entries, r.entry(0, 1+i, 1))
	}
	s := r.deliver(r.stepped(entries...))
	r.Run(time.Second)
	r.wantAttested(s)
	r.deliver(s) // step 256 would be numbered 0
	wantNo[wire.Attestation](r)
}

// cheatWith delivers the parts that forge makes of an honest slice of three steps.
func cheatWith(forge func(r *rig, s slice) []*wire.SlicePart) func(*rig) slice {
	return func(r *rig) slice {
		s := r.threeSteps()
		s.Parts = forge(r, s)
		return r.deliver(s)
	}
}

// posingAs relabels parts as a step of a slice.
func posingAs(s slice, step uint8, parts []*wire.SlicePart) []*wire.SlicePart {
	build := s.Parts[0].Build
	return edit(parts, func(p *wire.SlicePart) { p.Build, p.Step = build, step })
}

// These are further cases of dishonestSlices.
var dishonestSteps = map[string]func(r *rig) slice{
	"the first step left out": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return edit(slices.Concat(s.Step(1), s.Step(2)), func(p *wire.SlicePart) { p.Step-- })
	}),
	"a middle step left out": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), posingAs(s, 1, s.Step(2)))
	}),
	"a gap in the steps": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1), posingAs(s, 3, s.Step(2)))
	}),
	"two steps swapped": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		first, second := s.Step(0), s.Step(1)
		return slices.Concat(posingAs(s, 0, second), posingAs(s, 1, first), s.Step(2))
	}),
	"a step repeated": cheatWith(func(r *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1), posingAs(s, 2, r.threeSteps().Step(1)), posingAs(s, 3, s.Step(2)))
	}),
	"a step with one part twice and another missing": cheatWith(func(_ *rig, s slice) []*wire.SlicePart {
		return slices.Concat(s.Step(0), s.Step(1)[1:], s.Step(1)[1:2], s.Step(2))
	}),
	"a step that starts from another tree": func(r *rig) slice {
		e := r.entry(0, 2, 60)
		honest, s := r.stepsOn(r.leaves[0], 0, nil, []*wire.Ahead{e}), r.sliceOn(r.leaves[0][1:], 0, e)
		s.Parts = slices.Concat(honest.Step(0), posingAs(honest, 1, s.Parts))
		return r.deliver(s)
	},
	"an unsigned spend in an early step": func(r *rig) slice {
		e := r.entry(0, 2, 10)
		e.Data[5*proof.SpendSize-1] ^= 1
		return r.deliver(r.stepped(e, r.entry(0, 3, 10)))
	},
}

func TestAStateCannotBeAddedInTwoSteps(t *testing.T) {
	r := newRig(t, Config{})
	e := r.entry(0, 1, 1)
	first, s := r.stepsOn(nil, 0, []*wire.Ahead{e}, nil), r.slice(0, e)
	s.Parts = slices.Concat(first.Step(0), posingAs(first, 1, s.Parts))
	r.deliver(s)
	if got := want[wire.Attestation](r); got.Step != 0 {
		t.Fatalf("it attested step %d", got.Step)
	}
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
	r.Latency.Min, r.JobTime.Min = r.Latency.Max, r.JobTime.Max // or the number of sendings that it takes is a matter of luck
	s := r.longSlice(5)
	r.send(shard0, messages(s.entries)...)
	r.send(shard0, messages(s.Parts[1:])...)
	for range 3 {
		r.send(shard0, messages(s.Parts)...)
	}
	r.wantAttested(s)
}

// A reference is 4 bytes, and the leaf that is kept for it 72.
func TestTheLeavesOfEarlierStepsStayWithinTheBound(t *testing.T) {
	r := newRig(t, Config{WitnessBytes: longBound})
	s := r.longSlice(400)
	r.send(shard0, messages(s.Parts)...)
	for _, e := range s.entries {
		r.send(shard0, e)
		if booked := r.subject().find(0).witnessBytes; booked > longBound {
			t.Fatalf("it keeps %d bytes", booked)
		}
	}
	r.settle()
	if booked := r.subject().find(0).witnessBytes; booked != 0 {
		t.Fatalf("it still books %d bytes", booked)
	}
}

// Each waiting part costs the loop time at every message, whatever its size.
func TestEmptyPartsAreBoundedInNumber(t *testing.T) {
	r := newRig(t, Config{})
	for i := range 2 * maxWaitingParts {
		r.Node(shard1).Env.Send(subject, &wire.SlicePart{StepID: wire.StepID{Round: 1, Step: uint8(1 + i>>8), Last: 255}, PartFirst: uint8(i), PartLast: uint8(i)})
	}
	r.Run(time.Second)
	if n := len(slices.Collect(r.subject().find(1).waitingParts())); n == 0 || n > maxWaitingParts {
		t.Fatalf("%d parts wait", n)
	}
	r.wantAttested(r.deliver(r.slice(1, r.entry(1, 1, 10))))
}

func TestOnlyBuildsThatTheirLeaderGaveUpAreDropped(t *testing.T) {
	r := newRig(t, Config{})
	e := r.entry(0, 1, 10)
	abandoned, again := r.slice(0, e), r.slice(0, e)
	r.brief.Settled++
	next := r.sliceOn(again.Leaves, 0, r.entry(0, 2, 10))
	r.brief.Settled--
	r.send(shard0, messages(slices.Concat(abandoned.Parts, next.Parts))...)
	r.send(shard0, messages(again.Parts)...) // overtaken by the round that stands on it
	r.send(shard0, e, next.entries[0])
	var builds []uint64
	for _, a := range take[wire.Attestation](r) {
		builds = append(builds, a.Build)
	}
	slices.Sort(builds)
	if !slices.Equal(builds, []uint64{again.Parts[0].Build, next.Parts[0].Build}) {
		t.Fatalf("it attested builds %v", builds)
	}
}

func TestALostSliceIsAskedForThoughTheNextRoundsIsOverdueToo(t *testing.T) {
	r := newRig(t, Config{})
	s := r.threeSteps()
	for range partQuiet/(2*beat) + 2 {
		r.query(s)
		r.send(shard0, &wire.StepQuery{StepID: wire.StepID{Round: 2, Last: s.Last}})
	}
	if need := want[wire.SliceNeed](r); need.From != s.Step(0)[0].StepID {
		t.Fatalf("asked for %+v", need)
	}
}
