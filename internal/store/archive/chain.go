package archive

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Chain is a series of runs, each starting at the round after the last of the one before.
type Chain struct {
	archive *Archive
	series  series
	kind    kind
	shard   uint16
}

// RoundsChain returns the chain of certified rounds.
func (a *Archive) RoundsChain() Chain { return Chain{a, roundsSeries, kindRounds, 0} }

// LeavesChain returns the chain of a shard's leaves. A round's leaves are in the
// chain of the shard that owned their subtree in the round before.
func (a *Archive) LeavesChain(shard uint16) Chain {
	return Chain{a, leavesOf(shard), kindLeaves, shard}
}

func (c Chain) address(first uint64) address {
	return address{c.series.name(first), c.kind, c.shard, first}
}

// Link is a run's place in its chain.
type Link struct {
	First, Last uint64
	// NeedsBase is the last round so far whose leaves the chain lacks, because of a
	// gap or because its shard was not born. Only a base from then on has them.
	NeedsBase uint64
}

// Find returns the run that holds a round, or else the last before it, which is
// the zero Link if there is none.
func (c Chain) Find(ctx context.Context, round uint64) (Link, error) {
	first, found, err := c.archive.floor(ctx, c.series, round)
	if !found {
		return Link{}, err
	}
	return c.Link(ctx, first)
}

const (
	// A walker that has read this many runs without reaching the end is behind, and reads ahead.
	behindAfter = 3
	// Bounds on what it reads ahead.
	aheadObjects, aheadBytes = 64, 48 << 20
	// holeCheckEvery spaces the listings that tell a lost object from one that is still to come.
	holeCheckEvery = 5 * time.Second
)

// walker reads a chain in order. It is not safe for concurrent use.
type walker struct {
	Chain
	// next is the first round of the next run. Until one has been read, it is any round in that run.
	next    uint64
	started bool

	streak      int // runs read since the last error
	ahead       map[uint64]chan fetched
	holeCheckAt time.Time
}

type fetched struct {
	object
	err error
}

// walk starts at the run that holds a round.
func (c Chain) walk(from uint64) *walker { return &walker{Chain: c, next: from} }

// read returns the next run, or an error that matches ErrNotYet at the end of
// the chain. After any error it may be called again.
func (w *walker) read(ctx context.Context) (object, error) {
	first, err := w.locate(ctx)
	if err != nil {
		return object{}, err
	}
	o, err := w.fetch(ctx, first)
	if errors.Is(err, ErrMissing) {
		o, err = w.explainAbsence(ctx, first)
	}
	if err != nil {
		w.streak = 0
		return object{}, err
	}
	if o.Last < w.next { // it was written since locate looked, and ends too soon
		return w.read(ctx)
	}
	w.next, w.started = o.Last+1, true
	w.streak++
	return o, nil
}

// locate returns the first round of the run to read.
func (w *walker) locate(ctx context.Context) (uint64, error) {
	if w.started {
		return w.next, nil
	}
	link, err := w.Find(ctx, w.next)
	switch {
	case link.Last >= w.next:
		return link.First, err
	case link.Last > 0:
		return link.Last + 1, err
	}
	return w.next, err
}

func (w *walker) fetch(ctx context.Context, first uint64) (object, error) {
	if len(w.ahead) == 0 && w.streak >= behindAfter {
		w.readAhead(ctx, first)
	}
	result, isAhead := w.ahead[first]
	if !isAhead {
		clear(w.ahead)
		return w.archive.get(ctx, w.address(first))
	}
	delete(w.ahead, first)
	f := <-result
	return f.object, f.err
}

// readAhead starts to read the next runs at once, since one at a time would
// cost a round trip for each. If it cannot list them, they are read one at a time.
func (w *walker) readAhead(ctx context.Context, first uint64) {
	names, _ := w.archive.siblings(ctx, w.series, first, 0)
	w.ahead = map[uint64]chan fetched{}
	var bytes int64
	for _, name := range names {
		if name.round < first {
			continue
		}
		bytes += name.size
		if len(w.ahead) == aheadObjects || bytes > aheadBytes {
			return
		}
		result := make(chan fetched, 1)
		w.ahead[name.round] = result
		go func() {
			o, err := w.archive.get(ctx, w.address(name.round))
			result <- fetched{o, err}
		}()
	}
	if len(w.ahead) < behindAfter { // near the end, a listing for each run is a waste
		w.streak = -aheadObjects
	}
}

// explainAbsence tells a run that is still to come from one that is lost, which
// shows in that a later one exists.
func (w *walker) explainAbsence(ctx context.Context, first uint64) (object, error) {
	notYet := &ObjectError{w.series.name(first), ErrNotYet}
	if time.Now().Before(w.holeCheckAt) {
		return object{}, notYet
	}
	newest, found, err := w.archive.floor(ctx, w.series, Newest)
	if err != nil {
		return object{}, err
	}
	// An archive that has gone back is filled again with longer runs.
	holder, err := w.Find(ctx, w.next)
	if err != nil && !IsHole(err) {
		return object{}, err
	}
	if holder.Last >= w.next {
		return w.archive.get(ctx, w.address(holder.First))
	}
	if !found || newest < first {
		w.holeCheckAt = time.Now().Add(holeCheckEvery)
		return object{}, notYet
	}
	// Both may have been written since the first look.
	first, err = w.locate(ctx)
	if err != nil {
		return object{}, err
	}
	o, err := w.archive.get(ctx, w.address(first))
	if errors.Is(err, ErrMissing) {
		err = o.blame(fmt.Errorf("%w, though %s exists", ErrMissing, w.series.name(newest)))
	}
	return o, err
}
