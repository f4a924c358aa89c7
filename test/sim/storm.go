package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/proof"
)

// faults are drawn with these weights, from a random half of them in each run:
// a run that has a few kinds often goes deeper than one that has all rarely.
// A fault that would leave the fault model does nothing.
var faults = []struct {
	weight int
	inject func(*run)
}{
	{2, (*run).loseMessages},
	{2, (*run).duplicateMessages},
	{2, (*run).reorderMessages},
	{3, (*run).starveOneKind},
	{3, (*run).isolate},
	{2, (*run).partition},
	{3, (*run).cutLinks},
	{1, (*run).tamperWithSlices},
	{3, (*run).pause},
	{2, (*run).slowDown},
	{4, (*run).stopOne},
	{5, (*run).stopMidStep},
	{2, (*run).blackout},
	{1, (*run).stopThreeCertifiers},
	{1, (*run).stopShard},
	{1, (*run).handOver},
	{1, (*run).jumpClock},
	{2, (*run).fillDisk},
	{2, (*run).failSyncs},
	{3, (*run).flipBits},
	{3, (*run).loseReplicaDisk},
	{3, (*run).loseCertifierDisk},
	{3, (*run).loseDiskOfOtherHolder},
	{1, (*run).loseAllButOneDisk},
	{2, (*run).splitShard},
	{1, (*run).moveReplica},
	{2, (*run).replaceCertifier},
	{1, (*run).cutFromSequencer},
}

// storm is the faults in force.
type storm struct {
	copying    bool // putBackCopies is under way
	over       bool
	undo       []*func()
	filters    []*func(*simloop.Packet)
	widespread int // faults that may keep any shard out of a round
	failing    int // faults that make the sequencer give up its attempts
	committees map[proof.Hash]proof.Committee

	falseOffers  map[*wire.Offer]bool      // so that no lie is told of a lie
	falseAppends map[*shardlog.Append]bool // which make nobody a leader

	cut      *cut      // nil between them
	sickness *sickness // nil between them
	sickened bool      // there has been one
	starved  bool      // see starveShard
	stats    sickStats
}

func (s *storm) filter(p *simloop.Packet) {
	for _, f := range s.filters {
		if !p.Drop {
			(*f)(p)
		}
	}
}

func (r *run) startStorm() {
	r.storm.committees = map[proof.Hash]proof.Committee{}
	r.storm.falseOffers = map[*wire.Offer]bool{}
	r.storm.falseAppends = map[*shardlog.Append]bool{}
	if r.plan.mode == calm {
		return
	}
	if r.plan.story != nil {
		r.plan.story(r)
		return
	}
	menu := []func(*run){(*run).stopOne}
	for _, f := range faults {
		if r.Chance(0.5) {
			menu = append(menu, slices.Repeat([]func(*run){f.inject}, f.weight)...)
		}
	}
	if r.plan.replayers != 0 { // they need keys to steal, and statements that no log holds
		menu = append(menu, (*run).moveReplica, (*run).strandEntries)
	}
	if theme := r.theme(); theme != nil {
		menu = slices.Clone(theme)
	}
	switch r.plan.mode {
	case third:
		menu = append(menu, slices.Repeat([]func(*run){(*run).loseCertifierDisk, (*run).hideCommit, (*run).forgetRounds}, 1+len(menu)/6)...)
	case twoFaced:
		menu = menu[:1+len(menu)/8]
		r.later(r.between(2*time.Second, 6*time.Second), r.betray)
	}
	var next func()
	next = func() {
		r.later(r.between(0, 2*r.plan.faultGap), next)
		oneOf(r.Rand(), menu...)(r)
	}
	r.later(r.between(0, 4*time.Second), next)
	r.every(time.Second, r.apart(r.takeBackups))
}

func (r *run) endStorm() {
	r.notef("healing")
	r.storm.over = true
	for _, undo := range r.storm.undo {
		(*undo)()
	}
	for _, m := range r.machines {
		m.fuse = nil
	}
}

// later runs f once d has passed, unless the storm is over by then.
func (r *run) later(d time.Duration, f func()) {
	r.After(d, r.apart(func() {
		if !r.storm.over {
			f()
		}
	}))
}

// lasting has undo run once: after d, when the storm ends, or when the result is called.
func (r *run) lasting(d time.Duration, undo func()) (end func()) {
	once := new(func())
	*once = func() {
		*once = func() {}
		undo()
	}
	r.storm.undo = append(r.storm.undo, once)
	end = func() { (*once)() }
	r.After(d, end)
	return end
}

// raise adds one to each count for d.
func (r *run) raise(d time.Duration, counts ...*int) (end func()) {
	for _, count := range counts {
		*count++
	}
	return r.lasting(d, func() {
		for _, count := range counts {
			*count--
		}
	})
}

// spell is how long a fault lasts: mostly around the protocols' timeouts.
func (r *run) spell() time.Duration {
	return r.between(0, oneOf(r.Rand(), 300*time.Millisecond, 2*time.Second, 2*time.Second, 6*time.Second))
}

// victim picks a machine, with a liking for leaders and the sequencer.
func (r *run) victim() *machine {
	if leader := r.leader(r.anyShard()); leader != nil && r.Chance(0.35) {
		return leader
	}
	if m := r.sequencer(); m != nil && r.World.Chance(0.2) {
		return m
	}
	if r.Chance(0.5) {
		return oneOf(r.Rand(), r.replicas(r.anyShard())...)
	}
	return oneOf(r.Rand(), r.machines...)
}

func (r *run) anyShard() uint16 { return oneOf(r.Rand(), r.Roster.Shards()...) }

// some picks n different machines.
func (r *run) some(n int, from []*machine) []*machine {
	from = slices.Clone(from)
	r.Rand().Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(n, len(from))]
}
