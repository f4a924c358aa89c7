package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

// Until five certifiers approve a replacement, the sitting key keeps its seat, and calling it off only voids the proposal.
// After that the key is shut out. Calling it off then gives the name back to the key in office, with its address.
// That takes a roster and an admission, so it needs five other certifiers, as the handover does.
//
// A handover that five certifiers have already voted for cannot be taken back, and may
// be certified only once the rounds resume. The roster then names a key that has left
// office. The cure is the same step again: give the name to the key in office.

// CancelReplacement gives a seat's name back to its sitting key, and waits until the
// rounds show that the newcomer cannot take the seat. If the handover is certified
// after all, it leaves the newcomer in the roster, and returns an error that says so.
func CancelReplacement(ctx context.Context, o *operator.Operator, seat int) (Replacement, error) {
	name := roster.CertifierName(seat)
	err := followOffice(ctx, o, seat, "cancel the replacement of "+name)
	if errors.Is(err, operator.ErrOvertaken) { // as by the replacement itself, whose last approval came just then
		err = followOffice(ctx, o, seat, o.Request)
	}
	if errors.Is(err, errDone) {
		return Replacement{}, fmt.Errorf("no replacement of %s is under way: the roster's key for it, %s, is in office", name, o.Committee()[seat])
	} else if err != nil {
		return Replacement{}, err
	}

	overtaken := func() bool { return o.Committee()[seat] != o.Roster.Committee()[seat] }
	ruledOut := flightsPassed()
	err = o.Await(ctx, "rounds to be certified with no handover", func(s *operator.Survey) bool { return overtaken() || ruledOut(s) })
	if err != nil {
		return Replacement{}, err
	}
	if !overtaken() {
		n, _ := o.Roster.Node(name)
		return Replacement{Node: n, Epoch: o.Epoch(), Seated: true}, nil
	}
	if err := followOffice(ctx, o, seat, "finish the replacement of "+name); err != nil {
		return Replacement{}, err
	}
	err = fmt.Errorf("too late: the committee had already voted to hand over, so the new %s keeps its seat, from epoch %d", name, o.Epoch())
	return Replacement{}, errors.Join(err, o.ForgetOwn())
}

// followOffice publishes a roster in which a seat has the key that is in office. It
// returns errDone if that is so already.
func followOffice(ctx context.Context, o *operator.Operator, seat int, request string) error {
	_, err := o.Begin(ctx, request, func(d *operator.Draft, _ *operator.Survey) error {
		sitting := o.Committee()[seat]
		if sitting == d.Roster.Committee()[seat] {
			return errDone
		}
		return o.PlanReturn(d, roster.CertifierName(seat), sitting[:])
	})
	if err == nil {
		o.ExplainReturn(o.Roster.Certifiers()[seat])
	}
	return err
}

// flightsPassed returns a test for successive surveys. Once five certifiers have the roster, three
// honest ones vote for no committee or split but the roster's. Another that one of them voted for earlier was
// among the rounds in flight past its newest, whatever the sequencer asked of it. So a round later than
// that shows that it has lost.
func flightsPassed() func(*operator.Survey) bool {
	var lastInFlight uint64
	return func(s *operator.Survey) bool {
		told := slices.DeleteFunc(slices.Clone(s.Running), func(name string) bool { return !s.Current[name] })
		if lastInFlight == 0 && len(told) >= proof.Quorum {
			lastInFlight = s.Latest.Header.Round + ballot.MaxAncestors + 1
		}
		return lastInFlight != 0 && s.Latest.Header.Round > lastInFlight
	}
}
