package lostdata

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// NewestArchived returns the last round that the archive has anything of, from any shard.
func (r *Search) NewestArchived(ctx context.Context) (uint64, error) {
	if r.Archive == nil {
		return 0, nil
	}
	return r.Archive.NewestRound(ctx, r.Roster().Shards())
}

// LastToRebuild returns the archive's last certified round if every shard's leaves of it can be found, and otherwise its
// last whole round. Certifiers never go back from a round that they have been shown, so none may be shown that cannot be rebuilt.
// The verifier must know the committees.
func (r *Search) LastToRebuild(ctx context.Context, verifier *proof.Verifier) (uint64, error) {
	last, err := r.LastCertified(ctx)
	if err != nil {
		return 0, err
	}
	whole, err := r.Archive.LastWhole(ctx, r.Network)
	if archive.IsHole(err) || err == nil && whole == last { // Prepare mends such damage, or names it
		return last, nil
	}
	if err != nil {
		return 0, err
	}
	cfg := r.Config
	cfg.Verifier = verifier
	trial := New(cfg)
	round, err := trial.round(ctx, last)
	if err != nil {
		return 0, err
	}
	for _, span := range round.Cut {
		if t, err := trial.findTail(ctx, span.Shard, round, nil); err != nil || len(t.missing) > 0 {
			return whole, err
		}
	}
	return last, nil
}

// LastCertified returns the last round whose certificate the archive has.
func (r *Search) LastCertified(ctx context.Context) (uint64, error) {
	if r.Archive == nil {
		return 0, errors.New("the network has no archive")
	}
	end, err := r.Archive.RoundsChain().Tip(ctx)
	return end.Last, err
}

// WayTo returns an archived round, after the rounds in which the committees from an epoch on handed over.
// The verifier must know those. Each has its subtree roots, as certifiers take no round without them.
func (r *Search) WayTo(ctx context.Context, last uint64, verifier *proof.Verifier, epoch int) (way []chain.Round, err error) {
	var numbers []uint64
	for _, handover := range verifier.Handovers() {
		if int(handover.Epoch) >= epoch && handover.Round < last {
			numbers = append(numbers, handover.Round)
		}
	}
	for _, number := range append(numbers, last) {
		round, err := r.Archive.Round(ctx, number, verifier)
		if err == nil && round.Thin() {
			round.Roots, err = r.rootsOf(ctx, round.Block)
		}
		if err != nil {
			return nil, err
		}
		way = append(way, round)
	}
	return way, nil
}

// rootsOf computes a thin round's subtree roots from all the archive's leaves.
func (r *Search) rootsOf(ctx context.Context, block chain.Block) (roots *proof.Roots, err error) {
	if block.Header.Root == r.Genesis.Header.Root { // the archive does not have round 0
		return r.Genesis.Roots, nil
	}
	r.Waiting(fmt.Sprintf("reading every leaf, as round %d was archived without its subtree roots", block.Header.Round))
	err = r.wantingAll(block, func(want archive.Want) error {
		source, err := r.Archive.Source(ctx, want)
		if err == nil {
			roots = source.Roots()
		}
		return err
	})
	return roots, err
}

// wantingAll lends a description of all a round's leaves, with its scratch folder.
func (r *Search) wantingAll(block chain.Block, use func(archive.Want) error) error {
	scratch, err := r.scratch(scratchDir)
	if err != nil {
		return err
	}
	err = use(archive.Want{Round: block, Last: proof.Subtrees - 1, Shape: proof.Standard, Scratch: scratch, Genesis: genesis.Of(r.Network)})
	return errors.Join(err, sudo.RemoveAll(filepath.Join(r.Dir, scratchDir)))
}

// Branch copies the archive up to a round into another.
func (r *Search) Branch(ctx context.Context, to *archive.Archive, last uint64) error {
	round, err := r.Archive.RoundOfAnyEpoch(ctx, last, proof.NewVerifier(r.Network))
	if err != nil {
		return err
	}
	return r.wantingAll(round.Block, func(want archive.Want) error {
		return archive.Branch{From: r.Archive, To: to, Want: want, Waiting: r.Waiting}.Run(ctx)
	})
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

// EndsWithinARound says what the archive lacks of its newest round, and names its last whole one. The text is empty
// if it lacks nothing, or if the certifiers have yet to reach that one.
func (r *Search) EndsWithinARound(ctx context.Context, newest, reached uint64) (text string, whole uint64) {
	certified, err := r.LastCertified(ctx)
	if err == nil {
		whole, err = r.Archive.LastWhole(ctx, r.Network)
	}
	switch {
	case err != nil || whole >= newest || whole > reached:
		return "", 0
	case certified < newest:
		return fmt.Sprintf("the archive has round %d without its certificate", newest), whole
	}
	return fmt.Sprintf("the archive has round %d without all its leaves", newest), whole
}

func goingBack(what string, round uint64, latest chain.Round) error {
	return fmt.Errorf("%s has round %d, but the certifiers know only round %d, and to go back would fork the record: start them on their newest data; "+
		"or, if only backups are left, start them again on those, and run `resume` only when this command asks",
		what, round, latest.Header.Round)
}
