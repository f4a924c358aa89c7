package promises

import (
	"bytes"
	"maps"
	"slices"
	"testing"
)

// again adds another client's sending of a request's spend.
func again(name string, x exchange) func(*story) {
	return func(s *story) {
		x := x
		x.spend, x.retry = s.requests[name].spend, true
		s.requests["again"] = &x
	}
}

// held has some client hold a round from an instant on.
func (s *story) held(round uint64, at float64) {
	s.requests["held"] = &exchange{id: Hash{7}, sent: at - 0.05, ended: at, outcome: unspent, asOf: round}
}

func refusal(sent, ended float64) exchange {
	return exchange{sent: sent, ended: ended, outcome: refused, says: object{"refusal": "overloaded"}}
}

func unprovenExpiry(sent, ended float64) exchange {
	says := object{"outcome": unknown, "unproven": true, "proof": ""}
	return exchange{sent: sent, ended: ended, shard: 1, term: 1, index: 1, deadline: 14, outcome: expired, asOf: 14, says: says}
}

// Each must break its rule and no other, so that no rule can hide behind another. With no rule, it is a true answer that looks alike.
var plantedAnswers = []struct {
	name   string
	rule   Rule
	doctor func(*story)
}{
	{"refused, sent before the certificate and answered after", Denied, again("last", refusal(4.1, 5.3))},
	{"refused between acceptance and certificate", Denied, again("last", refusal(4.4, 4.5))},
	{"refused after an acceptance whose client left", Denied, again("timed out", refusal(2.6, 2.7))},
	{"refused after an acceptance that later expires", Denied, again("expired", refusal(6, 6.1))},
	{"refused after a round that no client held", Denied, func(s *story) {
		s.requests["timed out"].deadline = 0
		again("timed out", refusal(6, 6.1))(s)
	}},
	{"refused before the acceptance", "", again("last", refusal(4.0, 4.1))},
	{"refused after the expiry", "", again("expired", refusal(14.2, 14.3))},
	{"refused after the log was lost", "", func(s *story) {
		s.options.Losses = []Loss{{1, window(4.3, 0).From}}
		again("expired", refusal(13, 13.1))(s)
	}},

	{"expired by an old round whose date is ahead", FalseExpiry, func(s *story) {
		s.editHeader = func(h *header) { h.Time += 4000 * int64(min(h.Round/4, 1)) }
		s.requests["last"].deadline, s.requests["expired"].deadline = 0, 0
		again("last", exchange{sent: 6.2, ended: 6.3, outcome: expired, asOf: 4})(s)
	}},
	{"expired, and then certified unasked", Revived, func(s *story) { s.bind("expired", 16) }},
	{"expired, and certified when sent again", "", func(s *story) {
		s.bind("expired", 16)
		again("expired", exchange{sent: 15.2, ended: 15.3, outcome: unknown})(s)
	}},

	{"unspent long after a round that no client held", Stale, func(s *story) {
		s.requests["late"] = &exchange{id: s.requests["timed out"].spend.stateID(), sent: 10.2, ended: 10.3, outcome: unspent, asOf: 2}
	}},
	{"unspent a second after a client held the proof", Stale, func(s *story) {
		x := s.requests["after"]
		x.sent, x.ended, x.outcome, x.asOf = 3.1, 3.2, unspent, 1
	}},
	{"unspent as of an old round, of a state that nobody spends", Stale, func(s *story) { s.held(4, 5.2) }},
	{"unspent as of an old round, asked before any client held the next", "", func(s *story) { s.held(4, 5.1) }},
	{"unspent, asked before the certificate and answered after", "", func(s *story) { s.requests["before"].ended = 2.3 }},

	{"an expiry with no proof", Unsettled, says("expired", object{"outcome": unknown, "unproven": true, "proof": ""})},
	{"a proved expiry that a stray try leaves unknown", "", says("expired", object{"outcome": unknown, "unproven": true})},
	{"a repeat hears of an expiry too soon to believe it", Repeated, again("expired", unprovenExpiry(9, 14.1))},
	{"an early repeat hears of an expiry with no proof", Unsettled, again("expired", unprovenExpiry(7, 14.1))},
	{"a retry after the deadline hears of an expiry with no proof", "", again("expired", unprovenExpiry(15, 15.1))},
	{"a retry long after the deadline hears of it at once", "", again("expired", unprovenExpiry(18.5, 18.6))},
	{"unknown at the deadline, though certified", Unsettled, func(s *story) {
		s.held(12, 12.1)
		s.requests["timed out"].ended = 12.2
	}},
	{"a client's own timeout ends its wait just after the deadline", "", timesOut(12.2)},
	{"a client's own timeout ends its wait long after the deadline", Unsettled, timesOut(13.7)},
	{"a wait as long as a timeout ends in an expiry with no proof", Unsettled, func(s *story) {
		says("expired", object{"outcome": unknown, "unproven": true, "proof": ""})(s)
		x := s.requests["expired"]
		x.sent, x.late = x.ended-15.001, x.sent-(x.ended-15.001)
	}},
	{"unknown at the deadline, for a client that waits beyond the usual timeout", Unsettled, func(s *story) {
		timesOut(12.2)(s)
		x := s.requests["timed out"]
		x.sent, x.late = x.sent-5, x.late+5
	}},
	{"unknown long after a deadline that no client held", Unsettled, func(s *story) {
		delete(s.requests, "expired")
		s.requests["timed out"].ended = 16.5
	}},
	{"the proof of an expiry comes in the thirteenth round", Unsettled, func(s *story) {
		s.held(14, 14.1)
		s.requests["expired"].ended = 17.1
	}},
	{"the proof of a certified spend comes in the thirteenth round", Unsettled, func(s *story) { s.requests["last"].ended = 17.1 }},

	{"an expiry with no outage", Needless, func(s *story) { s.options.Outages = nil }},
	{"an expiry while another shard is down", Needless, func(s *story) { s.down(0, 4.3, 13.9) }},
	{"an expiry after the shard came back", Needless, func(s *story) { s.down(1, 1, 4) }},
	{"an expiry before the shard went down", Needless, func(s *story) { s.down(1, 14.5, 19) }},
}

