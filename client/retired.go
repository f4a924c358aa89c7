package client

import (
	"context"
	"fmt"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// roundsPerPath is the most rounds of a finished epoch that WatchRounds holds back,
// so that one history path serves for them all. Each names the one before.
const roundsPerPath = 64

// OffHistoryError is a round that a finished epoch's keys signed, but that its
// gateway could not show to precede that epoch's handover. It comes wrapped in
// ErrBadAnswer. An auditor may find in it the evidence of a fork.
type OffHistoryError struct{ Checkpoint proof.Checkpoint }

func (e *OffHistoryError) Error() string {
	return fmt.Sprintf("round %d is not shown to lead to the handover that ended epoch %d", e.Checkpoint.Round, e.Checkpoint.Epoch)
}

// FinishedEpochError is a gateway's newest round, if that is of a finished epoch. The
// gateway is behind, or on a fork. Only the round's votes have been verified.
type FinishedEpochError struct {
	Checkpoint proof.Checkpoint
	error
}

func (e *FinishedEpochError) Unwrap() error { return e.error }

// historyPath fetches from g, and verifies, the path from a round to the
// handover that ended its epoch. It returns nil for a round that needs none.
func (s *shared) historyPath(ctx context.Context, g *gateway, c proof.Checkpoint) ([]proof.Hash, error) {
	handover, needed := s.rounds.verifier.NeedsPath(c.Header)
	if !needed {
		return nil, nil
	}
	response, err := followUp(ctx, func() (*pb.ConsistencyResponse, error) {
		return g.rpc.Consistency(ctx, &pb.ConsistencyRequest{From: c.Round, To: handover})
	})
	if err != nil {
		return nil, fmt.Errorf("fetch the history path of round %d: %w", c.Round, err)
	}
	got, err := proof.ParseConsistency(response.Proof)
	if err != nil || s.rounds.verifier.CheckHistoryPath(c.Header, got.Path) != nil {
		return nil, s.badAnswer(g, &OffHistoryError{c})
	}
	return got.Path, nil
}
