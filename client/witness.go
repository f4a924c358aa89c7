package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

const (
	// linkTimeout is how long a gateway has to show that its round is on the held chain.
	linkTimeout = 3 * time.Second
	// A report is repeated for up to reportTimeout, and a gateway gets one of each kind in reportEvery.
	reportTimeout, reportEvery = 2 * time.Second, 5 * time.Second
	// closeWait is how long Close waits for the reports that are on their way.
	closeWait = time.Second
)

// contactNow returns the contact of a request that begins now.
func (s *shared) contactNow() contact { return contact{since: s.toName()} }

// toName returns the held round, for a request to name. The answer then links it with no further call.
func (s *shared) toName() uint64 { return s.rounds.heldNumber.Load() }

// takeRound verifies the checkpoint of an answer from g, and links it to the held round. It leaves a
// round of a finished epoch for the caller to turn down.
func (s *shared) takeRound(ctx context.Context, g *gateway, at contact, encoded []byte) (*round, error) {
	r, err := s.verifyNewest(ctx, g, at, encoded)
	if err != nil || r.linked.Load() || s.rounds.checkCurrent(r) != nil {
		return r, err
	}
	if err := s.link(ctx, g, at, r); err != nil {
		s.reportFork(g, err)
		return nil, err
	}
	return r, nil
}

// verifyNewest verifies what should be a recent round, and reports a gateway that is behind.
func (s *shared) verifyNewest(ctx context.Context, g *gateway, at contact, encoded []byte) (*round, error) {
	r, err := s.verifyRound(ctx, g, encoded)
	if err == nil && r.Round() >= at.since && s.rounds.checkCurrent(r) == nil {
		return r, nil
	}
	// A network that went back to before a handover knows only the old committee, and may have gone past that round.
	shown, parseErr := proof.ParseCheckpoint(encoded)
	if handover, finished := s.rounds.verifier.Handover(shown.Epoch); parseErr == nil && finished && shown.Header != handover.Header {
		s.report(g, handover.Checkpoint, nil)
	} else if tip := s.rounds.heldRound(); err == nil && tip != nil && r.Round() < tip.Round() {
		s.report(g, tip.checkpoint, nil)
	}
	return r, err
}

// noteRound is for a round that is only read, and decides no outcome. It asks for no proof.
func (s *shared) noteRound(g *gateway, r *round) error {
	if s.rounds.checkCurrent(r) != nil {
		return nil //nolint:nilerr // it has its history path
	}
	_, err := s.rounds.compare(r, s.contactNow(), nil)
	s.reportFork(g, err)
	return err
}

// link returns nil once r is shown to share a chain with the held round.
func (s *shared) link(ctx context.Context, g *gateway, at contact, r *round) error {
	tip, err := s.rounds.compare(r, at, nil)
	if tip == nil {
		return err
	}
	// One call goes at a time, so that one proof serves all that wait for it.
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	select {
	case g.linking <- struct{}{}:
		defer func() { <-g.linking }()
	case <-ctx.Done():
		return fmt.Errorf("link round %d to round %d: %w", r.Round(), tip.Round(), ctx.Err())
	}
	for proved := (*round)(nil); ; proved = tip { // the held round may move on meanwhile
		if tip, err = s.rounds.compare(r, at, proved); tip == nil {
			return err
		}
		if err := s.proveLink(ctx, g, tip, r); err != nil {
			return err
		}
	}
}

