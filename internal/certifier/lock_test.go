package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// pipeline returns round 2's prepare certificate, with round 1 as its ancestor,
// and round 1 as it was certified afterwards.
func (r *rig) pipeline() (ballot.Prepared, chain.Round) {
	r.advance()
	first := r.certified().Round
	r.advance()
	p := r.base
	p.Ancestors = []chain.Block{first.Block}
	return p, first
}

// restartHearing restarts certifier 0, and edits what every peer tells it.
func (r *rig) restartHearing(edit func(*Knowledge)) {
	r.t.Helper()
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Knowledge); ok {
			edit(m)
			p.Message = m
		}
	}
	r.restart()
	r.Run(time.Second)
	if !r.subject().CaughtUp() {
		r.t.Fatal("it did not count its peers' answers")
	}
}

func TestAPeersLockIsAdoptedOnlyAsItWasEndorsed(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, lock *ballot.Prepared){
		"whole":            nil,
		"not endorsed":     func(_ *rig, lock *ballot.Prepared) { lock.Endorsement = nil },
		"with no ancestor": func(_ *rig, lock *ballot.Prepared) { lock.Ancestors = nil },
		"as its ancestor was": func(r *rig, lock *ballot.Prepared) {
			parent := ballot.Prepared{Ballot: lock.Ballot, Block: lock.Ancestors[0]}
			lock.Ancestors, lock.Endorsement = nil, r.commitOf(parent).Prepared.Endorsement
		},
		"by a certifier": func(r *rig, lock *ballot.Prepared) {
			*lock = ballot.SignCommit(r.epoch, r.open, *lock, r.Keys["certifier-1"]).Prepared
		},
		"by a former key": func(r *rig, lock *ballot.Prepared) {
			*lock = ballot.SignCommit(r.epoch, r.signOpen(1, 1, 1), *lock, r.Keys[follower]).Prepared
			r.Rekey(follower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			p, first := r.pipeline()
			lock := &r.commitOf(p).Prepared
			wanted := lock.Rank()
			if spoil != nil {
				spoil(r, lock)
				wanted = ballot.Rank{}
			}
			r.restartHearing(func(m *Knowledge) { m.Open, m.Lock, m.Latest = &r.open, lock, &first })
			if got := r.subject().voter.State.Lock.Rank(); got != wanted {
				t.Fatalf("its lock is %v, want %v", got, wanted)
			}
		})
	}
}

// The endorsement stands for one by a former key that this certifier's roster still lists.
func TestAPeersStrandedLockIsNotAdopted(t *testing.T) {
	r := newRig(t, Config{})
	p, _ := r.pipeline()
	p.Ancestors = nil
	r.restartHearing(func(m *Knowledge) { m.Open, m.Lock = &r.open, &r.commitOf(p).Prepared })
	if lock := r.subject().voter.State.Lock; lock != nil {
		t.Fatalf("it locked %v", lock.Rank())
	}
}

// Otherwise a sequencer could make a lock that the next start would release.
func TestACommitMustBeEndorsed(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	r.send(sequencer, &ballot.Commit{Open: r.open, Prepared: r.base})
	wantNo[ballot.LockVote](r)
	r.wantRefusal("not endorsed")
}
