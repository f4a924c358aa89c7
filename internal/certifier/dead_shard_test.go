package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
)

func (r *rig) claimOf(replica string, term, nonce uint64) fence.Claim {
	n, _ := r.Roster.Node(replica)
	return fence.SignClaim(r.Network.ID, r.Keys[replica], n.Shard, term, uint8(n.Index), nonce)
}

// dieAfter has shard 1 mark an entry at every seat, and get one more message to seats 5 and 6.
func (r *rig) dieAfter(last any) {
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers(), shardtest.Note(r.World, r.claimOf(shard1, 1, 0), 1))
	r.Run(beat)
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers()[5:], last)
	r.Run(beat)
}

func TestSeatsRejoinInTurnBesideADeadShardWhoseLastWordReachedTwo(t *testing.T) {
	for name, last := range map[string]func(*rig) any{
		"a claim": func(r *rig) any { return &fence.Ask{Claim: r.claimOf(shard1, 2, 0)} },
		"a mark":  func(r *rig) any { return shardtest.Note(r.World, r.claimOf(shard1, 1, 0), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.dieAfter(last(r))
			want := r.Node("certifier-6").Handler.(*Certifier).registry.Export()[0]
			for seat, n := range r.Roster.Certifiers()[:3] {
				r.data[seat].Restore(r.Node(n.Name), nil)
				if !r.RunUntil(rejoinTime, r.data[seat].Intact) {
					t.Fatalf("%s is not intact", n.Name)
				}
			}
			r.Isolate(subject)
			r.Node(subject).Crash()
			r.restart()
			if got := r.subject().registry.Export()[0]; got.Claim != want.Claim || got.Mark != want.Mark {
				t.Fatalf("it has stored %+v, want %+v", got, want)
			}
		})
	}
}

// The mark's holders have restarted, so nothing shows that a follower had its entry.
func TestASeatIsNotReadyUntilItCanBriefOthers(t *testing.T) {
	r := newRig(t, Config{})
	note := shardtest.Note(r.World, r.claimOf(shard1, 1, 0), 2)
	r.dieAfter(note)
	r.Node("certifier-5").Restart()
	r.Node("certifier-6").Restart()
	r.Run(time.Second)
	r.wipe(6, nil)
	r.Run(2 * rejoinTime)
	if status := r.subject().Status(); !r.subject().CaughtUp() || r.data[0].Intact() || status.Ready || status.Doing == "" {
		t.Fatalf("it is intact: %v, and says %+v", r.data[0].Intact(), status)
	}
	r.send(shard1, note)
	if r.Run(time.Second); !r.data[0].Intact() || !r.subject().Status().Ready {
		t.Fatalf("with the shard back, it says %+v", r.subject().Status())
	}
}

func TestALiarsMadeUpRivalKeepsNoSeatFromBecomingIntact(t *testing.T) {
	r := newRig(t, Config{})
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers(), &fence.Ask{Claim: r.claimOf(shard1, 1, 0)})
	r.Run(beat)
	r.wipe(5, showing(func(m *Knowledge) { m.Fence[0].Claim.Nonce++ }))
	if !r.data[0].Intact() {
		t.Fatal("it is not intact")
	}
}
