package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

// poller plays a gateway. It returns a function that polls certifier 0 a number of times, and returns the rounds that it signed.
func (r *rig) poller(name string) func(times int) []uint64 {
	root := proof.Hash{1}
	var signed []uint64
	r.AddStub(name, func(_ roster.Node, m any) {
		if a, ok := m.(*wire.PollAnswer); ok && r.Network.Committee[0].Verify(proof.ConfirmMessage(r.Network.ID, 0, proof.RootInGeneration(root, a.Generation), a.Highest()), a.Signature) {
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

// A gateway that lies may ask each seat about any root, and needs five signatures of one message.
func TestNoGatewayCanJoinAReplacedProcessesConfirmationToItsPeers(t *testing.T) {
	r := newRig(t, Config{})
	first := r.Node(subject)
	first.View = r.View()
	r.Hook = func(p *simloop.Packet) {
		dropChain(p)
		p.Drop = p.Drop && p.To == first
	}
	second := &shardtest.SeatData{Doubtful: true}
	r.Add(subject, func(env loop.Env) (loop.Handler, error) { return Start(env, Config{Standing: second}) })
	if !r.RunUntil(5*time.Second, second.Intact) {
		t.Fatal("the second process does not join")
	}
	signedBy := map[*simloop.Node][]string{}
	r.Hook = func(p *simloop.Packet) {
		if a, ok := p.Message.(*wire.PollAnswer); ok && a.Signature != (proof.Signature{}) {
			signedBy[p.From] = append(signedBy[p.From], string(a.Statement(r.Network.ID)))
		}
		dropChain(p)
	}
	gateway, root := r.AddStub(roster.GatewayName(0), nil), proof.Hash{1}
	for _, asked := range []proof.Hash{root, proof.RootInGeneration(root, 0), proof.RootInGeneration(root, r.View().Entry().Generation())} {
		loop.Broadcast(gateway.Env, r.Roster.Certifiers(), &wire.Poll{Root: asked})
	}
	r.Run(beat)
	earlier, peers := signedBy[first], signedBy[r.Node("certifier-1")]
	if len(earlier) != 3 || len(peers) != 3 {
		t.Fatalf("the script is wrong: the first process signs %d statements, and its peer %d", len(earlier), len(peers))
	}
	if slices.ContainsFunc(earlier, func(statement string) bool { return slices.Contains(peers, statement) }) {
		t.Fatal("the first process signs what its peers do")
	}
	if r.Run(tenure.Lease); first.Handler.(*Certifier).tenure.Held() {
		t.Fatal("the first process keeps its lease")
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
