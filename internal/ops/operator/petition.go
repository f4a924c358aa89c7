package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// firstPause is how soon a seat is asked again. An entry takes a few round trips, so the pauses then grow to PollEvery.
	firstPause = 10 * time.Millisecond
	// grace is how long a request is pressed though the command has been told to stop. An entry may shut
	// nodes out, and their successors cannot start until the command has seen it count.
	grace = 5 * time.Second
	// quietFor is how long a request may take before the command says that it waits.
	quietFor = time.Second
)

// ruling is one seat's answer to a petition. It has none if the seat was silent.
type ruling struct {
	seat int
	*wire.Ruling
}

// petition sends a request to one seat.
func (c *Caller) petition(ctx context.Context, seat roster.Node, request roster.Request) (r ruling) {
	r.seat = seat.Index
	replies, _ := c.Consult(ctx, seat, &wire.Petition{Request: request}) // one that is down has none
	for _, reply := range replies {
		if m, ok := reply.(*wire.Ruling); ok && m.Request == request.ID() {
			r.Ruling = m
		}
	}
	return r
}

// canvassSeats sends a request once to the seats that answered a survey, or to all if there is none, and counts the rulings that agree.
func (c *Caller) canvassSeats(ctx context.Context, s *Survey, request roster.Request, agrees func(*wire.Ruling) bool) int {
	var count atomic.Int32
	var calls sync.WaitGroup
	for _, seat := range c.folder.Roster.Certifiers() {
		if s != nil && !s.answered(seat.Name) {
			continue
		}
		calls.Go(func() {
			if r := c.petition(ctx, seat, request); r.Ruling != nil && agrees(r.Ruling) {
				count.Add(1)
			}
		})
	}
	calls.Wait()
	return int(count.Load())
}

// checkVoters refuses a change that the seats could not choose now. They would keep it, and might choose it when nobody is there to start its nodes.
func (c *Caller) checkVoters(ctx context.Context, s *Survey) error {
	voters := c.canvassSeats(ctx, s, roster.Request{}, func(r *wire.Ruling) bool { return r.Refusal == "" })
	if voters < proof.Quorum {
		return fmt.Errorf("five certifiers must run to agree to a change, and %d do (`keelstone status` says what any others wait for): %w", voters, ErrTooFewReady)
	}
	return nil
}

// keepPetitioning asks each seat again and again, so that a silent one holds up no other.
func (c *Caller) keepPetitioning(ctx context.Context, request roster.Request) (rulings <-chan ruling, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	heard := make(chan ruling)
	var calls sync.WaitGroup
	for _, seat := range c.folder.Roster.Certifiers() {
		calls.Go(func() {
			for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, PollEvery) {
				select {
				case heard <- c.petition(ctx, seat, request):
				case <-ctx.Done():
				}
				select {
				case <-time.After(pause):
				case <-ctx.Done():
				}
			}
		})
	}
	return heard, func() { cancel(); calls.Wait() }
}

// Petition sends the seats a request until an entry counts that has decided it, one way or the other. The folder then has that entry.
func (o *Operator) Petition(ctx context.Context, request roster.Request, decided func(*roster.Entry) bool) error {
	if o.View.Height() > 0 && decided(o.View.Entry()) {
		return nil
	}
	view, err := o.press(ctx, request, decided)
	if err != nil {
		return err
	}
	return o.take(view, Sighting{})
}

func (o *Operator) press(ctx context.Context, request roster.Request, decided func(*roster.Entry) bool) (*roster.View, error) {
	rulings, stop := o.keepPetitioning(context.WithoutCancel(ctx), request)
	defer stop()
	var last [roster.Seats]ruling
	for began := time.Now(); ; {
		select {
		case r := <-rulings:
			last[r.seat] = r
			if r.Ruling != nil && decided(r.Chain.Entry()) {
				if view := o.newest(&r.Chain); view != nil {
					return view, nil
				}
			}
		case <-time.After(PollEvery):
		}
		switch waited := time.Since(began); {
		case ctx.Err() != nil && waited > grace:
			return nil, fmt.Errorf("%w: %s", ErrUntaken, describe(last))
		case waited > quietFor:
			o.Waiting("waiting for five certifiers to agree: " + describe(last))
		}
	}
}

// describe says how far the seats are from granting a request.
func describe(rulings [roster.Seats]ruling) string {
	var silent, refusals []string
	for seat, r := range rulings {
		switch {
		case r.Ruling == nil:
			silent = append(silent, roster.CertifierName(seat))
		case r.Refusal != "":
			refusals = append(refusals, fmt.Sprintf("%s says %.200q", roster.CertifierName(seat), r.Refusal))
		}
	}
	parts := []string{fmt.Sprintf("%d do", roster.Seats-len(silent)-len(refusals))}
	if len(silent) > 0 {
		parts = append(parts, "no answer from "+strings.Join(silent, ", ")+" (`keelstone status` says why)")
	}
	return strings.Join(slices.Concat(parts, refusals[:min(len(refusals), roster.Seats-proof.Quorum+1)]), "; ")
}

// requestFor asks that a signed roster follow the folder's.
func (h *Home) requestFor(signed []byte, seatsOnly bool) (roster.Request, error) {
	return roster.Request{Change: &roster.Change{Replaces: roster.HashOf(h.SignedRoster), Roster: signed, SeatsOnly: seatsOnly}}.Sign(h.Network.ID, h.Signer)
}

// PublishRoster asks that a signed roster be the next. It returns once that or a rival counts.
func (o *Operator) PublishRoster(ctx context.Context, next *roster.Roster, signed []byte) error {
	if o.mustFound() {
		request := roster.Request{Founding: &roster.Founding{Sitting: o.Committee(), Operator: o.OperatorKey, Roster: signed}}
		return o.Petition(ctx, request, func(e *roster.Entry) bool { return e.Height > 0 })
	}
	request, err := o.requestFor(signed, false)
	if err != nil {
		return err
	}
	return o.pressChange(ctx, request, next)
}

func (o *Operator) pressChange(ctx context.Context, request roster.Request, next *roster.Roster) error {
	return o.Petition(ctx, request, func(e *roster.Entry) bool { return e.Version >= next.Version || e.Operator != o.OperatorKey })
}

// mustFound reports whether the network has no entry, and its seats cannot choose the first by themselves.
// That is so if an earlier release was stopped in the middle of a rotation.
func (o *Operator) mustFound() bool {
	return o.View.Height() == 0 && o.Rotating
}
