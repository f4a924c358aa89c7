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
// that it cannot see. The wallet can: it knows what it has sent. So each request writes an entry
// before it sends, and removes that entry only if nothing that it sent can be certified. No request
// touches another's entry, so processes that share a record need no lock.

// Send is one request's entry in a Sent record.
type Send struct {
	State proof.Hash
	Call  uint64 // random, to tell it from other requests for the state
}

// Sent is a wallet's durable record of the spends that may get certified. [Folder] is one.
// In a database it is a table of Sends, indexed by state. Its methods may be called at the same time.
type Sent interface {
	// Add returns once the entries would survive a power cut. An entry may be added twice.
	Add([]Send) error
	// Remove deletes the entries. That need not be durable.
	Remove([]Send) error
	// Has reports, for each state, whether any entry names it, whoever added that.
	Has([]proof.Hash) ([]bool, error)
}

// recordWait is how long a request waits for its record, which must never hold up a spend.
const recordWait = 2 * time.Second

var errRecordHangs = fmt.Errorf("it took over %v", recordWait)

// record writes to a Sent in batches: whatever comes during one write goes in the next.
type record struct{ adds, removes lane }

func newRecord(store Sent) *record {
	if store == nil {
		return nil
	}
	r := new(record)
	r.adds.write = func(b *batch) ([]bool, error) { return nil, store.Add(b.sends) }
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

// batch is the entries of one write. found and err may be read once done is closed.
type batch struct {
	number uint64 // a lane's batches end in this order
	sends  []Send
	asked  []proof.Hash
	done   chan struct{}
	found  []bool // for each of asked
	err    error
}

// lane makes one kind of write, one batch at a time. It has a goroutine only while it has work.
type lane struct {
	write func(*batch) ([]bool, error)

	mu      sync.Mutex
	next    *batch
	count   uint64
	running bool
	// hung is open while a write that ran out of time has not returned. Only run uses it.
	hung chan struct{}
}

// join puts an entry in the next batch. If ask is set, it also returns its place in that batch's found.
func (l *lane) join(send Send, ask bool) (b *batch, place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.count++
		l.next = &batch{number: l.count, done: make(chan struct{})}
	}
	b = l.next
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
	if l.hung != nil && !isClosed(l.hung) {
		return nil, errRecordHangs
	}
	var found []bool
	var err error
	returned := begin(func() { found, err = l.write(b) })
	if !await(context.Background(), returned, recordWait) {
		l.hung = returned
		return nil, errRecordHangs
	}
	return found, err
}

// enter adds a spend's entry, if the client has a record. The caller waits for r.entered before it sends.
func (s *shared) enter(r *request) {
	if s.record != nil && !r.lookup {
		r.call = rand.Uint64()
		r.entered, _ = s.record.adds.join(Send{r.id, r.call}, false)
	}
}

// owesRecord reports whether a request that has ended has anything to write, so that settle may block.
func (r *request) owesRecord() bool {
	return r.entered != nil && (r.Ending.Clean || !isClosed(r.entered.done) || r.entered.err != nil)
}

// settle brings the record up to date with a request that has ended, and decides whether its refusal is Refused.
func (s *shared) settle(r *request, result *Result) {
	clean := r.Ending.Outcome == machine.AsRefused && !r.lookup
	if !clean && !r.owesRecord() {
		return
	}
	vouched := clean && (s.options.NewSpends || r.notLogged)
	earlier, err := s.record.leave(r, vouched)
	switch {
	case !clean && err != nil && result.Outcome == Unknown:
		result.Reason += fmt.Sprintf(" (%s, so take a later refusal of this spend as unknown)", printable(err.Error()))
	case !clean:
	case Refusal(r.Ending.Refusal) == Invalid, vouched && !earlier && (err == nil || s.options.NewSpends && s.record == nil):
		result.Outcome = Refused // judge has checked that an Invalid one is forged
	case earlier && err == nil: // or else it may have found its own mark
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
	<-r.entered.done
	send := Send{r.id, r.call}
	if !r.Ending.Clean {
		if r.entered.err != nil { // or a later process would find no trace of it
			again, _ := rec.adds.join(send, false)
			if <-again.done; again.err != nil {
				return false, cannotKeep(again.err)
			}
		}
		return false, nil
	}
	b, place := rec.removes.join(send, ask)
	<-b.done
	if err := cmp.Or(r.entered.err, b.err); err != nil {
		return ask && b.err == nil && b.found[place], cannotKeep(err)
	}
	return ask && b.found[place], nil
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

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// await reports whether done is closed within the limit, and before ctx ends.
func await(ctx context.Context, done <-chan struct{}, limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-done:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}
