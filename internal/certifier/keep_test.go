package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// idleRounds has the other certifiers certify some rounds, of which certifier 0 hears nothing.
func (r *rig) idleRounds(count int) (rounds []chain.Round) {
	for range count {
		r.advance()
		rounds = append(rounds, r.certified().Round)
	}
	return rounds
}

func (r *rig) wantRounds(from uint64, wanted ...chain.Round) {
	r.t.Helper()
	r.send(shard1, &wire.RoundsRequest{From: from, Count: wire.MaxRecent})
	same := func(a, b chain.Round) bool { return a.Header == b.Header && a.Check() == nil }
	if got := want[wire.Recent](r).Rounds; !slices.EqualFunc(got, wanted, same) {
		r.t.Fatalf("from round %d it gives %d rounds, which are not these %d", from, len(got), len(wanted))
	}
}

func TestTheRoundsUnderALockOutlastALossOfPower(t *testing.T) {
	r := newRig(t, Config{})
	r.Roster.Archive = "somewhere"
	rounds := r.idleRounds(5)
	for _, heard := range []int{0, 1, 4} {
		r.send(sequencer, &wire.Certified{Round: rounds[heard]})
	}
	r.advance()
	commit := r.commitOf(r.base)
	commit.Certified = rounds[2:]
	r.send(sequencer, commit)
	want[ballot.LockVote](r)

	r.Node(subject).Crash()
	r.Node(subject).Restart()
	r.wantRounds(1, rounds...)
}

func TestARoundIsKeptWithItsRootsWithoutAnArchiveToo(t *testing.T) {
	r := newRig(t, Config{})
	rounds := r.idleRounds(1)
	r.send(sequencer, &wire.Certified{Round: rounds[0]})
	r.Node(subject).Crash()
	r.Node(subject).Restart()
	r.wantRounds(1, rounds...)
}

func TestNoLockPassesARoundThatCannotBeKept(t *testing.T) {
	r := newRig(t, Config{})
	r.Roster.Archive = "somewhere"
	r.Node(subject).Disk.SetFull(true)
	rounds := r.idleRounds(1)
	r.advance()
	commit := r.commitOf(r.base)
	commit.Certified = rounds
	r.send(sequencer, commit)
	wantNo[ballot.LockVote](r)
	if lock := r.subject().voter.State.Lock; lock != nil {
		t.Fatalf("it has locked round %d", lock.Block.Header.Round)
	}
	r.Run(100 * time.Millisecond)
	r.send(shard1, &wire.Echo{})
	if !want[wire.Echo](r).Full {
		t.Error("the shards are not told to refuse spends")
	}
	if r.subject().Status().Ready {
		t.Error("it is ready, though it casts no vote")
	}

	r.Node(subject).Disk.SetFull(false)
	r.Run(time.Second)
	want[ballot.LockVote](r)
}

func TestACertifierWithNoRoomForSpendsTellsTheGatewaysThatItIsNotReady(t *testing.T) {
	r := newRig(t, Config{})
	r.Roster.Archive = "somewhere"
	var last wire.Status
	r.AddStub(roster.GatewayName(0), func(from roster.Node, m any) {
		if status, ok := m.(*wire.Status); ok && from.Name == subject {
			last = *status
		}
	})
	for _, free := range []int64{1 << 30, 10 << 20, 1 << 30} {
		r.Node(subject).Disk.SetFree(free)
		r.Run(time.Second)
		if roomy := free == 1<<30; last.Ready != roomy || roomy != (last.Held == "") {
			t.Fatalf("with %d MiB free it says %+v", free>>20, last)
		}
	}
}
