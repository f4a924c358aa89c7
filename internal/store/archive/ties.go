package archive

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Tie builds the proof that a round is an ancestor of a later one, from the archived
// rounds between them. It reads one run for each level of the history tree, and verifies nothing.
func (a *Archive) Tie(ctx context.Context, from chain.Block, to proof.Checkpoint) (tie proof.Consistency, err error) {
	tie = proof.Consistency{From: from.Header, To: to}
	tie.Path, err = chain.HistoryPath(from, to.Round, func(number uint64) (chain.Block, error) { return a.Block(ctx, number) })
	return tie, err
}

// Block returns an archived round, which may be thin, without checking its votes.
func (a *Archive) Block(ctx context.Context, number uint64) (chain.Block, error) {
	run, err := a.RoundsChain().walk(number).read(ctx)
	if err != nil {
		return chain.Block{}, err
	}
	rounds, err := parseRounds(run)
	if err != nil {
		return chain.Block{}, err
	}
	return rounds[number-run.First].Block, nil
}

// tieEvery is how many rounds of a finished epoch share one history path.
const tieEvery = 1024

// TiedRounds is Rounds for a caller that has nothing but the archive to go by. Retired keys can
// sign rounds of their epoch that follow from any parent. So a round of a finished epoch is held
// back until a later one is believed: by the verifier's rule, or by a path to the known handover.
type TiedRounds struct {
	archive *Archive
	rounds  *Rounds
	held    []chain.Round
	tied    int // how many of held are believed
}

// TiedRoundsAfter is RoundsAfter for TiedRounds.
func (a *Archive) TiedRoundsAfter(parent chain.Block, verifier *proof.Verifier) *TiedRounds {
	return &TiedRounds{archive: a, rounds: a.RoundsAfter(parent, verifier)}
}

// Next is as for Rounds. After an error it may be called again.
func (t *TiedRounds) Next(ctx context.Context) (chain.Round, error) {
	for t.tied == 0 {
		if err := t.advance(ctx); err != nil {
			return chain.Round{}, err
		}
	}
	round := t.held[0]
	t.held, t.tied = t.held[1:], t.tied-1
	return round, nil
}

func (t *TiedRounds) advance(ctx context.Context) error {
	verifier := t.rounds.verifier
	if len(t.held) < tieEvery {
		round, err := t.rounds.Next(ctx)
		if err != nil {
			return err
		}
		t.held = append(t.held, round)
		if verifier.CheckTrusted(round.Checkpoint(), nil) == nil {
			t.tied = len(t.held)
		}
		return nil
	}
	last := t.held[len(t.held)-1]
	handover, _ := verifier.Handover(last.Header.Epoch)
	tie, err := t.archive.Tie(ctx, last.Block, handover.Checkpoint)
	if err != nil {
		return err
	}
	if err := verifier.CheckHistoryPath(last.Header, tie.Path); err != nil {
		return t.rounds.run.blame(errors.Join(ErrDamaged, err))
	}
	t.tied = len(t.held)
	return nil
}
