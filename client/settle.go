package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/client/machine"
)

// A gateway's refusal, and a proof of absence, speak for one try or one signature. Refused and Expired
// speak for all that the wallet has sent. This file decides whether the first is enough for the second.

// errUnvouched means that the wallet knows of no other send, but might have made one.
var errUnvouched = errors.New("the wallet has no record of its sends that has seen this key's whole life")

// owesRecord reports whether a request that has ended has anything to write, so that settle may block.
func (r *request) owesRecord() bool { return r.entered != nil && r.Ending.Clean }

// settle brings the record up to date with a request that has ended, and decides whether its refusal or its expiry stands.
func (s *shared) settle(r *request, result *Result) {
	switch refused := r.Ending.Outcome == machine.AsRefused && !r.lookup; {
	case refused && Refusal(r.Ending.Refusal) == Invalid:
		s.leave(r)
		result.Outcome = Refused // judge has checked that it is forged
	case refused && !s.options.NewSpends && !r.notLogged:
		// A record cannot know what another device with the key has sent. Only the shard does.
		s.leave(r)
		result.Reason += " (this request logged nothing, but an earlier one for the same spend may have)"
	case refused:
		if err := s.leaveAlone(r, false); err != nil {
			result.Reason += fmt.Sprintf(" (this request logged nothing, but an earlier one may have: %s)", printable(err.Error()))
		} else {
			result.Outcome = Refused
		}
	case result.Outcome == Expired:
		s.settleExpiry(r, result)
	case r.Ending.Outcome == machine.AsAccepted && r.entered != nil && !r.Ending.Stray:
		s.record.noteAccepted(Send{r.id, r.call})
	default:
		s.leave(r)
	}
}

// settleExpiry leaves a result Expired only if no try that the wallet knows of can still get the state spent.
// A last round bars only its own signature, so it excuses a record from being complete, but not from being asked.
func (s *shared) settleExpiry(r *request, result *Result) {
	err := errors.New("one went unanswered, or is under way")
	if r.Ending.Stray {
		s.leave(r)
	} else {
		if r.owesRecord() {
			s.record.removeAccepted(r.id)
		}
		err = s.leaveAlone(r, result.Dead)
	}
	barred := result.Dead || r.spend.LastRound != 0 && r.spend.LastRound < r.deadline+deadlineRounds
	if err == nil || barred && errors.Is(err, errUnvouched) {
		return
	}
	result.Outcome, result.Unproven = Unknown, true
	result.Reason = "it missed its deadline, but another try may yet get it logged, as " + printable(err.Error()) + "; send it again"
	if result.Dead {
		result.Reason = "this signature is dead, but another may yet get the state spent, as " + printable(err.Error()) + "; send that one again"
	}
}

// leave removes the entry of a request that ended clean. An entry that stays errs towards Unknown.
func (s *shared) leave(r *request) {
	if r.owesRecord() {
		_, _ = s.record.remove(r, nil)
	}
}

// leaveAlone is leave, and then returns nil only if the wallet has sent the state by no other request.
func (s *shared) leaveAlone(r *request, dead bool) error {
	vouched := s.options.NewSpends
	if s.record != nil {
		if !r.owesRecord() {
			return errors.New("a try of it is unaccounted for")
		}
		found, err := s.record.remove(r, &question{r.spend, dead})
		if err != nil {
			return cannotKeep(err)
		}
		if found[0] {
			return errors.New("the wallet's record has an earlier one for this state")
		}
		vouched = vouched || found[1]
	}
	if !vouched {
		return errUnvouched
	}
	return nil
}

// remove removes a request's entry. If asked, it then reports whether the state has another, and whether the key's birth has one.
func (rec *record) remove(r *request, ask *question) ([]bool, error) {
	if !await(context.Background(), r.entered.done, min(recordWait, time.Until(r.endBy))) { // it was cancelled meanwhile
		return nil, errStoreHangs
	}
	b, place := rec.removes.join(Send{r.id, r.call}, ask)
	if !await(context.Background(), b.done, time.Until(r.endBy)) {
		return nil, errStoreHangs
	}
	if b.err != nil || ask == nil {
		return nil, b.err
	}
	return b.found[2*place:], nil
}
