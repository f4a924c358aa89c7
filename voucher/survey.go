package voucher

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/proof"
)

// survey asks about every state of a list, and passes over those that it cannot have proved. It reports
// each bundle's states as they are answered, and each state whose proof is withheld with that refusal.
func (q *inquiry) survey(ctx context.Context, ids []proof.Hash, minRound uint64, report func(asked []proof.Hash, refusal error) error) error {
	for len(ids) > 0 {
		reached := max(q.cache.reach(0), minRound, 1)
		_, rest, err := q.next(ctx, ids, asOf(minRound))
		switch {
		case q.isWithheld(ctx, err):
			q.withheld[ids[0]], rest = reached, ids[1:]
		case errors.Is(err, errOutOfReach):
			shards := q.detour.byShard(ids)
			if len(shards) == 1 {
				return err
			}
			var failures []error
			for _, some := range shards {
				failures = append(failures, q.survey(ctx, some, minRound, report))
			}
			return errors.Join(failures...)
		case err != nil:
			return err
		}
		if err := report(ids[:len(ids)-len(rest)], err); err != nil {
			return err
		}
		ids = rest
	}
	return nil
}

// isWithheld reports whether next has failed over that one state. Gateways ration the proofs of "unspent" that show
// another state, and never a proof of "spent". A caller with no token gets none, though a made-up state is still proved.
func (q *inquiry) isWithheld(ctx context.Context, failure error) bool {
	if !needsToken(failure) {
		return errors.Is(failure, errRationed)
	}
	q.size = proof.MaxBundleStates
	bundle, _, err := q.client.Prove(ctx, []proof.Hash{madeUpState()}, 0)
	if err == nil {
		q.cache.reach(bundle.Checkpoint.Round)
	}
	return err == nil
}

func madeUpState() proof.Hash {
	n := newNonce()
	return hash("keelstone/voucher/probe1", n[:])
}

// provable lists those of some states that are neither known to be spent, nor withheld.
func (q *inquiry) provable(ids []proof.Hash) []proof.Hash {
	return slices.DeleteFunc(q.known.unspent(ids), func(id proof.Hash) bool { return q.withheld[id] > 0 })
}

// heardAt returns the round of the newest answer about a state, be it a proof or only a gateway's word, or 0.
func (q *inquiry) heardAt(id proof.Hash) uint64 { return max(q.known[id].AsOf, q.withheld[id]) }
