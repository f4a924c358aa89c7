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
	// settleAfter is how long a handover must go undisputed before every gateway
	// is held to it.
	settleAfter = time.Minute
	// askEvery is how often a gateway is asked for its newest round, and how long it has for its last answers.
	askEvery = 5 * time.Second
)

// errOtherHistory takes a certificate that disagrees with those seen, which no gateway can make alone.
var errOtherHistory = errors.New("the committee certified another history between them")

var errWentBack = errors.New("the network seems to have gone back, and to be certifying rounds again")

// Source is what the monitor needs of a client.
type Source interface {
	Status(ctx context.Context) (client.Status, error)
	Round(ctx context.Context, number uint64) (proof.Checkpoint, error)
	WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error
	Audit(ctx context.Context, from, to uint64, progress func(float64)) (client.Audit, error)
	Consistency(ctx context.Context, from, to uint64) (proof.Consistency, error)
	Verifier() *proof.Verifier
}

// Options say what to follow.
type Options struct {
	Network *proof.Network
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
	// AccusesNobody is set if only three or four of the false round's signers still sit. Retired keys and two
	// liars may have deceived the rest, so Evidence does not verify. Clients with an old network file believe that round.
	AccusesNobody bool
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
// checked. Its error is a *ForkError, or says that every gateway failed an
// audit or refused it. What only some gateways do is passing trouble.
func Follow(ctx context.Context, o Options) (proof.Header, error) {
	m := &monitor{Options: o, fresh: make(chan struct{}, 1), newest: o.From.Header}
	following, fail := context.WithCancelCause(ctx)
	m.fail = fail
	m.observe(o.From, o.Any)
	var watchers sync.WaitGroup
	for _, gateway := range o.Gateways {
		watchers.Go(func() { m.watch(following, gateway) })
		watchers.Go(func() { m.poll(following, gateway) })
	}
	watchers.Go(func() { m.shareHandovers(following) })
	checked := m.check(following)
	var last sync.WaitGroup // the fastest gateway has decided when check ends
	for _, gateway := range o.Gateways {
		last.Go(func() { m.compareEnd(following, gateway) })
	}
	last.Wait()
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
		if stray, ok := errors.AsType[*client.OffHistoryError](err); ok {
			m.examine(ctx, stray.Checkpoint.Epoch, gateway)
		}
		if ctx.Err() == nil {
			m.Warn(err)
		}
	}
}

// poll keeps asking a gateway where it is. One that is down, or has gone back, sends nothing to watch.
func (m *monitor) poll(ctx context.Context, gateway Source) {
	answered := true
	for sleep(ctx, askEvery); ctx.Err() == nil; sleep(ctx, askEvery) {
		err := m.compareNewest(ctx, gateway)
		if err != nil && answered && ctx.Err() == nil {
			m.Warn(fmt.Errorf("a gateway is not being compared: %w", err))
		}
		answered = err == nil
	}
}

func (m *monitor) compareNewest(ctx context.Context, gateway Source) error {
	status, err := gateway.Status(ctx)
	if old, ok := errors.AsType[*client.FinishedEpochError](err); ok { // a fork may stop short of the handover
		m.compareStray(ctx, old.Checkpoint, gateway)
	}
	if err != nil {
		return err
	}
	c := status.Checkpoint
	m.mu.Lock()
	forked, newest := m.conflicts(c, gateway), m.newest
	m.mu.Unlock()
	if !forked && c.Round < newest.Round && c.Time > newest.Time { // its rival is not kept, so there is no evidence
		m.Warn(fmt.Errorf("%w: its round %d is dated after round %d", errWentBack, c.Round, newest.Round))
	}
	return nil
}

// compareEnd compares a gateway's round To, which stands for all before it, or else its newest.
func (m *monitor) compareEnd(ctx context.Context, gateway Source) {
	if ctx.Err() != nil {
		return
	}
	asking, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	c, err := gateway.Round(asking, m.To)
	if err == nil {
		m.observe(c, gateway)
		return
	}
	for epoch := m.From.Epoch; errors.Is(err, client.ErrBadAnswer) && epoch < gateway.Verifier().Epoch(); epoch++ {
		m.examine(ctx, epoch, gateway)
	}
	_ = m.compareNewest(ctx, gateway) // the warning below covers its failure
	if ctx.Err() == nil {
		m.Warn(fmt.Errorf("a gateway was not compared up to round %d: %w", m.To, err))
	}
}

