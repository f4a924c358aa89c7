package rescue

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// NewestArchived returns the number of the last round that the archive has, or has leaves of.
func (r *Rescue) NewestArchived(ctx context.Context) (newest uint64, err error) {
	if r.Archive == nil {
		return 0, nil
	}
	chains := []archive.Chain{r.Archive.RoundsChain()}
	for _, shard := range r.Shards {
		chains = append(chains, r.Archive.LeavesChain(shard))
	}
	for _, c := range chains {
		end, err := c.Tip(ctx)
		if err != nil {
			return 0, err
		}
		newest = max(newest, end.Last)
	}
	return newest, nil
}

// CheckForward refuses a committee that is behind the archive. newest is from
// NewestArchived, before the committee was asked. A round that it has locked will do,
// since that is certified again.
func CheckForward(newest uint64, latest chain.Round, locked []chain.Block) error {
	reaches := func(b chain.Block) bool { return b.Header.Round >= newest }
	if reaches(latest.Block) || slices.ContainsFunc(locked, reaches) {
		return nil
	}
	return goingBack("the archive", newest, latest)
}

func goingBack(what string, round uint64, latest chain.Round) error {
	return fmt.Errorf("%s has round %d, but the certifiers know only round %d, and to go back would fork the record: start them on their newest data",
		what, round, latest.Header.Round)
}
