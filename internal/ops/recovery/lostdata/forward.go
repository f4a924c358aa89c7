package lostdata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// NewestArchived returns the last round that the archive has anything of, from any shard.
func (r *Search) NewestArchived(ctx context.Context) (uint64, error) {
	if r.Archive == nil {
		return 0, nil
	}
	return r.Archive.NewestRound(ctx, r.Roster().Shards())
}

// WayToLastArchived returns the last certified round that the archive has, after the rounds in which
// the committees from an epoch on handed over. The verifier must know those.
func (r *Search) WayToLastArchived(ctx context.Context, verifier *proof.Verifier, epoch int) (way []chain.Round, err error) {
	if r.Archive == nil {
		return nil, errors.New("the network has no archive")
	}
	end, err := r.Archive.RoundsChain().Tip(ctx)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, handover := range verifier.Handovers() {
		if int(handover.Epoch) >= epoch && handover.Round < end.Last {
			numbers = append(numbers, handover.Round)
		}
	}
	for _, number := range append(numbers, end.Last) {
		round, err := r.Archive.Round(ctx, number, verifier)
		if err != nil {
			return nil, err
		}
		if round.Thin() && round.Header.Root == r.Genesis.Header.Root { // the archive does not have round 0, and certifiers take no thin round
			round.Roots = r.Genesis.Roots
		}
		way = append(way, round)
	}
	return way, nil
}

// CheckForward refuses a committee that is behind a witness, which had the newest
// round before the committee was asked. A locked round that cannot be
// passed over will do, since that is certified again.
func CheckForward(witness string, newest uint64, latest chain.Round, locked []chain.Block) error {
	reaches := func(b chain.Block) bool { return b.Header.Round >= newest }
	if reaches(latest.Block) || slices.ContainsFunc(locked, reaches) {
		return nil
	}
	return goingBack(witness, newest, latest)
}

// ExplainRefusal replaces an error of CheckForward if the certifiers have every certificate that the archive has, and are only
// behind its leaves. To start them again on their backups would then not help.
func (r *Search) ExplainRefusal(ctx context.Context, refusal error, archived uint64, latest chain.Round, locked []chain.Block) error {
	if refusal == nil || r.Archive == nil || CheckForward("", archived, latest, locked) == nil {
		return refusal
	}
	if end, err := r.Archive.RoundsChain().Tip(ctx); err != nil || end.Last > latest.Header.Round {
		return refusal
	}
	return fmt.Errorf("the archive has round %d without its certificate, but the certifiers know only round %d, and to go back would fork the record: "+
		"start them on their newest data; or, if that is lost, see docs/tasks/every-disk-lost.md", archived, latest.Header.Round)
}

func goingBack(what string, round uint64, latest chain.Round) error {
	return fmt.Errorf("%s has round %d, but the certifiers know only round %d, and to go back would fork the record: start them on their newest data; "+
		"or, if only backups are left, start them again on those, and run `resume` only when this command asks",
		what, round, latest.Header.Round)
}
