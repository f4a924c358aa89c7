package reads

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/proof"
)

// A network whose every disk went back to an earlier round cannot know that. A client that holds a later
// round can, and the committee's signatures on that round are proof enough for the certifiers.

// witnessChecks is how many certificates a gateway checks a second for callers with a token, and
// again for those without. A caller's own rate applies too. Rounds that are on the chain need no check.
const witnessChecks = 200

// witnesses holds the strongest evidence that clients have brought: a fork, or else the latest round.
type witnesses struct {
	known, strangers *rate.Limiter

	mu    sync.Mutex
	shown *wire.Witnessed
}

func newWitnesses() *witnesses {
	return &witnesses{known: rate.NewLimiter(witnessChecks, witnessChecks), strangers: rate.NewLimiter(witnessChecks, witnessChecks)}
}

func (w *witnesses) current() *wire.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.shown
}

// adds reports whether m is stronger than old, which may be nil.
func adds(m, old *wire.Witnessed) bool {
	return old == nil || old.Rival == nil && (m.Rival != nil || m.Round.Round > old.Round.Round)
}

func (w *witnesses) keep(m *wire.Witnessed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if adds(m, w.shown) {
		w.shown = m
	}
}

func (w *witnesses) drop(m *wire.Witnessed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.shown == m {
		w.shown = nil
	}
}

// Witness serves the call of that name.
func (s *Service) Witness(ctx context.Context, r *pb.WitnessRequest) (*pb.WitnessResponse, error) {
	m, err := parseWitness(r)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if m.Rival == nil && m.Round.Round <= s.config.View.Chain.Tip().Newest.Round() {
		ours, err := s.checkpoint(ctx, m.Round.Round)
		if err != nil {
			return nil, err
		}
		if ours.Header == m.Round.Header {
			return &pb.WitnessResponse{}, nil
		}
		m.Rival = &ours
	}
	if !adds(m, s.witnesses.current()) {
		return &pb.WitnessResponse{}, nil
	}
	ration := s.witnesses.known
	if guard.CallOf(ctx).Caller.Anonymous() {
		ration = s.witnesses.strangers
	}
	if !ration.Allow() {
		return nil, guard.Exhausted("too many checkpoints are waiting to be checked; try again shortly")
	}
	if err := s.config.View.Judge.Sitting(m.Rounds()...); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	s.witnesses.keep(m)
	s.ShowWitnessed()
	return &pb.WitnessResponse{}, nil
}

func parseWitness(r *pb.WitnessRequest) (*wire.Witnessed, error) {
	held, err := proof.ParseCheckpoint(r.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	if len(r.Other) == 0 {
		return &wire.Witnessed{Round: held}, nil
	}
	other, err := proof.ParseCheckpoint(r.Other)
	if err != nil {
		return nil, fmt.Errorf("other: %w", err)
	}
	if !chain.Contradict(held.Header, other.Header) {
		return nil, errors.New("other does not contradict checkpoint: it must be another header of the same round, or a neighbour that does not link to it")
	}
	return &wire.Witnessed{Round: held, Rival: &other}, nil
}

// checkpoint returns a round of the chain that the gateway follows.
func (s *Service) checkpoint(ctx context.Context, round uint64) (proof.Checkpoint, error) {
	rounds, err := s.rounds(ctx, round, 1)
	if err != nil {
		return proof.Checkpoint{}, err
	}
	return proof.ParseCheckpoint(rounds[0].Checkpoint)
}

// ShowWitnessed sends the certifiers the evidence, as they may have been down or starting.
// Call it every StatusEvery. It ends once the gateway has reached the round, so was merely behind.
func (s *Service) ShowWitnessed() {
	m := s.witnesses.current()
	if m == nil {
		return
	}
	view := s.config.View
	if m.Round.Epoch < view.Judge.Epoch() { // its signers may have retired
		s.witnesses.drop(m)
		return
	}
	if m.Rival == nil && m.Round.Round <= view.Chain.Tip().Newest.Round() {
		s.witnesses.drop(m)
		ours := view.Chain.Kept(m.Round.Round)
		if ours == nil || ours.Checkpoint().Header == m.Round.Header {
			return
		}
		m = &wire.Witnessed{Round: m.Round, Rival: new(ours.Checkpoint())}
		s.witnesses.keep(m)
	}
	for _, certifier := range s.config.Roster().Certifiers() {
		s.config.Send(certifier.Name, m)
	}
}
