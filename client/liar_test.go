package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// story is a chain in which one state is spent in round 2, and the means to lie about it.
type story struct {
	*chaintest.Chain
	mine, rival, other proof.Spend // rival is the one bound; other is for another state
	trees              []*chaintest.Tree
	spendTakes         time.Duration
	// confirm, if set, is what the liar adds to a lookup's answer.
	confirm func(proof.Nonce) (confirmation, path []byte)
}

func newStory() *story {
	s := &story{Chain: chaintest.New("story", proof.EmptyRoots(), 0)}
	sign := func(source, payload byte) proof.Spend {
		return proof.SignSpend(s.Network.ID, chaintest.Key("owner"), proof.Hash{source}, proof.Hash{payload})
	}
	s.mine, s.rival, s.other = sign(1, 1), sign(1, 2), sign(2, 1)
	empty := chaintest.NewTree(proof.Standard, nil)
	full := chaintest.NewTree(proof.Standard, []proof.Leaf{
		{ID: s.rival.StateID(), Payload: s.rival.Payload(), Round: 2}, {ID: s.other.StateID(), Payload: s.other.Payload(), Round: 2},
	})
	s.trees = []*chaintest.Tree{empty, empty, full}
	s.Idle()
	s.Add(full.Roots(), 2)
	return s
}

func (s *story) answer(outcome pb.Outcome, round int, about proof.Spend) *pb.Answer {
	return &pb.Answer{Outcome: outcome, Checkpoint: s.Rounds[round].Checkpoint().Append(nil), Proof: s.trees[round].Prove(about.StateID())}
}

// liar gives one answer to everything.
type liar struct {
	keelstonev1connect.UnimplementedGatewayHandler
	story  *story
	answer *pb.Answer
}

func (l liar) Spend(context.Context, *pb.SpendRequest) (*pb.Answer, error) {
	time.Sleep(l.story.spendTakes)
	return l.answer, nil
}

func (l liar) Lookup(_ context.Context, r *pb.LookupRequest) (*pb.Answer, error) {
	a := proto.CloneOf(l.answer)
	var nonce proof.Nonce
	if l.story.confirm != nil && a.Outcome != pb.Outcome_OUTCOME_SPENT && nonce.UnmarshalText([]byte(r.Nonce)) == nil {
		a.Confirmation, a.NoncePath = l.story.confirm(nonce)
	}
	return a, nil
}

func (l liar) GetRound(context.Context, *pb.GetRoundRequest) (*pb.Round, error) {
	return &pb.Round{Checkpoint: l.answer.Checkpoint}, nil
}

func (l liar) Consistency(context.Context, *pb.ConsistencyRequest) (*pb.ConsistencyResponse, error) {
	return &pb.ConsistencyResponse{Proof: l.story.Chain.Consistency(0, 1).Append(nil)}, nil
}

func (s *story) client(t *testing.T, answers ...*pb.Answer) *Client {
	o := Options{Timeout: time.Second, MaxAge: 100 * 365 * 24 * time.Hour, NewSpends: true}
	listeners := map[string]*gatewaytest.Listener{}
	for i, a := range answers {
		address, listener := fmt.Sprint("127.0.0.1:", i+1), gatewaytest.NewListener("127.0.0.1")
		_, handler := keelstonev1connect.NewGatewayHandler(liar{story: s, answer: a})
		server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(listener) //nolint:errcheck // one that does not serve fails its test
		t.Cleanup(func() { server.Close() })
		listeners[address], o.Gateways = listener, append(o.Gateways, "http://"+address)
	}
	o.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		return listeners[address].Dial(ctx, "127.0.0.1")
	}
	c, err := New(s.Network, o)
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(c.route.order)
	t.Cleanup(c.Close)
	return c
}

func TestLiesAboutASpendAreCaught(t *testing.T) {
	s := newStory()
	const certified, expired = pb.Outcome_OUTCOME_CERTIFIED, pb.Outcome_OUTCOME_EXPIRED
	withCheckpoint := func(c proof.Checkpoint) *pb.Answer {
		a := s.answer(certified, 2, s.mine)
		a.Checkpoint = c.Append(nil)
		return a
	}
	otherCut := &pb.Answer{
		Outcome: expired, Checkpoint: s.answer(0, 2, s.mine).Checkpoint, Acceptance: &pb.Acceptance{Index: 5, Deadline: 2},
		Failure: &pb.Failure{Cut: pb.EncodeCut(proof.EvenCut(2))},
	}
	for name, lie := range map[string]*pb.Answer{
		"no proof":                     {Outcome: certified},
		"no checkpoint":                {Outcome: certified, Proof: s.answer(0, 2, s.mine).Proof},
		"an absence proof":             s.answer(certified, 1, s.mine),
		"another state's proof":        s.answer(certified, 2, s.other),
		"another round's root":         withCheckpoint(s.Rounds[1].Checkpoint()),
		"four votes":                   withCheckpoint(s.Keys.Sign(s.Rounds[2].Header, 0, 1, 2, 3)),
		"another committee":            withCheckpoint(chaintest.NewKeys("impostors").Sign(s.Rounds[2].Header)),
		"a bare expiry":                {Outcome: expired},
		"a sound spend called invalid": {Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: &pb.Failure{Refusal: pb.Refusal_REFUSAL_INVALID}},
		"too late, with no last round": {Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: &pb.Failure{Refusal: pb.Refusal_REFUSAL_TOO_LATE}},
		"a made-up cut":                otherCut,
	} {
		bubble.Run(t, name, func(t *testing.T) {
			c := s.client(t, lie)
			if r, err := c.Spend(t.Context(), s.mine); r.Outcome != Unknown || !errors.Is(err, ErrBadAnswer) || c.WrongAnswers() == 0 {
				t.Fatalf("got %v, %v", r.Outcome, err)
			}
			c = s.client(t, lie, s.answer(pb.Outcome_OUTCOME_CONFLICT, 2, s.mine))
			if r, err := c.Spend(t.Context(), s.mine); r.Outcome != Conflict || err != nil || c.WrongAnswers() != 1 {
				t.Fatalf("with an honest second gateway: %v, %v, after %d wrong answers", r.Outcome, err, c.WrongAnswers())
			}
		})
	}
}

