package promises

import (
	"bytes"
	"encoding/hex"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// judge checks the story with each request in a history of its own, as if from many machines.
func (s *story) judge(t *testing.T, proofs bool) *Report {
	t.Helper()
	s.certify()
	c := New(s.network, s.options)
	for name := range s.requests {
		if err := c.Read(bytes.NewReader(s.history([]string{name}, proofs))); err != nil {
			t.Fatal(err)
		}
	}
	report, err := c.Finish(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestAnHonestRecordIsClean(t *testing.T) {
	for _, proofs := range []bool{true, false} {
		s := honestStory()
		s.pause(8.5, 13.5)
		r := s.judge(t, proofs)
		if !r.Clean() || r.Spends != 12 || r.Lookups != 2 || r.Accepted != 5 || r.States != 8 || r.Rounds != lastRound ||
			!r.RootRebuilt || !maps.Equal(r.Missed, map[uint64]int{14: 1}) || (r.Proofs == 10) != proofs {
			t.Errorf("with proofs %v: %+v", proofs, *r)
		}
	}
}

func flipLast(method string) func(*story) {
	return func(s *story) {
		s.editServed = func(m string, b []byte) []byte {
			if m == method && len(b) > headerSize+17 {
				b[len(b)-1] ^= 1
			}
			return b
		}
	}
}

// fromRound10 has the committee certify an edited leaf from round 10 on.
func fromRound10(name string, edit func(leaves []leaf, i int) []leaf) func(*story) {
	return func(s *story) {
		s.editTree = func(round uint64, leaves []leaf) []leaf {
			if round < 10 {
				return leaves
			}
			return edit(leaves, slices.IndexFunc(leaves, func(l leaf) bool { return l.id == s.requests[name].spend.stateID() }))
		}
	}
}

func inRound10(edit func(*header)) func(*story) {
	return func(s *story) {
		s.editHeader = func(h *header) {
			if h.Round == 10 {
				edit(h)
			}
		}
	}
}

// sawRound9 has the client hold an edited checkpoint of round 9.
func sawRound9(votes byte, edit func(*header)) func(*story) {
	return func(s *story) {
		honest := honestStory()
		honest.certify()
		h := honest.headers[9]
		edit(&h)
		s.extraLines = []object{checkpointLine(signHeader(h, votes))}
	}
}

func says(name string, result object) func(*story) {
	return func(s *story) { s.requests[name].says = result }
}

// certifiedIn moves a spend to a round, and tells its client so.
func certifiedIn(name string, round uint64) func(*story) {
	return func(s *story) {
		s.bind(name, round)
		x := s.requests[name]
		x.outcome, x.asOf, x.ended = certified, round, float64(round)+0.1
	}
}

var doctorings = []struct {
	name   string
	rule   Rule
	doctor func(*story)
}{
	{"a deadline eleven rounds away", Deadline, func(s *story) { s.requests["last"].deadline = 15 }},
	{"an accepted spend vanishes", Lost, func(s *story) { s.bind("timed out", 0) }},
	{"a lost spend is sent again, and lands after later ones", Lost, certifiedIn("timed out", 6)},
	{"half an entry is lost and sent again", Lost, certifiedIn("mate", 3)},
	{"a position is given out in two terms", Lost, func(s *story) { s.requests["mate"].term = 2 }},
	{"terms go back along the log", Lost, func(s *story) { s.requests["timed out"].term = 3 }},
	{"a rival takes an accepted state", Lost, func(s *story) {
		s.requests["other rival"] = &exchange{spend: signSpend(3, 2), sent: 2.3, ended: 3.1, outcome: certified, asOf: 3}
		s.bind("other rival", 3)
	}},
	{"a lost spend is passed off as expired", Lost, func(s *story) {
		s.bind("timed out", 0)
		x := s.requests["timed out"]
		x.outcome, x.asOf, x.ended = expired, 12, 12.1
	}},
	{"an expiry is never announced", Unanswered, func(s *story) {
		x := s.requests["expired"]
		x.outcome, x.asOf, x.ended = unknown, 0, 19.5
	}},
	{"a spend is certified after its deadline", Unanswered, certifiedIn("expired", 15)},
	{"an expiry before the deadline", FalseExpiry, func(s *story) { s.requests["expired"].asOf = 13 }},
	{"an expiry by a proof from before the request", FalseExpiry, func(s *story) {
		s.requests["replayed"] = &exchange{spend: signSpend(20, 1), sent: 6.2, ended: 6.3, outcome: expired, asOf: 5}
	}},
	{"an unproven expiry of a certified spend", FalseExpiry, func(s *story) {
		s.bind("expired", 14)
		s.requests["expired"].says = object{"outcome": unknown, "unproven": true}
	}},
	{"an unproven expiry is called expired", FalseExpiry, says("expired", object{"unproven": true})},
	{"an unproven expiry before the deadline", FalseExpiry, func(s *story) {
		x := s.requests["expired"]
		x.asOf, x.says = 13, object{"outcome": unknown, "unproven": true}
	}},

	{"a binding is rewritten", Rebound, fromRound10("first", func(leaves []leaf, i int) []leaf { leaves[i].payload = Hash{2}; return leaves })},
	{"a binding moves to another round", Rebound, fromRound10("last", func(leaves []leaf, i int) []leaf { leaves[i].round = 6; return leaves })},
	{"a binding is deleted", Rebound, fromRound10("last", func(leaves []leaf, i int) []leaf { return slices.Delete(leaves, i, i+1) })},
	{"both rivals are told that they won", Rebound, says("rival", object{"outcome": certified, "payload": Hash{2}.String()})},
	{"a spent state is called unspent", Rebound, says("after", object{"outcome": unspent})},
	{"a refused spend is in the tree", Unsigned, func(s *story) { s.bind("refused", 7) }},
	{"a dead spend is in the tree", LastRound, func(s *story) { s.bind("dead", 7) }},
	{"a deadline is after the last round", LastRound, func(s *story) { s.requests["mate"].spend = signSpend(2, 1).until(10) }},
	{"a spend with no last round is too late", Verdict, says("refused", object{"refusal": "too late"})},
	{"a last round that is ten rounds away is too late", Verdict, func(s *story) { s.requests["too late"].spend = signSpend(1, 1).until(11) }},
	{"a forged spend is in the tree", Unsigned, func(s *story) { s.bind("forged", 7) }},
	{"a forged spend is accepted", Unsigned, func(s *story) {
		x := s.requests["forged"]
		x.outcome, x.says, x.shard, x.term, x.index, x.deadline = unknown, nil, 2, 1, 1, 16
	}},
	{"a second payload is answered with success", Verdict, says("rival", object{"outcome": certified})},
	{"a retry is answered with a conflict", Verdict, says("retry", object{"outcome": conflict})},
	{"a valid spend is called invalid", Verdict, says("refused", object{"refusal": "invalid"})},
	{"an accepted spend is called refused", Verdict, says("timed out", object{"outcome": refused})},
	{"a certified spend is refused when it is sent again", Denied, func(s *story) {
		x := s.requests["retry"]
		x.outcome, x.asOf, x.says = refused, 0, object{"refusal": "overloaded"}
	}},
	{"a gateway that was cut off says unspent", Stale, func(s *story) {
		x := s.requests["after"]
		x.sent, x.ended, x.outcome, x.asOf = 8.1, 8.2, unspent, 1
	}},
	{"a lookup is called certified", Verdict, says("after", object{"outcome": certified})},
	{"a leaf that nobody sent", Leaves, func(s *story) { s.leaves = append(s.leaves, leaf{Hash{9}, Hash{9}, 8}) }},
	{"a leaf is counted twice", Leaves, func(s *story) { s.editHeader = func(h *header) { h.Leaves += min(h.Round/5, 1) } }},
	{"a leaf that no count shows", Leaves, func(s *story) {
		s.leaves = append(s.leaves, leaf{Hash{9}, Hash{9}, 5})
		s.editHeader = func(h *header) { h.Leaves -= min(h.Round/5, 1) }
	}},

	{"two certified roots for a round", Fork, sawRound9(quorum, func(h *header) { h.Root[0] ^= 1 })},
	{"a round names another predecessor", Chain, inRound10(func(h *header) { h.Previous[0] ^= 1 })},
	{"a round has the wrong history", Chain, inRound10(func(h *header) { h.History[0] ^= 1 })},
	{"time goes back", Chain, inRound10(func(h *header) { h.Time -= 2000 })},
	{"a root changes with no new leaf", Chain, inRound10(func(h *header) { h.Root[0] ^= 1 })},
	{"an altered consistency proof", Consistency, flipLast("Consistency")},
	{"four votes", Certificate, sawRound9(quorum-1, func(*header) {})},
	{"a checkpoint of another network", Certificate, sawRound9(quorum, func(h *header) { h.Network[0] ^= 1 })},
	{"an epoch with no handover", Certificate, sawRound9(quorum, func(h *header) { h.Epoch = 1 })},
	{"an altered vote", Certificate, flipLast("Round")},
	{"an altered proof in the read-back", Proof, flipLast("Lookup")},
	{"a proof from a speculative round", Proof, func(s *story) {
		proof, _ := prove(s.tree(5), s.requests["last"].spend.stateID())
		s.requests["last"].asOf = 4
		s.requests["last"].says = object{"proof": hex.EncodeToString(proof), "payload": Hash{1}.String(), "round": 4}
	}},
	{"a binding from after its checkpoint", Proof, says("last", object{"round": 6})},
	{"an answer with no checkpoint", Proof, says("first", object{"as_of_round": 9})},
	{"a stale absence", Proof, func(s *story) { s.requests["before"].minRound = 2 }},
	{"a spend is accepted during a pause", Paused, func(s *story) { s.pause(4.1, 4.9) }},
	{"a round is certified during a pause", Paused, func(s *story) { s.pause(6.5, 7.5) }},
	{"the client saw a wrong answer", Client, says("first", object{"wrong": "anything"})},
}

func TestEachDoctoredRecordBreaksItsRule(t *testing.T) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			for _, proofs := range []bool{true, false} {
				s := honestStory()
				d.doctor(s)
				if r := s.judge(t, proofs); r.Broken[d.rule] == 0 {
					t.Errorf("with proofs %v, %s is not broken:\n%v", proofs, d.rule, r)
				}
			}
		})
	}
}

