// Package monitor follows a network as an auditor. It takes every round from
// every gateway separately and compares them, and behind that it audits the
// inserts, in spans that grow if rounds come faster than they can be audited.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/evidence"
)

const (
	// window is how many rounds are kept for comparing. A gateway that lags
	// further is compared once it catches up, which is enough: headers are chained.
	window     = 1 << 14
	retryAfter = time.Second
)

// Source is what the monitor needs of a client.
type Source interface {
	Round(ctx context.Context, number uint64) (proof.Checkpoint, error)
	WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error
	Audit(ctx context.Context, from, to uint64, progress func(float64)) (client.Audit, error)
	Handovers() []proof.Handover
}

// Options say what to follow.
type Options struct {
	// Gateways has a client for each gateway alone, and Any one that uses them all.
	Gateways []Source
	Any      Source
	// From is the round to start at. Follow returns once To is checked.
	From proof.Checkpoint
	To   uint64
	// HeadersOnly leaves the inserts to the committee.
	HeadersOnly bool
	// Checked gets each span once it is checked, and Warn each passing trouble.
	Checked func(from, to proof.Header)
	Warn    func(error)
}

// ForkError means that two certificates disagree.
type ForkError struct {
	Round    uint64
	Evidence *evidence.Fork
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("the committee certified two histories: they differ at round %d", e.Round)
}

type sighting struct {
	proof.Checkpoint
	source Source
}

type monitor struct {
	Options
	fail  context.CancelCauseFunc
	fresh chan struct{} // holds a token if newest may have risen

	mu     sync.Mutex
	seen   [window]*sighting // by round, modulo the window
	newest proof.Header
}

// Follow checks rounds until To is checked or ctx ends, and returns the last one
// checked. Its error is a *ForkError, or says that an audit failed.
func Follow(ctx context.Context, o Options) (proof.Header, error) {
	m := &monitor{Options: o, fresh: make(chan struct{}, 1), newest: o.From.Header}
	following, fail := context.WithCancelCause(ctx)
	m.fail = fail
	m.observe(o.From, o.Any)
	var watchers sync.WaitGroup
	for _, gateway := range o.Gateways {
		watchers.Go(func() { m.watch(following, gateway) })
	}
	checked := m.check(following)
	fail(nil)
	watchers.Wait()
	if err := context.Cause(following); !errors.Is(err, context.Canceled) && !errors.Is(err, context.Cause(ctx)) {
		return checked, err
	}
	return checked, nil
}

// watch feeds one gateway's rounds to observe.
func (m *monitor) watch(ctx context.Context, gateway Source) {
	for next := m.From.Round; ctx.Err() == nil; sleep(ctx, retryAfter) {
		err := gateway.WatchRounds(ctx, next, func(c proof.Checkpoint) error {
			m.observe(c, gateway)
			next = c.Round + 1
			return nil
		})
		// A client withholds a round that breaks its chain, and that round is the evidence.
		if c, err := gateway.Round(ctx, next); err == nil {
			m.observe(c, gateway)
		}
		if ctx.Err() == nil {
			m.Warn(err)
		}
	}
}

// observe compares a verified round with those seen at and beside its number.
func (m *monitor) observe(c proof.Checkpoint, source Source) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, round := range []uint64{c.Round, c.Round - 1, c.Round + 1} {
		if other := m.seen[round%window]; other != nil && evidence.Conflict(other.Header, c.Header) {
			sides := evidence.New(evidence.NewSide(other.Checkpoint, other.source.Handovers()), evidence.NewSide(c, source.Handovers()))
			m.fail(&ForkError{min(c.Round, other.Round), sides})
			return
		}
	}
	if slot := &m.seen[c.Round%window]; *slot == nil || (*slot).Round < c.Round {
		*slot = &sighting{c, source}
	}
	if c.Round > m.newest.Round && c.Round <= m.To {
		m.newest = c.Header
		select {
		case m.fresh <- struct{}{}:
		default:
		}
	}
}

// check audits from the last round checked to the newest, again and again.
func (m *monitor) check(ctx context.Context) proof.Header {
	checked := m.From.Header
	for checked.Round < m.To && ctx.Err() == nil {
		m.mu.Lock()
		newest := m.newest
		m.mu.Unlock()
		if newest == checked {
			select {
			case <-m.fresh:
			case <-ctx.Done():
			}
			continue
		}
		switch err := m.audit(ctx, checked, newest); {
		case ctx.Err() != nil:
		case err == nil:
			m.Checked(checked, newest)
			checked = newest
		case errors.Is(err, client.ErrBadAnswer):
			m.fail(fmt.Errorf("rounds %d to %d fail their audit: %w", checked.Round, newest.Round, err))
		default:
			m.Warn(err)
			sleep(ctx, retryAfter)
		}
	}
	return checked
}

func (m *monitor) audit(ctx context.Context, from, to proof.Header) error {
	if m.HeadersOnly || from.Root == to.Root && from.Leaves == to.Leaves {
		return nil
	}
	audit, err := m.Any.Audit(ctx, from.Round, to.Round, nil)
	if err != nil {
		return err
	}
	if m.observe(audit.To, m.Any); audit.From != from || audit.To.Header != to {
		return fmt.Errorf("%w: it audited another history", client.ErrBadAnswer)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
