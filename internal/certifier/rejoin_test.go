package certifier

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// wipedRig has certifier 0 back on an empty disk, where it counts on so many peers, from seat 1. The rest are out of
// its reach until reach is called, and then show it what edit adds.
func wipedRig(t *testing.T, peers int, edit func(r *rig, seat int, m *Knowledge)) (r *rig, reach func()) {
	own, away := &standing{intact: true}, true
	r = newRig(t, Config{Standing: own})
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Knowledge); ok && p.To.Name == subject {
			from, _ := r.Roster.Node(p.From.Name)
			p.Message, p.Drop, m.Intact = m, away && from.Index > peers, true
			edit(r, from.Index, m)
		}
	}
	r.Node(subject).Kill()
	r.Run(inquireEvery)
	r.Node(subject).Disk, own.intact = disk.NewMem(), false
	if r.restart(); !r.subject().mayVote() {
		t.Fatal("four intact seats are not enough")
	}
	return r, func() {
		away = false
		r.Run(2 * inquireEvery)
	}
}

// prepareAndLock takes certifier 0 through the next round.
func (r *rig) prepareAndLock() {
	r.prepare(r.child(0))
	r.advance()
	r.lockAndCommit()
}

// lockAndCommit plays a sequencer that records the base now, after any answer of certifier 0 to a Prepare.
func (r *rig) lockAndCommit() {
	m := r.commitOf(r.base)
	for _, vote := range take[ballot.PrepareVote](r) {
		m.Nonce = vote.Nonce
	}
	for _, refusal := range take[ballot.Refusal](r) {
		m.Nonce = refusal.Nonce
	}
	m.Locked = r.votes(r.epoch.LockStatement(r.open.Ballot, r.base.Block.Header))
	r.send(sequencer, r.commitOf(r.base), m)
}

// None of the five may yet have locked what the wiped seat did.
func TestAWipedSeatConfirmsNothingUntilItLocksANewRound(t *testing.T) {
	r, _ := wipedRig(t, 5, func(*rig, int, *Knowledge) {})
	poll := r.poller(roster.GatewayName(0))
	wantNone := func(when string) {
		t.Helper()
		if got := poll(1); got != nil || r.subject().Recovered() {
			t.Fatalf("%s, it signs %v, and has recovered: %v", when, got, r.subject().Recovered())
		}
	}
	wantNone("after the count")
	r.advance()
	r.lockAndCommit()
	wantNone("with a lock that a deposed sequencer may have recorded long ago")
	r.send(sequencer, r.certified())
	wantNone("with an old certificate")
	r.prepare(r.child(0))
	wantNone("with a header that is only prepared")
	r.advance()
	r.commit()
	wantNone("with a lock that may not be recorded")
	if r.lockAndCommit(); !slices.Equal(poll(1), []uint64{2}) || !r.subject().Recovered() {
		t.Fatal("it has locked a new round, and signs nothing")
	}
}

func (r *rig) marked() fence.Export {
	claim := fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 1, 0, 0)
	return fence.Export{{Claim: claim, Mark: fence.SignMark(r.Network.ID, r.Keys[shard1], claim, 7, proof.Hash{1})}}
}

func TestAWipedSeatGoesOnAskingUntilFiveIntactPeersHaveAnswered(t *testing.T) {
	r, reach := wipedRig(t, 4, func(r *rig, seat int, m *Knowledge) {
		if seat > 4 {
			m.Fence = r.marked()
		}
	})
	r.Run(5 * time.Second)
	reach()
	if term, _ := r.subject().registry.Claimed(1); term != 1 {
		t.Fatal("it never learns what only the two that answer late have")
	}
	r.Hook = func(p *simloop.Packet) {
		if _, asks := p.Message.(*Inquiry); asks && p.From.Name == subject {
			t.Fatal("it still asks")
		}
	}
	r.Run(time.Second)
}

// Were it intact, a restart would count it as a seat that never had the mark.
func TestAWipedSeatHasNotRecoveredWhileAMarkIsOnlyHearsay(t *testing.T) {
	r, reach := wipedRig(t, 5, func(r *rig, seat int, m *Knowledge) {
		if seat > 3 {
			m.Fence = r.marked()
		}
	})
	if r.prepareAndLock(); r.subject().Recovered() {
		t.Fatal("it has recovered, with a mark that is not on its disk")
	}
	if len(r.poller(roster.GatewayName(0))(1)) == 0 {
		t.Error("a shard that is down keeps it from confirming")
	}
	reach()
	r.subject().askPeers()
	if r.Run(inquireEvery); !r.subject().Recovered() {
		t.Fatal("it has not recovered, though three peers vouch for the mark")
	}
}

