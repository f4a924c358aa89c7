package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// No node can rule out that an earlier request for a spend is still on its way, or lies in a log
// that it cannot see. The wallet can: it knows what it has sent. So no request is sent until its entry is
// written, and it removes that entry only if nothing that it sent can be certified. No request
// touches another's entry, so processes that share a record need no lock.

// Send is one request's entry in a Sent record.
type Send struct {
	State proof.Hash
	Call  uint64 // random, to tell it from other requests for the state
}

// Sent is a wallet's durable record of the spends that may get certified. [Folder] is one.
// In a database it is a table of Sends, indexed by state. Its methods may be called at the same time.
type Sent interface {
	// Add returns once the entries would survive a power cut. A spend is not sent unless it succeeds.
	Add([]Send) error
	// Remove deletes the entries. That need not be durable.
	Remove([]Send) error
	// Has reports, for each state, whether any entry names it, whoever added that.
	Has([]proof.Hash) ([]bool, error)
}

// recordWait is how long a request waits for a store, unless it cannot be sent without.
const recordWait = 2 * time.Second

// maxHungCalls lets a wallet outlast a few calls of a store that never return.
const maxHungCalls = 16

var errStoreHangs = errors.New("it does not answer")

// record writes to a Sent in batches: whatever comes during one write goes in the next.
type record struct {
	adds, removes lane
}

func newRecord(store Sent, timeout time.Duration) *record {
	if store == nil {
		return nil
	}
	r := &record{}
	add := store.Add
	if folder, ok := store.(Folder); ok {
		add = folder.markingIfSlow(folder.Add, min(recordWait, timeout/2))
	}
	r.adds.calls, r.removes.calls = newCalls(maxHungCalls, timeout), newCalls(1, recordWait)
	r.adds.write = func(b *batch) ([]bool, error) { return nil, add(b.sends) }
	r.removes.write = func(b *batch) ([]bool, error) {
		if err := store.Remove(b.sends); err != nil || len(b.asked) == 0 {
			return nil, err
		}
		found, err := store.Has(b.asked)
		if err == nil && len(found) != len(b.asked) {
			err = errors.New("it did not answer for each state")
		}
		return found, err
	}
	return r
}

// storeCalls gives up on a store's calls that take too long, and makes no more while too many of those have yet to return.
type storeCalls struct {
	underWay chan struct{}
	limit    time.Duration
}

func newCalls(most int, limit time.Duration) storeCalls {
	return storeCalls{make(chan struct{}, most), limit}
}

// make returns errStoreHangs if the call has not returned.
func (c storeCalls) make(call func() error) error {
	select {
	case c.underWay <- struct{}{}:
	default:
		return errStoreHangs
	}
	var err error
	returned := begin(func() {
		err = call()
		<-c.underWay
	})
	if !await(context.Background(), returned, c.limit) {
		return errStoreHangs
	}
	return err
}

// batch is the entries of one write. found and err may be read once done is closed.
type batch struct {
	sends []Send
	asked []proof.Hash
	done  chan struct{}
	found []bool // for each of asked
	err   error
}

// lane makes one kind of write, one batch at a time. It has a goroutine only while it has work.
type lane struct {
	write func(*batch) ([]bool, error)
	calls storeCalls

	mu      sync.Mutex
	next    *batch
	last    *batch // the latest that was joined
	running bool
}

// join puts an entry in the next batch. If ask is set, it also returns its place in that batch's found.
func (l *lane) join(send Send, ask bool) (b *batch, place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next = &batch{done: make(chan struct{})}
	}
	b, l.last = l.next, l.next
	b.sends = append(b.sends, send)
	if ask {
		b.asked = append(b.asked, send.State)
	}
	if !l.running {
		l.running = true
		go l.run()
	}
	return b, len(b.asked) - 1
}

func (l *lane) run() {
	for {
		l.mu.Lock()
		b := l.next
		l.next, l.running = nil, b != nil
		l.mu.Unlock()
		if b == nil {
			return
		}
		b.found, b.err = l.writeInTime(b)
		close(b.done)
	}
}

