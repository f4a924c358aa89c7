package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// If every disk is lost while the archive has only part of its last rounds, those can never be completed. The network
// can then go on only by certifying their numbers again, which is a fork, and so needs the operator's word.
//
// No check is waived for that. The recovery copies the archive up to its last whole round, and runs on the copy, which
// the new roster names. So it still refuses if any node or former archive has a round that the certifiers lack.
// The original is not listed as a former archive, since it has the other side of the fork.

// GivenUp is what became of the rounds after the archive's last whole one.
type GivenUp struct {
	// After is the last whole round, and Until the last of which the old archive has anything.
	After uint64 `json:"after_round"`
	Until uint64 `json:"until_round"`

	OldArchive string `json:"old_archive"`
	NewArchive string `json:"new_archive"`
	// Certified counts those rounds' signed spends that are certified again, and Lost has the states of the others.
	Certified int          `json:"certified_again"`
	Lost      []proof.Hash `json:"states_not_certified_again"`
}

// chooseArchive returns the archive to recover from, which is a new one if rounds are given up.
func (r *recovery) chooseArchive(ctx context.Context) (*archive.Archive, error) {
	if r.GiveUpAfter == 0 {
		return r.OpenArchive(ctx, r.Roster.Archive)
	}
	if r.Roster.Archive == "" || len(r.survivors()) > 0 {
		return nil, errors.New("--give-up-after is for a network with an archive that has lost every shard")
	}
	// The place follows from the old one and the round, so a run that resumes another knows both.
	folder := fmt.Sprint("after-", r.GiveUpAfter)
	original, begun := bucket.Around(r.Roster.Archive, folder)
	r.givenUp = &GivenUp{After: r.GiveUpAfter, OldArchive: original, NewArchive: bucket.Within(original, folder), Lost: []proof.Hash{}}
	old, err := r.OpenArchive(ctx, original)
	if err == nil {
		r.givenUp.Until, err = old.NewestRound(ctx, r.Roster.Shards())
	}
	if err != nil {
		return nil, err
	}
	if begun {
		return r.OpenArchive(ctx, r.Roster.Archive)
	}
	return r.branch(ctx, old)
}

// branch copies the archive, if the operator has named its last whole round.
func (r *recovery) branch(ctx context.Context, old *archive.Archive) (*archive.Archive, error) {
	g := r.givenUp
	whole, err := old.Patient().LastWhole(ctx, r.Network)
	switch {
	case err != nil:
		return nil, fmt.Errorf("cannot tell the archive's last whole round: %w", err)
	case whole >= g.Until:
		return nil, fmt.Errorf("the archive is whole up to its last round, %d, so nothing need be given up: leave out --give-up-after", whole)
	case whole != g.After:
		return nil, fmt.Errorf("the archive's last whole round is %d, and not %d", whole, g.After)
	}
	r.Say(fmt.Sprintf("GIVING UP every round after %d: states that were spent in them may be spent again. The archive has parts of them up to round %d, "+
		"and is left as it is. The rounds before are copied to %s", g.After, g.Until, g.NewArchive))
	to, err := setup.ClaimArchive(ctx, g.NewArchive, r.Network.ID)
	if err != nil {
		return nil, err
	}
	if err := r.search(old, nil).Branch(ctx, to, whole); err != nil {
		return nil, fmt.Errorf("cannot copy the archive: %w", err)
	}
	return r.OpenArchive(ctx, g.NewArchive)
}

const (
	// resendBatch bounds the spends that are in memory.
	resendBatch = 1 << 16
	// resendPatience is how long spends are sent again while none of them gets an outcome. The gateways may hear of the shards late.
	resendPatience = time.Minute
)

// resend sends the signed spends that the old archive has of the given-up rounds. To send a spend twice does no harm.
func (r *recovery) resend(ctx context.Context) error {
	g := r.givenUp
	old, err := r.OpenArchive(ctx, g.OldArchive)
	if err != nil {
		return err
	}
	c, err := client.New(r.Network, client.Options{Token: r.Token})
	if err != nil {
		return err
	}
	defer c.Close()
	var spends []proof.SignedSpend
	err = old.Patient().SpendsPast(ctx, g.After, func(batch spendbatch.Batch, damage error) (err error) {
		if damage != nil {
			r.Say(fmt.Sprintf("cannot send some spends again: %v", damage))
		}
		for _, raw := range batch.All() {
			spend, err := proof.ParseSignedSpend(raw)
			if err != nil {
				return err
			}
			spends = append(spends, spend)
		}
		if len(spends) >= resendBatch {
			err, spends = r.settle(ctx, c, spends), nil
		}
		return err
	})
	if err == nil {
		err = r.settle(ctx, c, spends)
	}
	if err != nil {
		return fmt.Errorf("the shards take spends, but those of the given-up rounds have not all been sent again, so keep clients away: %w", err)
	}
	return nil
}

// settle sends spends until each is certified, or never can be.
func (r *recovery) settle(ctx context.Context, c *client.Client, spends []proof.SignedSpend) error {
	for progressAt := time.Now(); len(spends) > 0; time.Sleep(operator.PollEvery) {
		r.Waiting(fmt.Sprintf("sending %d signed spends of the given-up rounds again", len(spends)))
		results, err := c.SpendAll(ctx, spends)
		var open []proof.SignedSpend
		var last client.Result
		for i, result := range results {
			if !r.givenUp.count(result) {
				open, last = append(open, spends[i]), result
			}
		}
		if len(open) < len(spends) {
			progressAt = time.Now()
		}
		spends = open
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case last.Refusal == client.Unauthorized:
			return errors.New("the gateways ask for an access token: issue one, and run this command again with it in KEELSTONE_TOKEN")
		case time.Since(progressAt) > resendPatience:
			return errors.Join(fmt.Errorf("%d have no outcome (%s)", len(open), last.Reason), err)
		}
	}
	return nil
}

// count reports whether a result is final, and if so records it.
func (g *GivenUp) count(result client.Result) bool {
	switch {
	case result.Outcome == client.Certified && result.Round <= g.After: // it only shared a run with later ones
	case result.Outcome == client.Certified:
		g.Certified++
	case result.Outcome == client.Conflict || result.Dead || slices.Contains([]client.Refusal{client.TooLate, client.Invalid}, result.Refusal):
		g.Lost = append(g.Lost, result.StateID)
	default:
		return false
	}
	return true
}
