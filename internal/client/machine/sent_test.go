package machine

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestNoUnsettledSpendIsRefusedHoweverManyThereAre(t *testing.T) {
	var sent Sent
	end := func(i int, left legacy) (sentBefore bool) {
		ask := &Ask{ID: chaintest.Hash(i)}
		sent.begin(ask)
		return sent.end(ask, left)
	}
	const many = 3 * sentParts * keptInPart
	for i := range many {
		end(i, legacy{maybeLogged: true})
		end(-1-i, legacy{boundTo: new(proof.Hash)})
	}
	for i := range many {
		if !end(i, legacy{refused: true}) {
			t.Fatalf("spend %d was unknown, and then refused", i)
		}
	}
	refused := 0
	for i := range 1000 {
		if !end(many+i, legacy{refused: true}) {
			refused++
		}
	}
	if refused < 900 {
		t.Errorf("only %d of 1,000 new spends were reported refused", refused)
	}
	for i := range sent.parts {
		if part := &sent.parts[i]; len(part.underWay) > 0 || len(part.unsettled) > keptInPart || len(part.certified) > keptInPart {
			t.Fatalf("part %d holds %d, %d and %d spends", i, len(part.underWay), len(part.unsettled), len(part.certified))
		}
	}
}

// Each case ends another request for the state while a spend of it stands accepted.
func TestAnotherRequestsResultDoesNotLetAnAcceptedSpendBeRefused(t *testing.T) {
	id, mine, rival := proof.Hash{1}, proof.Hash{2}, proof.Hash{3}
	spend, cancellation, lookup := &Ask{ID: id, Payload: mine}, &Ask{ID: id, Payload: rival}, &Ask{ID: id, Lookup: true}
	for name, c := range map[string]struct {
		other            *Ask
		left             legacy
		settled, refused bool
	}{
		"a cancellation loses to it":  {cancellation, legacy{boundTo: &mine}, true, false},
		"a cancellation beats it":     {cancellation, legacy{boundTo: &rival}, true, true},
		"an earlier try has expired":  {spend, legacy{}, false, false},
		"a lookup shows it certified": {lookup, legacy{boundTo: &mine}, true, false},
		"a lookup shows it unspent":   {lookup, legacy{}, false, false},
	} {
		var sent Sent
		sent.begin(c.other)
		sent.begin(spend)
		sent.end(spend, legacy{maybeLogged: true, deadline: 21})
		sent.end(c.other, c.left)
		_, unsettled := sent.begin(spend)
		if refused := !sent.end(spend, legacy{refused: true}); refused != c.refused || unsettled == c.settled {
			t.Errorf("%s: sent again, refused is %v and unsettled is %v", name, refused, unsettled)
		}
	}
}

// While rounds are paused, a new spend is refused, whatever this client has sent of its rivals.
func TestARivalDoesNotMakeARefusedSpendUnknown(t *testing.T) {
	spend, rival := &Ask{ID: proof.Hash{1}, Payload: proof.Hash{2}}, &Ask{ID: proof.Hash{1}, Payload: proof.Hash{3}}
	for name, c := range map[string]struct {
		underWay, unsettled []*Ask
		refused             bool
	}{
		"a rival is under way":     {underWay: []*Ask{rival}, refused: true},
		"a rival was left unknown": {unsettled: []*Ask{rival, rival}, refused: true},
		"it is under way too":      {underWay: []*Ask{rival, spend}},
		"it was left unknown":      {unsettled: []*Ask{spend, rival}},
		"it was left unknown last": {unsettled: []*Ask{rival, spend, rival}},
	} {
		var sent Sent
		for _, ask := range c.unsettled {
			sent.begin(ask)
			sent.end(ask, legacy{maybeLogged: true})
		}
		for _, ask := range c.underWay {
			sent.begin(ask)
		}
		sent.begin(spend)
		if refused := !sent.end(spend, legacy{refused: true}); refused != c.refused {
			t.Errorf("%s: refused is %v", name, refused)
		}
	}
}

// In an overload a request can wait while its copy is certified, and after that many other spends.
func TestASpendThatWasCertifiedIsRememberedWhileARequestForItWaits(t *testing.T) {
	sent := Sent{ForgetsCertified: true}
	certify := func(ask *Ask) {
		sent.begin(ask)
		sent.end(ask, legacy{boundTo: &ask.Payload})
	}
	spend := &Ask{ID: chaintest.Hash("slow"), Payload: proof.Hash{1}}
	sent.begin(spend)
	certify(spend)
	sent.begin(spend)
	for i := range 3 * sentParts * keptInPart {
		certify(&Ask{ID: chaintest.Hash(i)})
	}
	for request := range 2 {
		if !sent.end(spend, legacy{refused: true}) {
			t.Errorf("request %d is refused, though its spend is certified", request)
		}
	}
	for i := range sent.parts {
		if kept := len(sent.parts[i].overstayed); kept > 0 {
			t.Errorf("part %d keeps %d spends that no request waits for", i, kept)
		}
	}
}

func TestASpendThatWasCertifiedLongAgoIsNotCalledRefused(t *testing.T) {
	var sent Sent
	end := func(i int, left legacy) (sentBefore bool) {
		ask := &Ask{ID: chaintest.Hash(i)}
		sent.begin(ask)
		return sent.end(ask, left)
	}
	const many = 3 * sentParts * keptInPart
	for i := range many {
		end(i, legacy{boundTo: new(proof.Hash)})
	}
	for i := range many {
		if !end(i, legacy{refused: true}) {
			t.Fatalf("spend %d was certified, and then refused", i)
		}
		if end(many+i, legacy{refused: true}) {
			t.Fatalf("the new spend %d is not called refused", i)
		}
	}
}