// timesOut has a client wait for as long as an SDK does, until some time. Its deadline is seen at 12.1.
func timesOut(at float64) func(*story) {
	return func(s *story) {
		s.held(12, 12.1)
		x, sent := s.requests["timed out"], at-15.001
		x.sent, x.late, x.ended = sent, x.sent-sent, at
	}
}

func TestEachFalseOrMissingAnswerBreaksOnlyItsRule(t *testing.T) {
	for _, p := range plantedAnswers {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			for _, allow := range []bool{false, true} {
				s := honestStory()
				s.options.AllowKnown = allow
				p.doctor(s)
				var broken, known []Rule
				if allow && slices.Contains(KnownBroken, p.rule) {
					known = []Rule{p.rule}
				} else if p.rule != "" {
					broken = []Rule{p.rule}
				}
				r := s.judge(t, true)
				if !slices.Equal(slices.Collect(maps.Keys(r.Broken)), broken) || !slices.Equal(slices.Collect(maps.Keys(r.Known)), known) {
					t.Errorf("want %v broken and %v known:\n%v", broken, known, r)
				}
			}
		})
	}
}

func TestARequestWithNoResultWaitsUntilItsHistoryEnds(t *testing.T) {
	for other, unsettled := range map[string]int{"last": 0, "expired": 1} {
		s := honestStory()
		s.options.Complete = false
		s.certify()
		lines := bytes.SplitAfter(s.history([]string{"timed out", other}, true), []byte("\n"))
		const itsResult = 3
		c := New(s.network, s.options)
		if err := c.Read(bytes.NewReader(bytes.Join(slices.Delete(lines, itsResult, itsResult+1), nil))); err != nil {
			t.Fatal(err)
		}
		if r, err := c.Finish(t.Context(), s); err != nil || r.Outcomes[unfinished] != 1 || r.Broken[Unsettled] != unsettled {
			t.Errorf("beside %s: %v, %v", other, r, err)
		}
	}
}

func TestOnlyAnUnknownSpendOfAClientThatHangsUpCountsAsHungUp(t *testing.T) {
	for kind, want := range map[string]int{`"fresh"`: 0, `"abandoned"`: 1} {
		s := honestStory()
		s.options.Complete = false
		s.certify()
		history := bytes.ReplaceAll(s.history([]string{"timed out", "last"}, true), []byte(`"fresh"`), []byte(kind))
		c := New(s.network, s.options)
		if err := c.Read(bytes.NewReader(history)); err != nil {
			t.Fatal(err)
		}
		if r, err := c.Finish(t.Context(), s); err != nil || r.Outcomes[unknown] != 1 || r.HungUp != want {
			t.Errorf("with %s spends: %+v, %v", kind, r, err)
		}
	}
}
