package dispatch

import "testing"

// eachTransition calls check with every state and what each event makes of it.
func eachTransition(check func(from, to state, e event)) {
	for from := lookingUp; from < states; from++ {
		for e := range events {
			r := request{state: from}
			if r.apply(e) {
				check(from, r.state, e)
			}
		}
	}
}

func TestNoTransitionBreaksAPromise(t *testing.T) {
	isLookup := func(s state) bool { return s == lookingUp || s == polling || s == joinedPolling }
	eachTransition(func(from, to state, e event) {
		for broken, is := range map[string]bool{
			"a lookup and a spend are confused":   isLookup(from) != isLookup(to),
			"a logged spend could be sent again":  from.logged() && !to.logged(),
			"a notice is forgotten":               from.notified() && !to.notified(),
			"a second notice could be sent":       from.logged() && from != marked && e == onAccept,
			"a spend could become refusable":      to == unaccepted,
			"it joins or leaves on another event": from.joined() != to.joined() && e != onJoin && e != onLeave,
		} {
			if is {
				t.Errorf("state %d, event %d: %s", from, e, broken)
			}
		}
	})
}

func TestEveryStateCanBeReached(t *testing.T) {
	reached := map[state]bool{firstState(&Order{}): true, firstState(&Order{Lookup: true}): true}
	for range states {
		eachTransition(func(from, to state, _ event) { reached[to] = reached[to] || reached[from] })
	}
	for s := lookingUp; s < states; s++ {
		if !reached[s] {
			t.Errorf("state %d cannot", s)
		}
	}
}