// examine takes a gateway that could not tie a round to the handover that ended
// its epoch. If it has forked, its last round before that handover is false.
func (m *monitor) examine(ctx context.Context, epoch uint32, source Source) {
	handover, _ := source.Verifier().Handover(epoch)
	_, err := source.Round(ctx, handover.Round-1)
	if stray, ok := errors.AsType[*client.OffHistoryError](err); ok {
		m.compareStray(ctx, stray.Checkpoint, source)
	}
}

// compareStray compares a finished epoch's round with the true one. Two liars and retired keys
// can sign any number of false ones, so it raises the alarm only if a third signer still sits.
func (m *monitor) compareStray(ctx context.Context, stray proof.Checkpoint, source Source) {
	genuine, err := m.Any.Consistency(ctx, stray.Round, stray.Round)
	if err != nil {
		return // the gateway will fail in the same way, and bring this call again
	}
	network := *m.Network
	network.Handovers = source.Verifier().Handovers()
	verifier := proof.NewVerifier(&network)
	_ = verifier.Learn(m.handovers()...) // the source may hide later ones; this fails only if they are another history's
	network.Handovers = verifier.Handovers()
	side := evidence.NewSide(genuine.To, network.Handovers)
	side.HistoryPath = genuine.HistoryPath
	fork := evidence.New(side, evidence.NewSide(stray, network.Handovers))
	_, err = fork.Verify(&network)
	if err == nil || errors.Is(err, proof.ErrNeedsRefresh) && verifier.CountSitting(stray) > proof.CommitteeSize-proof.Quorum {
		m.fail(&ForkError{Round: stray.Round, Evidence: fork, AccusesNobody: err != nil})
	}
}

func (m *monitor) sources() []Source { return append([]Source{m.Any}, m.Gateways...) }

// handovers returns the longest list that any client has learned.
func (m *monitor) handovers() (longest []proof.Handover) {
	for _, source := range m.sources() {
		if known := source.Verifier().Handovers(); len(known) > len(longest) {
			longest = known
		}
	}
	return longest
}

// shareHandovers tells each client of the handovers that any has learned, or a
// gateway that hid them could go on with retired keys. It waits first: a client
// told at once of one side of a fork would refuse the other, and the evidence with it.
func (m *monitor) shareHandovers(ctx context.Context) {
	for ctx.Err() == nil {
		longest := m.handovers()
		sleep(ctx, settleAfter)
		for _, source := range m.sources() {
			verifier := source.Verifier()
			news := longest[min(int(verifier.Epoch()), len(longest)):]
			_ = verifier.Learn(news...) // only another history fails, and observe reports that
		}
	}
}

// conflicts compares a verified round with those seen at and beside its number, and ends the run at a fork. It needs mu.
func (m *monitor) conflicts(c proof.Checkpoint, source Source) bool {
	for _, round := range []uint64{c.Round, c.Round - 1, c.Round + 1} {
		if other := m.seen[round%window]; other != nil && evidence.Conflict(other.Header, c.Header) {
			sides := evidence.New(evidence.NewSide(other.Checkpoint, other.source.Verifier().Handovers()), evidence.NewSide(c, source.Verifier().Handovers()))
			m.fail(&ForkError{Round: min(c.Round, other.Round), Evidence: sides})
			return true
		}
	}
	return false
}

// observe compares a verified round, and keeps it.
func (m *monitor) observe(c proof.Checkpoint, source Source) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.conflicts(c, source) {
		return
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
		case errors.Is(err, client.ErrRefused):
			m.fail(err)
		case errors.Is(err, client.ErrAuditFailed) || errors.Is(err, errOtherHistory):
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
	m.observe(audit.To, m.Any)
	if audit.From != from || audit.To.Header != to {
		return errOtherHistory
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