func TestAnAnswerMustBeWhatItsProofShows(t *testing.T) {
	s := honestStory()
	says("before", object{"outcome": spent, "round": 1})(s)
	if r := s.judge(t, true); r.Broken[Proof] != 1 {
		t.Error(r)
	}
}

func TestLostGatewaysExcuseOnlyAnUnannouncedExpiry(t *testing.T) {
	for name, clean := range map[string]bool{"expired": true, "timed out": false} {
		s := honestStory()
		s.options.GatewaysLost = true
		certifiedIn(name, 15)(s)
		if r := s.judge(t, true); r.Clean() != clean {
			t.Errorf("%s: %v", name, r)
		}
	}
}

func TestALossExcusesOnlyWhatItsLogHadNotGivenToARound(t *testing.T) {
	// Shard 1's log is lost with one spend in it. The new log has another certified before that expires.
	passedBy := func(s *story) {
		s.requests["new"] = &exchange{spend: signSpend(10, 1), sent: 12.6, ended: 13.1, shard: 1, term: 9, index: 99, deadline: 22, outcome: certified, asOf: 13}
		s.bind("new", 13)
	}
	for _, c := range []struct {
		name   string
		shard  uint16
		at     int64
		doctor func(*story)
		clean  bool
	}{
		{"the lost spend expires", 1, 4300, passedBy, true},
		{"a single call shows its acceptance long after the loss", 1, 4300, func(s *story) {
			passedBy(s)
			s.requests["call"] = &exchange{spend: signSpend(11, 1), sent: 4.2, ended: 14.1, outcome: unknown,
				says: object{"shard": 1, "term": 1, "index": 2, "deadline": 14}}
		}, true},
		{"a retry shows the old log's position and the new log's round", 1, 4300, func(s *story) {
			s.requests["call"] = &exchange{spend: signSpend(11, 1), retry: true, sent: 12.5, ended: 13.1, outcome: certified, asOf: 13,
				says: object{"shard": 1, "term": 1, "index": 2, "deadline": 14}}
			s.bind("call", 13)
			s.options.Losses = append(s.options.Losses, Loss{1, time.UnixMilli(startMs + 19000)})
			s.requests["earlier"] = &exchange{spend: signSpend(12, 1), sent: 4.2, ended: 14.1, outcome: unknown,
				says: object{"shard": 1, "term": 1, "index": 2, "deadline": 14}}
		}, true},
		{"the lost log's term takes a new spend", 1, 4300, func(s *story) {
			passedBy(s)
			s.requests["new"].term = 1
		}, false},
		{"another shard was lost", 0, 4300, passedBy, false},
		{"the log was lost later", 1, 15000, passedBy, false},
		{"a spend vanished before the loss", 0, 5500, func(s *story) { s.bind("timed out", 0) }, false},
		{"the lost spend is certified late", 1, 4300, certifiedIn("expired", 15), false},
		{"a spend that the old log passed by lands in the new one", 0, 3500, func(s *story) { s.bind("timed out", 12) }, false},
	} {
		s := honestStory()
		s.options.Losses = []Loss{{c.shard, time.UnixMilli(startMs + c.at)}}
		c.doctor(s)
		r := s.judge(t, true)
		delete(r.Broken, Unsettled) // some of these calls end with no proof
		if r.Clean() != c.clean {
			t.Errorf("%s: %v", c.name, r)
		}
	}
}

