package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// No node can rule out that an earlier request for a spend is still on its way, or lies in a log
// that it cannot see. The wallet can: it knows what it has sent. So no request is sent until its entry is
// written, and it removes that entry only if nothing that it sent can be certified. It touches another's
// entry only with a proof that that is dead, so processes that share a record need no lock.

// Send is one request's entry in a Sent record.
type Send struct {
	State proof.Hash
	Call  uint64 // tells it from other requests for the state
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

// SentLister is a Sent that also shows its entries, as [Folder] does. Only then can a client tell that a
// lost send had the last round that has now passed. With any other Sent, that spend stays Unknown, though Dead.
type SentLister interface {
	Sent
	// Entries returns every entry that names one of the states.
	Entries([]proof.Hash) ([]Send, error)
}

// newCall draws a request's Call. Its upper half is the spend's last round, if it has one that fits.
// Any other Call, an earlier release's too, is all random, and so names no given round.
func newCall(lastRound uint64) uint64 {
	if lastRound == 0 || lastRound > math.MaxUint32 {
		return rand.Uint64()
	}
	return lastRound<<32 | uint64(rand.Uint32())
}

// question asks a record for other sends of a spend's state, and for its key's birth.
type question struct {
	spend proof.SignedSpend
	dead  bool // the state was proved unspent at the spend's last round
}

// removeDead removes the entries whose last round has been proved to have passed, whoever added them.
func removeDead(store Sent, asked []question) error {
	lister, lists := store.(SentLister)
	var states []proof.Hash
	dead := map[Send]bool{}
	for _, q := range asked {
		if q.dead {
			states = append(states, q.spend.StateID())
			dead[Send{q.spend.StateID(), q.spend.LastRound}] = true
		}
	}
	if !lists || len(states) == 0 {
		return nil
	}
	entries, err := lister.Entries(states)
	entries = slices.DeleteFunc(entries, func(e Send) bool { return !dead[Send{e.State, e.Call >> 32}] })
	if err != nil || len(entries) == 0 {
		return err
	}
	return store.Remove(entries)
}

// recordWait is how long a request waits for a store, unless it cannot be sent without.
const recordWait = 2 * time.Second

// maxHungCalls lets a wallet outlast a few calls of a store that never return.
const maxHungCalls = 16

// maxAccepted bounds record.accepted. Forgetting an entry errs towards Unknown.
const maxAccepted = 1 << 14

var errStoreHangs = errors.New("it does not answer")

// record writes to a Sent in batches: whatever comes during one write goes in the next.
type record struct {
	adds, removes lane

	mu sync.Mutex
	// accepted has, by state, the entry of a request that ended Accepted with no stray try. An expiry of that spend ends it too.
	accepted map[proof.Hash]uint64
}

func newRecord(store Sent, timeout time.Duration) *record {
	if store == nil {
		return nil
	}
	r := &record{accepted: map[proof.Hash]uint64{}}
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
		if err := removeDead(store, b.asked); err != nil {
			return nil, err
		}
		origin, err := originOf(store, false)
		if err != nil {
			return nil, err
		}
		states := make([]proof.Hash, 0, 2*len(b.asked))
		for _, q := range b.asked {
			states = append(states, q.spend.StateID(), birthOf(origin, q.spend.Owner))
		}
		found, err := store.Has(states)
		if err == nil && len(found) != len(states) {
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
	asked []question
	done  chan struct{}
	found []bool // for each of asked: whether its state has an entry, and whether its key's birth has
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

// join puts an entry in the next batch. If ask is not nil, it also returns its place in that batch's asked.
func (l *lane) join(send Send, ask *question) (b *batch, place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next = &batch{done: make(chan struct{})}
	}
	b, l.last = l.next, l.next
	b.sends = append(b.sends, send)
	if ask != nil {
		b.asked = append(b.asked, *ask)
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
		r.call = newCall(r.spend.LastRound)
		r.entered, _ = s.record.adds.join(Send{r.id, r.call}, nil)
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

func (rec *record) noteAccepted(entry Send) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if len(rec.accepted) >= maxAccepted {
		clear(rec.accepted)
	}
	rec.accepted[entry.State] = entry.Call
}

func (rec *record) removeAccepted(state proof.Hash) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if call, found := rec.accepted[state]; found {
		delete(rec.accepted, state)
		rec.removes.join(Send{state, call}, nil)
	}
}

func cannotKeep(err error) error { return fmt.Errorf("the record of sends cannot be kept: %w", err) }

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
