package certifier

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func taking(d time.Duration) simloop.Span { return simloop.Span{Min: d, Max: d} }

// useAgent starts certifier 0 again, with its key in a quick agent.
func (r *rig) useAgent() *simloop.Agent {
	n := r.Node(subject)
	n.Agent = &simloop.Agent{Time: taking(time.Millisecond)}
	r.restart()
	r.Run(time.Second)
	return n.Agent
}

// requests each ask certifier 0 for one kind of signature. n is higher each time.
var requests = map[string]func(r *rig, n uint64){
	"vote": func(r *rig, n uint64) { r.openBallot(1 + n) },
	"grant": func(r *rig, n uint64) {
		r.send(shard1, &fence.Ask{Claim: fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, n, 0, 0)})
	},
	"confirmation": func(r *rig, n uint64) { r.send(roster.GatewayName(0), &wire.Poll{Root: proof.Hash{byte(n)}}) },
}

func isSigned(p *simloop.Packet) bool {
	switch m := p.Message.(type) {
	case *ballot.Promised, *fence.Granted:
		return p.From.Name == subject
	case *wire.PollAnswer:
		return p.From.Name == subject && m.Signature != proof.Signature{}
	}
	return false
}

func forEachRequest(t *testing.T, test func(t *testing.T, r *rig, ask func(n uint64))) {
	for kind, ask := range requests {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t, Config{})
			r.AddStub(roster.GatewayName(0), nil)
			r.useAgent().Time = taking(600 * time.Millisecond)
			test(t, r, func(n uint64) { ask(r, n) })
		})
	}
}

func TestALateSignatureDoesNotLeaveOnceTheLeaseIsLost(t *testing.T) {
	forEachRequest(t, func(t *testing.T, r *rig, ask func(uint64)) {
		left := 0
		r.Hook = func(p *simloop.Packet) {
			if _, p.Drop = p.Message.(*tenure.Grant); !isSigned(p) {
				return
			}
			if left++; !r.subject().tenure.Held() {
				t.Fatalf("%T leaves with no lease", p.Message)
			}
		}
		for n := uint64(1); r.subject().tenure.Held(); n++ {
			ask(n)
			r.Run(300 * time.Millisecond) // so some are always waiting
		}
		if r.Run(time.Minute); left == 0 {
			t.Fatal("none left while it had the lease")
		}
	})
}

func TestALateSignatureDoesNotLeaveInALaterGeneration(t *testing.T) {
	forEachRequest(t, func(t *testing.T, r *rig, ask func(uint64)) {
		left, before := 0, r.View().Entry().Generation()
		r.Hook = func(p *simloop.Packet) {
			if isSigned(p) {
				left++
			}
		}
		ask(1)
		if r.Run(2 * time.Second); left != 1 {
			t.Fatalf("%d leave in the same generation", left)
		}
		ask(2)
		r.data[6].Restore(r.Node("certifier-6"), nil)
		if r.Run(500 * time.Millisecond); r.View().Entry().Generation() == before {
			t.Fatal("the generation did not change in time")
		}
		if r.Run(time.Minute); left != 1 {
			t.Fatal("one left in the next generation")
		}
	})
}

func TestAnAgentIsAskedForNoVoteUntilItsStateIsSynced(t *testing.T) {
	r := newRig(t, Config{})
	agent := r.useAgent()
	signed := agent.Signed
	r.JobTime = taking(200 * time.Millisecond)
	r.openBallot(2)
	if r.Run(300 * time.Millisecond); agent.Signed != signed {
		t.Fatal("the agent signed during the sync")
	}
	r.Run(time.Second)
	want[ballot.Promised](r)
}

func TestASeatWhoseAgentHangsIsSilentAndSaysSo(t *testing.T) {
	r := newRig(t, Config{})
	agent := r.useAgent()
	r.wantMember("with an agent")
	agent.Hangs = true
	r.openBallot(r.open.Ballot.Attempt + 1)
	r.Run(5 * time.Second)
	r.heard = nil
	r.send(sequencer, &wire.Echo{}, &ballot.Renew{})
	r.deliver(r.slice(0, r.entry(0, 1, 3)))
	if status := r.subject().Status(); status.Ready || !strings.Contains(status.Held, "cannot sign") || r.heard != nil {
		t.Fatalf("its status is %+v, and it sends %+v", status, r.heard)
	}
	agent.Hangs = false
	r.Run(time.Second)
	r.wantMember("once the agent is back")
}

func TestAttestationsCostAnAgentNothing(t *testing.T) {
	r := newRig(t, Config{})
	agent := r.useAgent()
	signed, s := agent.Signed, r.slice(0, r.entry(0, 1, 3))
	r.deliver(s)
	licence := want[wire.Attestation](r).Licence
	if licence == nil || licence.Key == r.Network.Committee[0] || !licence.Covers(1, 0, 255) || agent.Signed != signed {
		t.Fatalf("the licence is %+v, and the agent signed %d times", licence, agent.Signed-signed)
	}
}

// A seal shows in whether the certifier votes again, after a start, for the header that it had voted for.
func TestASealOutlastsANewReleaseAndAMoveIntoAnAgent(t *testing.T) {
	r := newRig(t, Config{})
	block, n := r.child(0), r.Node(subject)
	r.prepare(block)
	r.wantVote(block)

	old := r.subject().store.last
	old.Sealer, old.Seal = proof.PublicKey{}, sealOf(n.Key.Seed(), r.subject().voter.Epoch, old.State)
	n.Kill()
	cell, _, err := disk.OpenCellOrReset(n.Disk, ballotFile, ballotCapacity, func(error) {})
	if err == nil {
		err = cell.Store(old.encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	wantOwner := func() {
		t.Helper()
		if SealedByAnother(n.Disk, r.Network, n.Key) || !SealedByAnother(n.Disk, r.Network, chaintest.Key("another")) {
			t.Fatal("the files are not seen to be of their own key alone")
		}
	}
	wantOwner()
	r.restart()
	r.prepare(block)
	r.wantVote(block)

	r.openBallot(2) // which seals afresh
	r.prepare(block)
	r.wantVote(block)
	wantOwner()
	r.useAgent()
	r.prepare(block)
	r.wantVote(block)
}
