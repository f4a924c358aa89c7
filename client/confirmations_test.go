package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

type confirmer = func(proof.Nonce) (confirmation, path []byte)

func confirmedBy(keys chaintest.Keys, newest proof.Header) confirmer {
	return func(nonce proof.Nonce) ([]byte, []byte) {
		tree := proof.NewNonceTree([]proof.Nonce{{1}, nonce})
		return keys.Confirm(newest, tree.Root()).Append(nil), tree.Path(1)
	}
}

// falseConfirmations are all that a liar can add to a proof from round 1, once round 2 is certified.
func (s *story) falseConfirmations() map[string]confirmer {
	then := confirmedBy(s.Keys, s.Rounds[1].Header)
	return map[string]confirmer{
		"no confirmation":      nil,
		"a true one":           confirmedBy(s.Keys, s.Rounds[2].Header),
		"an earlier lookup's":  func(proof.Nonce) ([]byte, []byte) { return then(proof.Nonce{2}) },
		"another committee's":  confirmedBy(chaintest.NewKeys("impostors"), s.Rounds[1].Header),
		"a path with no votes": func(nonce proof.Nonce) (_, path []byte) { _, path = then(nonce); return nil, path },
	}
}

// Round 2 certified the spend 20 s ago, and the gateway answers from round 1.
func TestALiarCannotCallASpentStateUnspent(t *testing.T) {
	for name, confirm := range newStory().falseConfirmations() {
		synctest.Test(t, func(t *testing.T) {
			s := newStory()
			s.confirm = confirm
			time.Sleep(time.Until(time.UnixMilli(s.Rounds[2].Header.Time).Add(20 * time.Second)))
			client := s.client(t, s.answer(pb.Outcome_OUTCOME_PROOF, 1, s.rival))
			client.options.MaxAge = 0 // the default
			if r, err := client.Lookup(t.Context(), s.rival.StateID(), 0); r.Outcome == Unspent || err == nil {
				t.Errorf("with %s, the state is %v", name, r.Outcome)
			}
		})
	}
}

func TestOnlyAnUnconfirmedUnspentIsJudgedByItsDate(t *testing.T) {
	for _, c := range []struct {
		age, maxAge     time.Duration
		confirmed, want bool
	}{
		{time.Hour, 0, true, true}, {-time.Hour, 0, true, true}, {time.Hour, time.Minute, true, true},
		{0, 0, false, false}, {time.Second, time.Minute, false, true}, {time.Hour, time.Minute, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStory()
			if c.confirmed {
				s.confirm = confirmedBy(s.Keys, s.Rounds[1].Header)
			}
			time.Sleep(time.Until(time.UnixMilli(s.Rounds[1].Header.Time).Add(c.age)))
			client := s.client(t, s.answer(pb.Outcome_OUTCOME_PROOF, 1, s.rival))
			client.options.MaxAge = c.maxAge
			if r, err := client.Lookup(t.Context(), s.rival.StateID(), 0); (r.Outcome == Unspent) != c.want || errors.Is(err, ErrBadAnswer) {
				t.Errorf("%+v: %v, %v", c, r.Outcome, err)
			}
		})
	}
}

func TestAStreamsLookupsShareANonceOnlyUntilItIsSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		c, outcomes := s.client(t, &pb.Answer{}), map[uint64]Outcome{}
		c.options.MaxAge = 0
		stream := c.newStream(StreamOptions{OnResult: func(r *Result) { outcomes[r.Tag] = r.Outcome }})
		l := &link{stream: stream, gateway: c.gateways[0], up: true, redialAt: machine.Never, pulse: carrier.NewPulse(func() {}, &stream.caution)}
		stream.links[0] = l
		for tag := range uint64(3) {
			if tag == 2 {
				l.takeUnsent(nil)
			}
			if err := stream.Lookup(tag, s.rival.StateID(), 0); err != nil {
				t.Fatal(err)
			}
		}
		a, message := s.answer(0, 1, s.rival), pb.Batch{}
		signed, path := confirmedBy(s.Keys, s.Rounds[1].Header)(stream.slots[0].tries[0].nonce)
		for _, p := range stream.slots {
			message = message.Append(&pb.StreamAnswer{
				Tag: p.tries[0].wireTag, Outcome: pb.Outcome_OUTCOME_PROOF, AsOfRound: 1, Checkpoint: a.Checkpoint, Proof: a.Proof, Confirmation: signed, NoncePath: path,
			})
			signed = nil
		}
		err := l.readAnswers(t.Context(), message)
		stream.Close()
		if outcomes[0] != Unspent || outcomes[1] != Unspent || outcomes[2] != Unknown || !errors.Is(err, ErrBadAnswer) {
			t.Errorf("got %v, %v", outcomes, err)
		}
	})
}
