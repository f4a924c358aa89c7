package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/test/known"
)

// Every seat's clock is right, and the one that dated the genesis was an hour fast.
func TestOpenAGenesisFromTheFutureDatesNoRoundAhead(t *testing.T) {
	known.Skip(t)
	r := newRig(t, Config{})
	for _, n := range r.Nodes() {
		n.ClockOffset = -time.Hour
	}
	genesis := r.Genesis
	r.prepare(genesis.Child(genesis.Header.Time, genesis.Cut, genesis.Roots, genesis.Header.Leaves, nil))
	if len(take[ballot.PrepareVote](r)) > 0 {
		t.Error("it voted for a round that is dated an hour ahead of its clock")
	}
}

func TestOpenACertifierThatNoReplicaReachesIsNotReady(t *testing.T) {
	known.Skip(t)
	r := newRig(t, Config{})
	for _, replica := range r.Roster.Aggregators() {
		r.Cut(replica.Name, subject)
		r.Cut(subject, replica.Name)
	}
	for range 30 {
		r.advance()
		for _, peer := range roster.Except(r.Roster.Certifiers(), subject) {
			r.Node(sequencer).Env.Send(peer.Name, r.certified())
		}
		r.Run(time.Second)
	}
	if status := r.subject().Status(); status.Ready {
		t.Errorf("it is ready at round %d, though it could vote in none", status.Round)
	}
}

func TestOpenACertifierWithNoRoomForSpendsIsNotReady(t *testing.T) {
	known.Skip(t)
	r := newRig(t, Config{})
	r.Roster.Archive = "somewhere"
	r.Node(subject).Disk.SetFree(10 << 20)
	r.Run(time.Second)
	if r.subject().Ready() || r.subject().Status().Ready {
		t.Error("its probe and its metric say ready, with 10 MiB free")
	}
}
