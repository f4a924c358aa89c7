package client

import (
	"cmp"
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
// touches an entry of another process, so processes that share a record need no lock.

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
		origin, err := originOf(store, false)
		if err != nil {
			return nil, err
		}
		states := make([]proof.Hash, 0, 2*len(b.asked))
		for _, spend := range b.asked {
			states = append(states, spend.StateID(), birthOf(origin, spend.Owner))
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
	asked []proof.SignedSpend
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
func (l *lane) join(send Send, ask *proof.SignedSpend) (b *batch, place int) {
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
		r.call = rand.Uint64()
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

// owesRecord reports whether a request that has ended has anything to write, so that settle may block.
func (r *request) owesRecord() bool { return r.entered != nil && r.Ending.Clean }

// settle brings the record up to date with a request that has ended, and decides whether its refusal or its expiry stands.
func (s *shared) settle(r *request, result *Result) {
	switch refused := r.Ending.Outcome == machine.AsRefused && !r.lookup; {
	case refused && Refusal(r.Ending.Refusal) == Invalid:
		_ = s.leave(r, false)
		result.Outcome = Refused // judge has checked that it is forged
	case refused && !s.options.NewSpends && !r.notLogged && !r.keptOut():
		_ = s.leave(r, false)
		result.Reason += " (this request logged nothing, but an earlier one for the same spend may have)"
	case refused:
		if err := s.leave(r, true); err != nil {
			result.Reason += fmt.Sprintf(" (this request logged nothing, but an earlier one may have: %s)", printable(err.Error()))
		} else {
			result.Outcome, result.Refusal = Refused, cmp.Or(result.Refusal, Unreachable)
		}
	case result.Outcome == Expired:
		s.settleExpiry(r, result)
	case r.Ending.Outcome == machine.AsAccepted && r.entered != nil && !r.Ending.Stray:
		s.record.noteAccepted(Send{r.id, r.call})
	default:
		_ = s.leave(r, false)
	}
}

// keptOut reports whether a refused spend never left, or a busy gateway turned it away. No shard
// can be asked about it then, so the record alone says whether it was sent before.
func (r *request) keptOut() bool { return r.Ending.Refusal == 0 || !r.sent || r.gatewayBusy }

// settleExpiry leaves a result Expired only if no try can still get the spend logged. Either its last
// round rules that out, or every try that the wallet has made of it is accounted for.
func (s *shared) settleExpiry(r *request, result *Result) {
	final := result.Dead || r.spend.LastRound != 0 && r.spend.LastRound < r.deadline+deadlineRounds
	if r.owesRecord() && !r.Ending.Stray {
		s.record.removeAccepted(r.id)
	}
	err := s.leave(r, !final && !r.Ending.Stray)
	if r.Ending.Stray {
		err = errors.New("one went unanswered, or is under way")
	}
	if !final && err != nil {
		result.Outcome, result.Unproven = Unknown, true
		result.Reason = "it missed its deadline, but another try may yet get it logged, as " + printable(err.Error()) + "; send it again"
	}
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

// leave removes the entry of a request that ended clean. If asked, it then returns nil only if the wallet has sent the state by no other.
func (s *shared) leave(r *request, ask bool) error {
	switch {
	case !r.owesRecord() && (!ask || s.record == nil && s.options.NewSpends):
		return nil
	case !r.owesRecord():
		return errors.New("the wallet keeps no record of what it has sent")
	case !await(context.Background(), r.entered.done, min(recordWait, time.Until(r.endBy))): // it was cancelled meanwhile
		return cannotKeep(errStoreHangs)
	}
	var about *proof.SignedSpend
	if ask {
		about = &r.spend
	}
	b, place := s.record.removes.join(Send{r.id, r.call}, about)
	switch {
	case !await(context.Background(), b.done, time.Until(r.endBy)):
		return cannotKeep(errStoreHangs)
	case b.err != nil:
		return cannotKeep(b.err)
	case ask && b.found[2*place]:
		return errors.New("the wallet's record has an earlier one for this state")
	case ask && !b.found[2*place+1] && !s.options.NewSpends:
		return errors.New("the wallet's record has not seen this key's whole life")
	}
	return nil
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