// Were it intact, a restart would have it grant leases by a roster that may lack a move.
func TestAWipedSeatHasNotRecoveredWhileItMayHaveForgottenAMove(t *testing.T) {
	r, _ := wipedRig(t, 5, func(*rig, int, *Knowledge) {})
	edit, away := r.Hook, true
	r.Hook = func(p *simloop.Packet) {
		edit(p)
		_, relayed := p.Message.(*wire.SeatRelay)
		_, briefs := p.Message.(*Knowledge)
		p.Drop = p.Drop || away && !briefs && p.To.Name == subject && (relayed || slices.Contains([]string{"certifier-5", "certifier-6", follower}, p.From.Name))
	}
	r.restart()
	if r.prepareAndLock(); !r.subject().knowsItsLock() || r.subject().Recovered() {
		t.Fatalf("it knows its lock: %v, and has recovered: %v", r.subject().knowsItsLock(), r.subject().Recovered())
	}
	away = false
	if r.Run(time.Second); !r.subject().Recovered() {
		t.Fatal("it has not recovered, though every peer has granted")
	}
}

func TestACertifierThatHasLostOnlyItsMarksHasLostState(t *testing.T) {
	for name, lose := range map[string]func(disk.FS) error{
		"removed": func(files disk.FS) error { return files.Remove(fence.File) },
		"emptied": func(files disk.FS) error {
			return disk.Replace(files, fence.File, func(disk.File) error { return nil })
		},
		"damaged": func(files disk.FS) error {
			return disk.Replace(files, fence.File, func(f disk.File) error {
				_, err := f.WriteAt([]byte(strings.Repeat("\x00\x00\x00\x01", disk.Align)), 0)
				return err
			})
		},
	} {
		r := newRig(t, Config{})
		n := r.Node(subject)
		if _, err := StoredLatest(n.Env); err != nil {
			t.Fatal(err)
		}
		if err := lose(n.Env.FS); err != nil {
			t.Fatal(err)
		}
		if _, err := StoredLatest(n.Env); !errors.Is(err, ErrLost) {
			t.Errorf("with its marks %s: %v", name, err)
		}
	}
}

// A sequencer that stalls can hold its requests for a round while others certify more, and the seat is wiped.
func TestRequestsFromBeforeItsStartDoNotEndASeatsDoubt(t *testing.T) {
	for name, between := range map[string]func(*rig){
		"all of one deposed sequencer": func(*rig) {},
		"of two ballots":               func(r *rig) { r.openBallot(2) },
	} {
		r, _ := wipedRig(t, 5, func(*rig, int, *Knowledge) {})
		r.prepare(r.child(0))
		between(r)
		r.heard = nil // the requests that follow were made before any of these answers
		r.advance()
		if r.lockAndCommit(); r.poller(roster.GatewayName(0))(1) != nil {
			t.Errorf("it confirms after old requests, %s", name)
		}
	}
}

func TestTheOperatorsWordLetsAWipedSeatConfirmNothing(t *testing.T) {
	r, _ := wipedRig(t, 5, func(*rig, int, *Knowledge) {})
	*r.subject().cfg.Standing.(*standing) = standing{excused: true, waived: []string{"the count"}}
	poll := r.poller(roster.GatewayName(0))
	if got := poll(1); got != nil {
		t.Fatalf("it signs %v", got)
	}
	if r.prepareAndLock(); poll(1) == nil {
		t.Fatal("it has locked a new round, and signs nothing")
	}
}

// A shard that is suspended must accept nothing, though one of the five that stored that is wiped.
func TestAWipedSeatCountsNoPeerWhoseSuspensionItLacks(t *testing.T) {
	for showing, want := range map[int]struct{ counted, suspended bool }{0: {true, false}, 2: {false, false}, 3: {true, true}} {
		r, reach := wipedRig(t, 4, func(r *rig, seat int, m *Knowledge) {
			if seat >= roster.Seats-showing && (seat > 4 || r.subject().catchUp.done) {
				m.Suspended = fence.Suspension{Roster: r.Roster.Version, Shards: []uint16{1}}
			}
		})
		r.subject().catchUp.intact &^= 1 << 4 // so that it is asked again
		reach()
		r.Run(time.Second)
		seat := r.subject()
		if counted, suspended := seat.knowsTheReplicas(), seat.registry.Suspended().Covers(r.Roster.Version, 1); counted != want.counted || suspended != want.suspended {
			t.Errorf("with %d peers that show a suspension, it heeds replicas: %v, and has suspended the shard: %v", showing, counted, suspended)
		}
	}
}
