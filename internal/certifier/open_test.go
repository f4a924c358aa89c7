package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/test/known"
)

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
