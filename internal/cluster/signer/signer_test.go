package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/signer"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

const each = 10 * time.Millisecond

// rig is a queue with two lines, which lead to different agents.
type rig struct {
	*simloop.World
	*signer.Queue
	t      *testing.T
	broken [2]bool
	begun  []string // each statement, after its line
	ended  []string // each statement, after a minus if it got no signature
}

func newRig(t *testing.T) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{}), t: t}
	n := r.AddStub("certifier-0", nil)
	cfg := signer.Config{PublicKey: r.Network.Committee[0], Delegate: chaintest.Key("delegate")}
	for i := range r.broken {
		cfg.Lines = append(cfg.Lines, func(statement []byte, done func(proof.Signature, error)) {
			r.begun = append(r.begun, fmt.Sprint(i, string(statement)))
			n.Env.After(each, func() { done(signing.Sign(n.Key, statement), map[bool]error{true: errors.New("broken")}[r.broken[i]]) })
		})
	}
	r.Queue = signer.Start(n.Env, cfg)
	return r
}

func (r *rig) ask(asker string, statements ...string) {
	for _, statement := range statements {
		r.Sign(asker, func(s []proof.Signature) {
			if s == nil {
				statement = "-" + statement
			} else if !r.PublicKey().Verify([]byte(statement), s[0]) {
				r.t.Errorf("%s has a wrong signature", statement)
			}
			r.ended = append(r.ended, statement)
		}, []byte(statement))
	}
}

// want lets a second pass, and then takes the record.
func (r *rig) want(record *[]string, want ...string) {
	r.t.Helper()
	if r.Run(time.Second); !slices.Equal(*record, want) {
		r.t.Fatalf("got %q, want %q", *record, want)
	}
	r.begun, r.ended = nil, nil
}

func TestAVoteWaitsForNoQueueOfConfirmations(t *testing.T) {
	r := newRig(t)
	r.ask("gateway", "a", "b", "c")
	r.ask(loop.Vote, "prepare", "lock")
	r.want(&r.begun, "1a", "0prepare", "0lock", "1b", "1c")
}

func TestAskersTakeTurnsAndAFloodLosesOnlyItsOwnOldest(t *testing.T) {
	r := newRig(t)
	for i := range 1000 {
		r.ask("flood", fmt.Sprint(i))
	}
	r.ask("other", "x", "y")
	r.Run(5 * each)
	if got := r.ended[len(r.ended)-6:]; !slices.Equal(got, []string{"-967", "0", "968", "x", "969", "y"}) {
		t.Fatalf("the last to end are %q", got)
	}
	if r.Run(time.Second); len(r.ended) != 1002 {
		t.Fatalf("%d of 1,002 requests have ended", len(r.ended))
	}
}

func TestARepeatedStatementIsSignedOnce(t *testing.T) {
	r := newRig(t)
	r.ask(loop.Vote, "a", "a", "b", "a")
	if r.Run(time.Second); !slices.Equal(r.ended, []string{"a", "a", "b", "a"}) {
		t.Fatalf("they end as %q", r.ended)
	}
	r.want(&r.begun, "0a", "0b")
}

func TestOneAgentStandsInForAnother(t *testing.T) {
	for broken := range 2 {
		r := newRig(t)
		r.broken[broken] = true
		r.Run(6 * time.Second) // in which both are probed
		if h := r.Health(); h.Stuck || h.Trouble != "broken" {
			t.Fatalf("with one agent broken, its health is %+v", h)
		}
		r.ask("gateway", "a", "b")
		r.ask(loop.Vote, "vote")
		r.want(&r.ended, "a", "vote", "b")

		r.broken = [2]bool{true, true}
		r.ask(loop.Vote, "c", "d")
		if r.want(&r.ended, "-c", "-d"); !r.Health().Stuck {
			t.Fatal("with both broken, it is not stuck")
		}
		r.broken = [2]bool{}
		if r.Run(time.Second); r.Health() != (loop.SignerHealth{Spacing: each}) {
			t.Fatalf("with both back, its health is %+v", r.Health())
		}
	}
}

func TestAWarrantIsGoodForOneSeatAndGeneration(t *testing.T) {
	r := newRig(t)
	for generation := range uint64(2) {
		if key, _ := r.Deputy(generation); key != nil {
			t.Fatal("the deputy has no warrant yet")
		}
		r.Run(each)
		key, warrant := r.Deputy(generation)
		named, good := warrant.Signer(r.Network.ID, r.PublicKey(), generation)
		_, later := warrant.Signer(r.Network.ID, r.PublicKey(), generation+1)
		_, another := warrant.Signer(r.Network.ID, r.Network.Committee[1], generation)
		if !good || later || another || !named.Verify(nil, signing.Sign(key, nil)) {
			t.Fatalf("it is good: %t, in the next generation: %t, for another seat: %t", good, later, another)
		}
	}
}

func TestNobodyIsAnsweredInsideSign(t *testing.T) {
	r := newRig(t)
	r.ask(loop.Vote, "a")
	r.want(&r.ended, "a")
	if r.ask(loop.Vote, "a"); r.ended != nil {
		t.Fatal("a remembered signature came at once")
	}
	r.want(&r.ended, "a")
}

func TestAnAwaitedSignatureIsNeverAnEarlierStatements(t *testing.T) {
	r := newRig(t)
	var awaited loop.Awaited
	env, woken := loop.Env{Agent: r.Queue}, 0
	get := func(statement string) []proof.Signature {
		return awaited.Get(env, loop.Vote, func() { woken++ }, []byte(statement))
	}
	get("old")
	awaited = loop.Awaited{}
	get("new")
	if r.Run(each); get("new") != nil || woken != 0 {
		t.Fatal("it has taken the earlier signature")
	}
	if r.Run(each); woken != 1 || !r.PublicKey().Verify([]byte("new"), get("new")[0]) {
		t.Fatal("it lacks the later one")
	}
}
