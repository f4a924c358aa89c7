package rosters

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Each admission begins a generation, which costs the rounds a ballot. So a liar must not be admitted again and again.
const (
	admissionsAtOnce = 3
	admissionEvery   = time.Minute
)

// ErrUnapproved marks a request that a seat would grant, if its own operator approved.
var ErrUnapproved = errors.New("this certifier's operator has not approved it")

var errNoSteps = errors.New("this certifier judges no steps")

var errLapsed = errors.New("the certifier no longer asks to be admitted")

var errOwnSeat = errors.New("a certifier has no say in who takes its own seat, as five others must be there to brief that one")

// pace is a token bucket for each seat, kept as the time at which it will be full.
type pace [roster.Seats]time.Duration

// admitted calls f for each seat to which next gives a new number.
func admitted(now, next *roster.Entry, f func(seat int)) {
	for seat, h := range next.Seats {
		if h.Number != now.Seats[seat].Number && !h.Vacant() {
			f(seat)
		}
	}
}

// note takes the tokens for an entry that has been installed.
func (p *pace) note(was, is *roster.Entry, at time.Duration) {
	admitted(was, is, func(seat int) { p[seat] = min(max(p[seat], at)+admissionEvery, at+admissionsAtOnce*admissionEvery) })
}

func (p *pace) allows(now, next *roster.Entry, at time.Duration) (err error) {
	admitted(now, next, func(seat int) {
		if p[seat]-at > (admissionsAtOnce-1)*admissionEvery {
			err = fmt.Errorf("%s has rejoined too often, and must wait up to %v", roster.CertifierName(seat), admissionEvery)
		}
	})
	return err
}

// judge has what a seat asks of a new entry beyond roster.View.Next. Seats may differ in this, as they may not in that.
func (s *Seat) judge(c *candidate) error {
	now, next := s.view, c.next
	var err error
	if !s.process.Stalled(s.generationAt) { // or else there are no rounds to spare, and they may be waiting for the newcomer
		err = s.pace.allows(now.Entry(), next.Entry(), s.env.Elapsed())
	}
	switch {
	case err != nil:
	case next.Entry().Seats[s.seat].Incarnation != now.Entry().Seats[s.seat].Incarnation:
		err = errOwnSeat
	case now.Height() == 0 && next.Entry().Committee() != s.keys:
		err = errors.New("entry 1 must have the keys of the sitting committee")
	case now.Height() == 0:
		err = judgeFounding(now, next, s.env.Roster())
	}
	if step := c.requests[len(c.requests)-1].Step; err == nil && step != nil {
		err = errNoSteps
		if s.cfg.JudgesStep != nil {
			err = s.cfg.JudgesStep(now, next, step)
		}
	}
	was, is := now.Entry(), next.Entry()
	if err == nil && s.cfg.Approves != nil && (is.Roster != was.Roster || is.Operator != was.Operator || is.Link) {
		err = s.cfg.Approves(now, next)
	}
	return err
}

// judgeProposal is for an entry that a leader puts forward, who may have kept its requests from long ago.
func (s *Seat) judgeProposal(c *candidate) error {
	if slices.ContainsFunc(c.requests, func(r roster.Request) bool { return s.pool.lapsed(r, s.env.Elapsed()) }) {
		return errLapsed
	}
	return s.judge(c)
}

// judgeFounding lets entry 1 have only a roster that the seat could have taken before there was a chain.
// obeyed lists another operator's key than now does, if a rotation was under way.
func judgeFounding(now, next *roster.View, obeyed *roster.Roster) error {
	switch key := next.Entry().Operator[:]; {
	case !now.Roster.Lists(roster.OperatorName, key):
		if !obeyed.Lists(roster.OperatorName, key) {
			return errors.New("the roster is signed by a key that this certifier does not obey")
		}
	case next.Roster.Version != now.Roster.Version:
		return now.Roster.CheckSuccessor(next.Roster)
	}
	return nil
}

// founding asks that entry 1 have the view's own roster.
func founding(e election) roster.Request {
	f := &roster.Founding{Sitting: e.keys, Roster: e.view.Signed}
	signer, _ := e.view.Roster.Node(roster.OperatorName)
	copy(f.Operator[:], signer.Key)
	return roster.Request{Founding: f}
}
