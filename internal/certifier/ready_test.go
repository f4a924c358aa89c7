package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// certifyAtPeers certifies a round, and tells every seat of it but the subject.
func (r *rig) certifyAtPeers() {
	r.advance()
	for _, peer := range roster.Except(r.Roster.Certifiers(), subject) {
		r.Node(sequencer).Env.Send(peer.Name, r.certified())
	}
}

func TestACertifierThatNoReplicaReachesIsNotReady(t *testing.T) {
	r := newRig(t, Config{})
	for _, replica := range r.Roster.Aggregators() {
		r.Cut(replica.Name, subject)
		r.Cut(subject, replica.Name)
	}
	for range 30 {
		r.certifyAtPeers()
		r.Run(time.Second)
	}
	if status := r.subject().Status(); status.Ready {
		t.Errorf("it is ready at round %d, though it could vote in none", status.Round)
	}
	if r.Run(20 * time.Second); r.subject().Status().Ready || !r.subject().CaughtUp() {
		t.Errorf("in the pause that follows it says %+v, and has caught up: %v", r.subject().Status(), r.subject().CaughtUp())
	}
}

func TestACertifierWithNoRoomForSpendsIsNotReady(t *testing.T) {
	r := newRig(t, Config{})
	r.Roster.Archive = "somewhere"
	r.Node(subject).Disk.SetFree(10 << 20)
	r.Run(time.Second)
	if r.subject().Status().Ready {
		t.Error("its probe and its metric say ready, with 10 MiB free")
	}
}

func TestACertifierIsReadyOnlyWhileASequencerCanCountOnIt(t *testing.T) {
	both := []string{sequencer, shard1}
	for name, test := range map[string]struct {
		renew ballot.Renew
		heard []string
		ready bool
	}{
		"two other seats are down":          {ballot.Renew{Unheard: 0b110}, both, true},
		"a shard is down":                   {ballot.Renew{Unreached: []uint16{1}}, both[:1], true},
		"its answers are lost":              {ballot.Renew{Unheard: 0b1}, both, false},
		"it hears a cut-off sequencer":      {ballot.Renew{Unheard: 0b1110}, both, false},
		"it is cut from a shard that is up": {ballot.Renew{}, both[:1], false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			renew := func(m ballot.Renew, heard []string) {
				for _, replica := range heard {
					r.send(replica, &wire.Echo{})
				}
				r.send(sequencer, &m)
			}
			renew(ballot.Renew{}, both)
			for range 10 {
				r.certifyAtPeers()
				r.send(sequencer, r.certified())
				renew(test.renew, test.heard)
				r.Run(time.Second)
			}
			if status := r.subject().Status(); status.Ready != test.ready {
				t.Errorf("it says %+v", status)
			}
			if renew(ballot.Renew{}, both); !r.subject().Status().Ready {
				t.Error("it is not ready once its links work")
			}
		})
	}
}

func TestACertifierStaysReadyWhenEveryReplicaStops(t *testing.T) {
	r := newRig(t, Config{})
	r.send(sequencer, &ballot.Renew{})
	r.certifyAtPeers()
	r.send(sequencer, r.certified())
	if r.RunUntil(20*time.Second, func() bool { return !r.subject().Status().Ready }) {
		t.Fatalf("it is not ready at %v", r.Elapsed())
	}
	r.restart()
	if r.Run(time.Second); r.subject().Status().Ready || !r.subject().CaughtUp() {
		t.Error("after a restart it should catch up at once, and be ready only when it is sure of the pause")
	}
	if r.Run(7 * time.Second); !r.subject().Status().Ready {
		t.Error("after a restart it waits for a replica")
	}
}

func TestACertifierWhoseDiskHangsIsNotReady(t *testing.T) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: 10 * time.Second, Max: 10 * time.Second}
	r.openBallot(2)
	r.JobTime = simloop.Span{}
	if r.Run(6 * time.Second); r.subject().Status().Ready {
		t.Error("it is ready, though it has signed nothing for 6 s")
	}
	if r.Run(5 * time.Second); !r.subject().Status().Ready {
		t.Errorf("once the write has ended it says %+v", r.subject().Status())
	}
}
