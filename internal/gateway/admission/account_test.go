package admission_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

func stateID(n int) proof.Hash { return sha256.Sum256(fmt.Append(nil, n)) }

func forger() *admission.Account {
	a := new(admission.Account)
	for range 1000 {
		a.Note(false, true)
	}
	return a
}

func TestWaste(t *testing.T) {
	var ordinary, grinder, reader admission.Account
	for n := range 2000 {
		id := stateID(n)
		for range 1 + n%4 { // it is retried at once
			ordinary.NoteArrival(&id)
		}
		ordinary.Note(false, n%10 == 0)
		reader.Note(true, true)
		id[0] = byte(n % 3)
		grinder.NoteArrival(&id)
	}
	forger := forger()
	if ordinary.Waste(false) != 0 || forger.Waste(false) < 0.9 || grinder.Waste(false) < 0.9 {
		t.Fatalf("ordinary %v, forger %v, grinder %v", ordinary.Waste(false), forger.Waste(false), grinder.Waste(false))
	}
	if reader.Waste(true) < 0.9 || reader.Waste(false) != 0 {
		t.Fatalf("a reader of old states has %v, and %v for its spends", reader.Waste(true), reader.Waste(false))
	}
	for range 500 {
		forger.Note(false, false)
	}
	if forger.Waste(false) != 0 {
		t.Fatalf("one that has stopped has %v", forger.Waste(false))
	}
}

// sender offers so many spends a second, from each of its accounts in turn.
type sender struct {
	accounts        []*admission.Account
	perSecond, turn int
}

func alone(a *admission.Account, perSecond int) *sender {
	return &sender{accounts: []*admission.Account{a}, perSecond: perSecond}
}

func members(of *admission.Group, count, perSecond int) *sender {
	s := &sender{perSecond: perSecond}
	for range count {
		s.accounts = append(s.accounts, &admission.Account{Group: of})
	}
	return s
}

// share returns how many of each sender's spends are admitted in a second, by a gateway that answers 10,000.
func (o *observer) share(signs admission.Signs, seconds int, senders ...*sender) []int {
	admitted := make([]int, len(senders))
	for range seconds * 1000 {
		o.play(spell{signs: signs, finished: 10_000, lasting: time.Millisecond})
		for i, s := range senders {
			for range s.perSecond / 1000 {
				if s.turn++; o.spend(s.accounts[s.turn%len(s.accounts)]) {
					admitted[i]++
				}
			}
		}
	}
	for i := range admitted {
		admitted[i] /= seconds
	}
	return admitted
}

func TestTheRoomIsSharedFairly(t *testing.T) {
	caller, maker := func(perSecond int) *sender { return alone(new(admission.Account), perSecond) }, new(admission.Group)
	for name, c := range map[string]struct {
		senders []*sender
		want    []int
	}{
		"a flood":                      {[]*sender{caller(3000), caller(100_000)}, []int{3000, 7000}},
		"two floods":                   {[]*sender{caller(2000), caller(20_000), caller(60_000)}, []int{2000, 4000, 4000}},
		"a maker has many devices":     {[]*sender{caller(3000), members(new(admission.Group), 10_000, 40_000)}, []int{3000, 7000}},
		"one of its devices floods":    {[]*sender{caller(2000), members(maker, 100, 3000), members(maker, 1, 40_000)}, []int{2000, 3000, 5000}},
		"the wasteful get what's left": {[]*sender{caller(8000), alone(forger(), 6000)}, []int{8000, 2200}},
	} {
		o := observer{Controller: newController()}
		o.share(queued, 5, c.senders...)
		got := o.share(queued, 10, c.senders...)
		for i, want := range c.want {
			if whole := want == c.senders[i].perSecond; whole && got[i] != want || got[i] < want*85/100 || got[i] > want*115/100 {
				t.Errorf("%s: admitted %v, want about %v", name, got, c.want)
			}
		}
	}
}

func TestALightCallerIsSparedWhenAFloodOverfillsTheWindow(t *testing.T) {
	o, senders := observer{Controller: newController()}, []*sender{alone(new(admission.Account), 3000), alone(new(admission.Account), 100_000)}
	o.share(queued, 3, senders...)
	o.inFlight += o.inFlight / 8
	if got := o.share(queued, 1, senders...); got[0] != 3000 {
		t.Fatalf("admitted %v", got)
	}
}

func TestWasteGivesWayToAShardsShortageOnlyWhileItLasts(t *testing.T) {
	o, senders := observer{Controller: newController()}, []*sender{alone(new(admission.Account), 20_000), alone(forger(), 20_000)}
	for _, c := range []struct {
		short       bool
		least, most int
	}{{false, 20_000, 20_000}, {true, 500, 1500}, {false, 20_000, 20_000}} {
		signs := admission.Signs{ShardsRefuse: c.short}
		o.share(signs, 4, senders...)
		if got := o.share(signs, 1, senders...); got[0] != 20_000 || got[1] < c.least || got[1] > c.most {
			t.Errorf("with a shortage %v, it admits %v", c.short, got)
		}
	}
}

// A light caller's spends are spared a shard's share of refusals.
func TestASteadyCallerStaysLightWhileAFloodHoldsBack(t *testing.T) {
	o, steady, flooder := observer{Controller: newController()}, new(admission.Account), new(admission.Account)
	short := admission.Signs{ShardsRefuse: true}
	light := func(a *admission.Account) bool {
		place, _ := o.Admit(o.now, admission.Request{From: a, States: 1}, noPass)
		return place.Light
	}
	o.share(admission.Signs{}, 10, alone(steady, 5000))
	o.share(short, 1, alone(steady, 5000), alone(flooder, 20_000))
	if o.share(short, 7, alone(steady, 5000), alone(flooder, 1000)); !light(steady) {
		t.Error("it is blamed for the flood's queue")
	}
	if o.share(short, 10, alone(steady, 5000)); light(steady) {
		t.Error("it is spared long after the flood")
	}
	o.share(short, 1, alone(steady, 5000), alone(flooder, 20_000))
	if o.share(short, 2, alone(steady, 40_000)); light(steady) {
		t.Error("it is spared though it floods")
	}
}

func TestASmallCallerIsABystanderUnlessItWasHeldBackByAnOutage(t *testing.T) {
	short, catchingUp := admission.Signs{ShardsRefuse: true}, admission.Signs{ShardsRefuse: true, Backlog: true}
	for name, c := range map[string]struct {
		first, then admission.Signs
		light       bool
	}{
		"a surge":                         {short, short, true},
		"a surge that makes a round late": {short, catchingUp, true},
		"an outage's crowd":               {catchingUp, catchingUp, false},
	} {
		o, small, others := observer{Controller: newController()}, new(admission.Account), &sender{perSecond: 7000}
		for range 7 {
			others.accounts = append(others.accounts, new(admission.Account))
		}
		o.share(admission.Signs{}, 10, alone(small, 1000), others)
		others.perSecond *= 3
		o.share(c.first, 2, alone(small, 1000), others)
		o.share(c.then, 2, alone(small, 1000), others)
		if place, _ := o.Admit(o.now, admission.Request{From: small, States: 1}, noPass); place.Light != c.light {
			t.Errorf("%s: it is light: %v", name, place.Light)
		}
	}
}