func TestTheProofDecidesTheOutcome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		for outcome := range pb.Outcome_name {
			a := s.answer(pb.Outcome(outcome), 2, s.mine)
			a.Payload, a.Round = s.mine.Payload().String(), new(uint64(1))
			c := s.client(t, a)
			mine, _ := c.Spend(t.Context(), s.mine)
			rival, _ := c.Spend(t.Context(), s.rival)
			found, _ := c.Lookup(t.Context(), s.mine.StateID(), 0)
			if mine.Outcome != Conflict || rival.Outcome != Certified || found.Outcome != Spent || mine.Payload != s.rival.Payload() || mine.Round != 2 {
				t.Errorf("called %v, the outcomes are %v, %v and %v", a.Outcome, mine.Outcome, rival.Outcome, found.Outcome)
			}
		}
	})
}

func TestOldTruthsAreNotTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		early := s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.mine)
		early.Acceptance = &pb.Acceptance{Index: 1, Deadline: 2}
		c := s.client(t, early)
		if r, _ := c.Spend(t.Context(), s.mine); r.Outcome != Unknown {
			t.Errorf("an absence proof from before the deadline gave %v", r.Outcome)
		}
		if r, err := c.Lookup(t.Context(), s.mine.StateID(), 2); err == nil {
			t.Errorf("a proof from before the minimum round gave %v", r.Outcome)
		}
		if _, err := c.rounds.verify(s.Rounds[2].Checkpoint().Append(nil)); err != nil {
			t.Fatal(err)
		}
		if r, err := c.Fork().Lookup(t.Context(), s.mine.StateID(), 0); err == nil {
			t.Errorf("a proof from before a round that the client has seen gave %v", r.Outcome)
		}
		if _, err := c.Round(t.Context(), 2); !errors.Is(err, ErrBadAnswer) {
			t.Errorf("round 1 for round 2: %v", err)
		}
		if _, err := c.Consistency(t.Context(), 0, 2); !errors.Is(err, ErrBadAnswer) {
			t.Errorf("a consistency proof of other rounds: %v", err)
		}
	})
}

// The deadline is the gateway's word, so it could pass off any old absence proof as an expiry.
func TestAnExpiryOlderThanARoundAlreadySeenIsNotTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		proven := s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.rival)
		unproven := &pb.Answer{
			Outcome: pb.Outcome_OUTCOME_EXPIRED, Checkpoint: proven.Checkpoint, Acceptance: &pb.Acceptance{Index: 5, Deadline: 1},
			Failure: &pb.Failure{Cut: pb.EncodeCut(s.Rounds[1].Cut)},
		}
		for _, replayed := range []*pb.Answer{proven, unproven} {
			c := s.client(t, s.answer(pb.Outcome_OUTCOME_CERTIFIED, 2, s.rival), replayed)
			first, _ := c.Spend(t.Context(), s.rival)
			c.route.Move(c.route.Current(), 1)
			if again, _ := c.Spend(t.Context(), s.rival); first.Outcome != Certified || again.Outcome != Certified {
				t.Errorf("one spend was %v and then %v", first.Outcome, again.Outcome)
			}
		}
	})
}

// FuzzStreamAnswers checks that no message makes a stream believe what the committee did not certify.
func FuzzStreamAnswers(f *testing.F) {
	s := newStory()
	for round := range s.trees {
		a := s.answer(0, round, s.mine)
		f.Add([]byte(pb.Batch{}.
			Append(&pb.StreamAnswer{Tag: 1 << 32, Outcome: pb.Outcome_OUTCOME_ACCEPTED, Acceptance: &pb.Acceptance{Index: 1, Deadline: 1}}).
			Append(&pb.StreamAnswer{Tag: 1 << 32, Outcome: pb.Outcome_OUTCOME_EXPIRED, AsOfRound: uint64(round), Checkpoint: a.Checkpoint, Proof: a.Proof})))
	}
	c, err := New(s.Network, Options{MaxAge: 100 * 365 * 24 * time.Hour})
	if err != nil {
		f.Fatal(err)
	}
	offline, cancel := context.WithCancel(context.Background())
	cancel() // so that an unknown epoch is not asked about
	f.Fuzz(func(t *testing.T, message []byte) {
		stream := c.newStream(StreamOptions{OnResult: func(r *Result) {
			bound := r.Outcome == Conflict && r.Payload == s.rival.Payload() && r.Round == 2
			missed := (r.Outcome == Expired && r.AsOfRound < 2 || r.Outcome == Unknown && r.Unproven) && r.AsOfRound >= r.Deadline
			if !bound && !missed && r.Outcome != Refused && (r.Outcome != Unknown || r.Unproven) {
				t.Fatalf("believed %+v", r)
			}
		}})
		l := &link{stream: stream, gateway: c.gateways[0], up: true, redialAt: machine.Never, pulse: carrier.NewPulse(func() {}, &stream.caution)}
		for turn := range stream.links {
			stream.links[turn] = l
		}
		if err := stream.Spend(0, &s.mine); err != nil {
			t.Fatal(err)
		}
		_ = l.readAnswers(offline, message) // most messages are errors
		stream.Close()
	})
}
