package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// Bounds on what it reads ahead. A mirror has a walker for each shard, but only one for the rounds.
	aheadRuns, aheadRounds, aheadPacked, aheadBytes = 64, 512, 4 * maxPerFolder, 48 << 20
	// holeCheckEvery spaces the listings that tell a lost object from one that is still to come.
	holeCheckEvery = 5 * time.Second
)

// walker reads a chain in order. It is not safe for concurrent use.
type walker struct {
	Chain
	// next is the first round of the next run. Until one has been read, it is any round in that run.
	next    uint64
	started bool
	limit   uint64 // no run that starts after it is read ahead

	streak          int        // runs read since the last error
	ahead           []fetching // in order
	unread          []listed   // what comes after those, as far as it has been listed
	unlisted        uint64     // the first round after that, or Newest once a listing has shown no more
	bytes, requests int        // of ahead
	listAt          int        // the streak from which it may list again
	holeCheckAt     time.Time
}

type fetching struct {
	listed
	result chan fetched
}

type fetched struct {
	object
	err error
}

// getLater starts a get.
func (a *Archive) getLater(ctx context.Context, at address) chan fetched {
	result := make(chan fetched, 1)
	go func() {
		o, err := a.get(ctx, at)
		result <- fetched{o, err}
	}()
	return result
}

// walk starts at the run that holds a round.
func (c Chain) walk(from uint64) *walker { return &walker{Chain: c, next: from, limit: Newest - 1} }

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
		w.streak, w.listAt = 0, 0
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
	if len(w.ahead) == 0 || w.ahead[0].round != first {
		w.ahead, w.unread, w.unlisted, w.bytes, w.requests = nil, nil, first, 0, 0
	}
	if len(w.ahead) > 0 || w.streak >= behindAfter {
		w.readAhead(ctx)
	}
	if len(w.ahead) == 0 || w.ahead[0].round != first {
		return w.archive.get(ctx, w.address(first))
	}
	next := w.ahead[0]
	w.ahead = w.ahead[1:]
	w.count(next.listed, -1)
	f := <-next.result
	return f.object, f.err
}

func (w *walker) count(name listed, sign int) {
	w.bytes += sign * int(name.size)
	if !name.packed {
		w.requests += sign
	}
}

// hasRoom reports whether one more run may be read ahead.
func (w *walker) hasRoom() bool {
	requests, runs := aheadRuns, aheadRuns
	if w.kind == kindRounds {
		requests, runs = aheadRounds, aheadPacked
	}
	return w.requests < requests && w.bytes < aheadBytes && len(w.ahead) < runs
}

// readAhead starts to read the next runs at once, since one at a time would
// cost a round trip for each. If it cannot list them, they are read one at a time.
func (w *walker) readAhead(ctx context.Context) {
	for w.hasRoom() && (len(w.unread) > 0 || w.list(ctx)) {
		next := fetching{w.unread[0], w.archive.getLater(ctx, w.address(w.unread[0].round))}
		w.ahead, w.unread = append(w.ahead, next), w.unread[1:]
		w.count(next.listed, 1)
	}
}

// list lists the next folder, and reports whether it has more runs.
func (w *walker) list(ctx context.Context) bool {
	from := w.unlisted
	if from > w.limit || w.streak < w.listAt {
		return false
	}
	names, _ := w.archive.siblings(ctx, w.series, from, 0)
	w.unread = slices.DeleteFunc(names, func(name listed) bool { return name.round < from || name.round > w.limit })
	w.unlisted = folderAfter(from)
	if len(w.unread) == 0 { // near the end, a listing for each run is a waste
		w.unlisted, w.listAt = Newest, w.streak+aheadRuns
	}
	return len(w.unread) > 0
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