// proveLink checks g's consistency proof between two rounds. Failing to give one is no fork.
func (s *shared) proveLink(ctx context.Context, g *gateway, tip, r *round) error {
	from, to := tip, r
	if from.Round() > to.Round() {
		from, to = to, from
	}
	response, err := followUp(ctx, func() (*pb.ConsistencyResponse, error) {
		return g.rpc.Consistency(ctx, &pb.ConsistencyRequest{From: from.Round(), To: to.Round()})
	})
	if err != nil { // which is not wrapped, as its code says nothing of the request that waits
		return fmt.Errorf("%w: nothing shows that its round %d is on one chain with round %d: %s", proof.ErrStale, r.Round(), tip.Round(), err.Error())
	}
	got, err := proof.ParseConsistency(response.Proof)
	if err == nil && (got.From.Round != from.Round() || got.To.Round != to.Round()) {
		err = fmt.Errorf("asked about rounds %d to %d, and got %d to %d", from.Round(), to.Round(), got.From.Round, got.To.Round)
	}
	if err == nil && got.To.Header != to.Header() { // it has another round of that number
		rival, err := s.verifyRound(ctx, g, got.To.Append(nil))
		if err != nil {
			return err
		}
		if to == tip && s.rounds.checkCurrent(rival) == nil {
			return s.rounds.fork(tip, rival)
		}
		return s.badAnswer(g, fmt.Errorf("it shows two rounds numbered %d", to.Round()))
	}
	if err == nil {
		err = to.Descends(got.From, got.Path)
	}
	switch {
	case err != nil:
		return s.badAnswer(g, err)
	case got.From != from.Header():
		return s.rounds.fork(tip, r)
	}
	return nil
}

func (c *checkpoints) fork(tip, r *round) error {
	c.held.mu.Lock()
	defer c.held.mu.Unlock()
	return c.forkOf(tip, r)
}

func isFork(err error) bool {
	_, is := errors.AsType[*ForkError](err)
	return is
}

// reportFork waits for its report, as the caller may exit once it has the error.
func (s *shared) reportFork(g *gateway, err error) {
	if fork, is := errors.AsType[*ForkError](err); is {
		<-s.report(g, fork.Held, &fork.Other)
	}
}

// reports rations a client's calls of Witness.
type reports struct {
	mu     sync.Mutex
	latest map[reportKind]sentReport
}

type reportKind struct {
	url  string
	fork bool
}

type sentReport struct {
	at   time.Time
	done chan struct{}
	stop context.CancelFunc
}

// report shows a gateway, in the background, a round that it does not build on. If it is merely behind, that changes nothing.
func (s *shared) report(g *gateway, held proof.Checkpoint, other *proof.Checkpoint) (done <-chan struct{}) {
	all, kind := &s.rounds.reports, reportKind{g.url, other != nil}
	all.mu.Lock()
	defer all.mu.Unlock()
	if last, sent := all.latest[kind]; sent && time.Since(last.at) < reportEvery {
		return last.done
	}
	request := &pb.WitnessRequest{Checkpoint: held.Append(nil)}
	if other != nil && max(held.Round, other.Round)-min(held.Round, other.Round) <= 1 {
		request.Other = other.Append(nil)
	}
	ctx, stop := context.WithTimeout(context.Background(), reportTimeout)
	this := sentReport{time.Now(), make(chan struct{}), stop}
	all.latest[kind] = this
	go func() {
		defer close(this.done)
		defer stop()
		for {
			_, err := g.rpc.Witness(ctx, request)
			code := connect.CodeOf(err)
			if code != connect.CodeUnavailable && code != connect.CodeResourceExhausted || !pause(ctx, overLimitWait) {
				return
			}
		}
	}()
	return this.done
}

// finish gives the reports that are on their way a moment, and then ends them.
func (r *reports) finish() {
	ctx, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	r.mu.Lock()
	sent := slices.Collect(maps.Values(r.latest))
	r.mu.Unlock()
	for _, one := range sent {
		await(ctx, one.done, closeWait)
		one.stop()
	}
}

// checkNewest compares a gateway's newest round with the held one, as a stream opens. A network
// that has gone back may then be stopped before its first round. It returns only a ForkError.
func (s *shared) checkNewest(ctx context.Context, g *gateway) error {
	at := s.contactNow()
	if at.since == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+linkTimeout)
	defer cancel()
	status, err := g.rpc.Status(ctx, &pb.StatusRequest{HeldRound: at.since})
	// If all is well the held round stays, since the stream's first requests have named it.
	if err == nil && status.Latest != nil && !s.rounds.vouchedBy(status.Latest.HeldHash) {
		_, err = s.takeRound(ctx, g, at, status.Latest.Checkpoint)
	}
	if isFork(err) {
		return err
	}
	return nil
}
