package rotation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

// endOldKey has the seats choose an entry with the new key, and returns the roster that the old one left.
// From then on no roster of the old key can be chosen, so that one is the last.
func endOldKey(ctx context.Context, o *operator.Operator) (*roster.Roster, error) {
	for began := time.Now(); ; time.Sleep(operator.PollEvery) {
		replies, errs, seen := o.Canvass(ctx, o.Roster.Certifiers())
		if _, err := o.CatchUp(replies, seen); err != nil {
			return nil, err
		}
		answers := slices.DeleteFunc(replies, func(r *gossip.Reply) bool { return r == nil })
		switch held := o.View.Entry().Operator; {
		case held == o.OperatorKey:
			return o.View.Roster, nil
		case len(answers) < proof.Quorum:
		case o.View.Height() == 0:
			if last := lastUnchained(answers); last != nil && time.Since(began) > laggardPatience {
				return last.UnderOperator(o.OperatorKey), nil
			}
		case !slices.Contains(o.Trust.FormerKeys, held):
			if err := nameMissedKey(o, held); err != nil {
				return nil, err
			}
		default:
			request, err := roster.Request{Rotation: &roster.Rotation{Replaces: held, Key: config.PublicKey(o.Signer)}}.Sign(o.Network.ID, o.Signer)
			if err != nil {
				return nil, err
			}
			if err := o.Petition(ctx, request, func(e *roster.Entry) bool { return e.Operator != held }); err != nil {
				return nil, err
			}
			continue
		}
		awaited := "five certifiers to run with " + config.TrustFile
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("stopped waiting for %s", awaited)
		case !o.Spread() && !slices.ContainsFunc(errs, func(err error) bool { return !operator.IsDown(err) }) && time.Since(began) > startPatience:
			return nil, operator.ErrUnreachable
		}
		o.Waiting("waiting for " + awaited)
	}
}

// nameMissedKey serves a folder from before the last rotation. A certifier replaces only a key that its file names.
func nameMissedKey(o *operator.Operator, missed proof.PublicKey) error {
	o.Trust.FormerKeys = slices.Insert(o.Trust.FormerKeys, 0, missed)
	if err := config.WriteJSON(o.Path(config.TrustFile), o.Trust); err != nil {
		return err
	}
	if o.Spread() {
		o.Say(fmt.Sprintf("this folder had missed a rotation, so %s has changed: copy it to the certifiers again", o.Path(config.TrustFile)))
	}
	return handOut(o)
}

// lastUnchained serves a network that an earlier release left in the middle of a rotation, and which so has no entry.
// It returns the newest roster that three certifiers hold, of whom one is honest. The new key's first roster then begins the chain.
func lastUnchained(answers []*gossip.Reply) (last *roster.Roster) {
	for _, a := range answers {
		same := slices.DeleteFunc(slices.Clone(answers), func(other *gossip.Reply) bool { return !bytes.Equal(a.Chain.Signed, other.Chain.Signed) })
		held := roster.Unverified(a.Chain.Signed)
		if len(same) > roster.Seats-proof.Quorum && a.Chain.Height() == 0 && (last == nil || held.Version > last.Version) {
			last = held
		}
	}
	return last
}
