package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// poller plays a gateway. It returns a function that polls certifier 0 a number of times, and returns the rounds that it signed.
func (r *rig) poller(name string) func(times int) []uint64 {
	root := proof.Hash{1}
	var signed []uint64
	r.AddStub(name, func(_ roster.Node, m any) {
		if a, ok := m.(*wire.PollAnswer); ok && r.Network.Committee[0].Verify(proof.ConfirmMessage(r.Network.ID, 0, root, a.Highest()), a.Signature) {
			signed = append(signed, a.Highest())
		}
	})
	return func(times int) []uint64 {
		signed = nil
		r.send(name, slices.Repeat([]any{&wire.Poll{Root: root}}, times)...)
		return signed
	}
}

func TestACertifierSignsItsLockAndNothingUntilItHasCaughtUp(t *testing.T) {
	r := newRig(t, Config{})
	poll := r.poller(roster.GatewayName(0))
	if got := poll(1); !slices.Equal(got, []uint64{0}) {
		t.Fatalf("before any round, it signs %v", got)
	}
	r.advance()
	r.commit()
	if got := poll(1); !slices.Equal(got, []uint64{1}) {
		t.Fatalf("with round 1 locked and not certified, it signs %v", got)
	}
	r.subject().catchUp.done = false
	if got := poll(1); got != nil {
		t.Fatalf("while it catches up, it signs %v", got)
	}
}

func TestAGatewayGetsOnlyItsRationOfSignatures(t *testing.T) {
	r := newRig(t, Config{})
	poll := r.poller(roster.GatewayName(0))
	if got := len(poll(500)); got != signedPollsAtOnce {
		t.Errorf("a flood gets %d signatures", got)
	}
	if !r.subject().rations.take(roster.GatewayName(1), r.subject().env.Elapsed()) {
		t.Error("it has used up another gateway's")
	}
	for range 200 { // an honest gateway's pace
		if len(poll(1)) != 1 {
			t.Fatalf("a poll every %v is not signed", beat)
		}
	}
	r.Run(time.Minute)
	if got := len(poll(500)); got != signedPollsAtOnce {
		t.Errorf("after a rest, a flood gets %d signatures", got)
	}
}