func (l *lane) writeInTime(b *batch) ([]bool, error) {
	var found []bool
	err := l.calls.make(func() (err error) {
		found, err = l.write(b)
		return err
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// enter adds a spend's entry, if the client has a record. The caller sends only if awaitEntries then succeeds.
func (s *shared) enter(r *request) {
	if s.record != nil && !r.lookup {
		r.call = rand.Uint64()
		r.entered, _ = s.record.adds.join(Send{r.id, r.call}, false)
	}
}

// awaitEntries returns nil once a batch of entries is durable.
func awaitEntries(ctx context.Context, b *batch, until time.Time) error {
	err := errStoreHangs
	switch {
	case await(ctx, b.done, time.Until(until)):
		err = b.err
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	}
	if err != nil {
		return cannotKeep(err)
	}
	return nil
}

// withhold ends a request that has not begun, as it was cancelled or one of the wallet's stores has failed.
func (r *request) withhold(why error) Result {
	r.Ending = machine.Ending{Outcome: machine.WithAnswer, Clean: true}
	if errors.Is(why, context.Canceled) {
		return Result{StateID: r.id, Reason: "cancelled before it was sent"}
	}
	r.entered = nil // whatever was written stays, which errs towards Unknown
	return Result{StateID: r.id, Reason: "it was not sent, as " + printable(why.Error())}
}

// owesRecord reports whether a request that has ended has anything to write, so that settle may block.
func (r *request) owesRecord() bool { return r.entered != nil && r.Ending.Clean }

// settle brings the record up to date with a request that has ended, and decides whether its refusal is Refused.
func (s *shared) settle(r *request, result *Result) {
	clean := r.Ending.Outcome == machine.AsRefused && !r.lookup
	if !clean && !r.owesRecord() {
		return
	}
	vouched := clean && (s.options.NewSpends || r.notLogged)
	earlier, err := s.record.leave(r, vouched)
	switch {
	case !clean:
	case Refusal(r.Ending.Refusal) == Invalid, vouched && !earlier && (err == nil || s.options.NewSpends && s.record == nil):
		result.Outcome = Refused // judge has checked that an Invalid one is forged
	case earlier:
		result.Reason += " (this request logged nothing, but the wallet's record has an earlier one for this state)"
	case vouched:
		result.Reason += fmt.Sprintf(" (this request logged nothing, but an earlier one may have: %s)", printable(err.Error()))
	default:
		result.Reason += " (this request logged nothing, but an earlier one for the same spend may have)"
	}
}

var errNoRecord = errors.New("the wallet keeps no record of what it has sent")

func cannotKeep(err error) error { return fmt.Errorf("the record of sends cannot be kept: %w", err) }

// leave removes the entry of a request that ended clean. If asked, it then reports whether the state has
// another. With an error, the record cannot show that there was none.
func (rec *record) leave(r *request, ask bool) (earlier bool, err error) {
	if r.entered == nil {
		return false, errNoRecord
	}
	if !await(context.Background(), r.entered.done, min(recordWait, time.Until(r.endBy))) { // it was cancelled meanwhile
		return false, cannotKeep(errStoreHangs)
	}
	b, place := rec.removes.join(Send{r.id, r.call}, ask)
	if !await(context.Background(), b.done, time.Until(r.endBy)) {
		return false, cannotKeep(errStoreHangs)
	}
	if b.err != nil {
		return false, cannotKeep(b.err)
	}
	return ask && b.found[place], nil
}

// flush gives a moment to the removals that their requests had no time left to wait for.
func (rec *record) flush() {
	if rec == nil {
		return
	}
	rec.removes.mu.Lock()
	last := rec.removes.last
	rec.removes.mu.Unlock()
	if last != nil {
		await(context.Background(), last.done, recordWait)
	}
}

// begin starts work that may hang, and returns a channel that is closed when it ends.
func begin(work func()) chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	return done
}

// await reports whether done is closed within the limit, and before ctx ends.
func await(ctx context.Context, done <-chan struct{}, limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
	case <-ctx.Done():
	}
	return isClosed(done)
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