func TestALossExplainsOnlyTheExpiriesOfItsOwnLog(t *testing.T) {
	for name, c := range map[string]struct {
		shard  uint16
		at     int64
		missed int
	}{
		"its log was lost":             {1, 4300, 0},
		"another shard's was":          {0, 4300, 1},
		"it had expired by then":       {1, 14500, 1},
		"it was accepted by a new log": {1, -5000, 1},
	} {
		s := honestStory()
		s.options.Losses = []Loss{{c.shard, time.UnixMilli(startMs + c.at)}}
		if got := s.judge(t, true).Missed[14]; got != c.missed {
			t.Errorf("%s: %d missed, want %d", name, got, c.missed)
		}
	}
}

func TestHistoriesThatAreCutShortOrMalformed(t *testing.T) {
	s := honestStory()
	s.certify()
	whole := string(s.history([]string{"first"}, true))
	c := New(s.network, Options{})
	if err := c.Read(strings.NewReader(whole[:len(whole)-20])); err != nil {
		t.Fatal(err)
	}
	if r, err := c.Finish(t.Context(), s); err != nil || !r.Clean() || r.Outcomes[unfinished] != 1 || r.States != 1 {
		t.Errorf("cut short: %v, %v", r, err)
	}
	lines := strings.SplitAfter(whole, "\n")
	for name, history := range map[string]string{
		"empty":           "",
		"no start":        strings.Join(lines[1:], ""),
		"not JSON":        lines[0] + "oops\n" + lines[1],
		"answered twice":  whole + lines[len(lines)-2],
		"another network": strings.Replace(whole, networkID.String(), Hash{}.String(), 1),
	} {
		if New(s.network, Options{}).Read(strings.NewReader(history)) == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestTheCheckerSharesNoCodeWithTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range strings.Fields(string(out)) {
		if !strings.HasPrefix(path, "filippo.io/edwards25519") && !strings.Contains(path, "/test/promises") && !strings.HasSuffix(path, "/test/known") {
			t.Errorf("it imports %s", path)
		}
	}
}

func FuzzRead(f *testing.F) {
	s := honestStory()
	s.certify()
	f.Add(s.history(slices.Sorted(maps.Keys(s.requests)), true))
	f.Fuzz(func(t *testing.T, history []byte) {
		_, _ = parseMessage(history) // it must only not panic
		if c := New(s.network, Options{}); c.Read(bytes.NewReader(history)) == nil {
			if _, err := c.Finish(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAnEntryIsInTheLogOfItsEarliestAcceptance(t *testing.T) {
	loss := time.UnixMilli(startMs)
	c := New(nil, Options{Losses: []Loss{{0, loss}}})
	for _, seen := range []time.Time{loss.Add(time.Minute), loss} { // by a single call that ends first, and by a stream
		l := &line{At: seen.UnixMicro(), Term: 1, Index: 1, Deadline: 11, Outcome: certified, Round: 2}
		c.noteAcceptance(&request{sent: l, accepted: l, result: l})
	}
	if got, want := c.log.entries[position{0, 1}].logEnd, loss.Add(lossMargin).UnixMicro(); got != want {
		t.Fatalf("its log ends at %d, want %d", got, want)
	}
}
