package machine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// impatience plays a caller who asks after one spend each second, by HTTPS, while other refusals leave no room.
type impatience struct {
	client *Client
	now    Time
	calls  []*impatientCall
}

type impatientCall struct {
	Request
	sent         bool
	sentAt, ends Time // ends is when the gateway's answer comes
}

const impatientCalls, impatientTimeout = 15, 15 * time.Second

// play sends the first call whatever the throttle says. answer gives the gateway's answer to a call that is sent, and its delay.
func (p *impatience) play(ask func(number int) Ask, answer func(*impatientCall) (Event, time.Duration)) {
	p.client = NewClient(Settings{1, time.Second, false, func() float64 { return 0.5 }, new(Sent)})
	answers := map[*impatientCall]Event{}
	for ; p.now < impatientCalls*time.Second+impatientTimeout; p.now += 50 * time.Millisecond {
		if p.now%time.Second == 0 && len(p.calls) < impatientCalls {
			c := &impatientCall{ends: Never}
			c.Start(p.client, p.now, new(ask(len(p.calls))))
			p.calls = append(p.calls, c)
		}
		for _, t := range []*throttle{&p.client.throttles[0].spends, &p.client.throttles[0].lookups} {
			t.noteBusy(p.now, &try{}, 0)
			t.window = 0
		}
		for _, c := range p.calls {
			if p.now >= c.ends {
				c.ends = Never
				c.Step(p.now, new(answers[c]))
			} else if p.now >= c.Wake() {
				c.Step(p.now, &Event{Kind: Tick})
			}
			for a, ok := c.Next(); ok; a, ok = c.Next() {
				if a.Kind == Open {
					c.Step(p.now, &Event{Kind: Ready, Try: a.Try})
				} else if a.Kind == Send && !c.sent {
					e, delay := answer(c)
					c.sent, c.sentAt, c.ends, answers[c] = true, p.now, p.now+delay, e
				}
			}
		}
	}
}

var busyEvent = Event{Kind: Refused, Refusal: pb.Refusal_REFUSAL_OVERLOADED, Busy: true}

func TestRepeatedCallsDoNotExcuseEachOtherWhenRefusalsAreSlow(t *testing.T) {
	for delay := 500 * time.Millisecond; delay < impatientTimeout/2; delay += time.Second {
		var p impatience
		p.play(
			func(int) Ask {
				return Ask{ID: proof.Hash{1}, Payload: proof.Hash{2}, Carrier: HTTPS, Timeout: impatientTimeout}
			},
			func(*impatientCall) (Event, time.Duration) { return busyEvent, delay },
		)
		if i := slices.IndexFunc(p.calls[1:], func(c *impatientCall) bool { return c.sent }); i >= 0 || !p.calls[0].sent {
			t.Errorf("with refusals that take %v, repeat %d was sent", delay, i+1)
		}
	}
}

func TestACallAboutASpendThatMayBeHeldIsSentInTimeAndNeverRefused(t *testing.T) {
	waited := 0
	for seed := range uint64(1000) {
		rng, takenUntil := rand.New(rand.NewPCG(seed, 0)), Time(-1)
		var p impatience
		p.play(func(number int) Ask {
			return Ask{ID: proof.Hash{1}, Payload: proof.Hash{2}, Lookup: number > 0 && rng.IntN(2) == 0, Carrier: HTTPS, Timeout: impatientTimeout}
		}, func(c *impatientCall) (Event, time.Duration) {
			delay := ms(50 * rng.Int64N(240))
			if c == p.calls[0] && seed%2 == 0 {
				takenUntil = delay
			} else if takenUntil < 0 {
				return busyEvent, delay
			}
			return Event{Kind: Answered, Finding: Bound, Payload: proof.Hash{2}}, delay
		})
		for i, c := range p.calls {
			if c.began < takenUntil && (!c.sent || c.sentAt > c.began+impatientTimeout/2) {
				t.Fatalf("seed %d: call %d began while the gateway held the spend, and was sent at %v", seed, i, c.sentAt)
			}
			if outcome := c.Ending.Outcome; outcome == Unfinished || outcome == AsRefused && takenUntil >= 0 && !c.ask.Lookup {
				t.Fatalf("seed %d: call %d ended as %v", seed, i, outcome)
			}
			if c.sentAt > c.began {
				waited++
			}
		}
		if queues := p.client.Sent.parts[0].queues; len(queues) > 0 {
			t.Fatalf("seed %d: %v is left", seed, queues)
		}
	}
	if waited < 1000 {
		t.Errorf("only %d calls waited", waited)
	}
}
