package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// seatKind is what has become of a seat since five locked a round, and noted a claim.
type seatKind int

const (
	seatHolds    seatKind = iota // it is intact, and one of the five
	seatMissed                   // it is intact, and one of the other two
	seatDoubtful                 // it has forgotten, and says that it may have
	seatHidden                   // it lies, or has forgotten on a disk that looks intact
	seatDown
	seatKinds
)

// mix counts the seats of each kind.
type mix [seatKinds]int

// mixes lists every way to share n seats among the kinds from first on.
func mixes(n int, first seatKind) (all []mix) {
	if first == seatDown {
		return []mix{{seatDown: n}}
	}
	for count := range n + 1 {
		for _, m := range mixes(n-count, first+1) {
			m[first] = count
			all = append(all, m)
		}
	}
	return all
}

func (m mix) list() (kinds []seatKind) {
	for kind, count := range m {
		for range count {
			kinds = append(kinds, seatKind(kind))
		}
	}
	return kinds
}

// restartAs starts certifier 0 on data with no lock and no mark, and reports whether it comes to vote.
func (r *rig) restartAs(kind seatKind) bool {
	n := r.Node(subject)
	n.Kill()
	if kind != seatDoubtful {
		r.Run(inquireEvery)
		n.Disk = disk.NewMem()
		n.Restart()
		return r.RunUntil(3*beat, r.subject().mayVote)
	}
	for _, peer := range r.Roster.Certifiers()[1:] { // which ends the pacing of its admissions
		r.Node(peer.Name).Restart()
	}
	r.Run(inquireEvery)
	r.data[0].Restore(n, nil)
	if r.Run(5 * beat); r.subject().Tally().Intact >= proof.Quorum && !r.RunUntil(5*time.Second, r.subject().seat.admitted) {
		r.t.Fatal("it is not admitted")
	}
	return r.RunUntil(2*inquireEvery, r.subject().mayVote)
}

// The seats that hold the lock answer last, so the certifier goes on without them if it ever would.
func TestEveryMixOfSeatsWaitsOrKeepsTheLock(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	p, first := r.pipeline()
	lock, claim := &r.commitOf(p).Prepared, fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 1, 0, 0)
	records := fence.Export{{Claim: claim, Mark: fence.SignMark(r.Network.ID, r.Keys[shard1], claim, 7, proof.Hash{1})}}
	forgot := 0
	for _, self := range []seatKind{seatMissed, seatHidden, seatDoubtful} {
		for _, peers := range mixes(roster.Seats-1, seatHolds) {
			all, kinds := peers, peers.list()
			if all[self]++; all[seatMissed] > roster.Seats-proof.Quorum {
				continue
			}
			r.Hook = func(p *simloop.Packet) {
				m, ok := p.Clone().(*Knowledge)
				if !ok || p.To.Name != subject {
					return
				}
				from, _ := r.Roster.Node(p.From.Name)
				kind := kinds[from.Index-1]
				p.Message, p.Drop, m.Intact = m, kind == seatDown, kind != seatDoubtful
				if kind == seatDoubtful {
					m.Briefs = roster.Number{}
				}
				if kind == seatHolds {
					m.Promise, m.Open, m.Lock, m.Latest, m.Fence, p.Delay = r.open.Promise(), &r.open, lock, &first, records, beat
				}
			}
			goesOn, up := r.restartAs(self), roster.Seats-all[seatDown]
			want := up >= 5 && up-all[seatDoubtful] >= 4
			if self == seatDoubtful {
				want = up-all[seatDoubtful] >= 5
			}
			if goesOn != want {
				t.Fatalf("as %v among %v, it goes on: %v", self, all, goesOn)
			}
			term, _ := r.subject().registry.Claimed(1)
			if !goesOn || r.subject().voter.State.Lock.Rank() == lock.Rank() && term == claim.Term {
				continue
			}
			forgot++
			if hidden := all[seatHidden]; hidden < 2 || hidden+all[seatDoubtful] < 3 {
				t.Errorf("as %v among %v, it goes on without the lock or the marks", self, all)
			}
		}
	}
	if forgot == 0 {
		t.Error("it kept the lock even beside six liars, so the mixes show nothing")
	}
}

func TestAnExcusedCertifierStillMergesFiveSeats(t *testing.T) {
	r := newRig(t, Config{})
	for seat := range r.data {
		r.data[seat].Restore(r.Node(roster.CertifierName(seat)), nil)
	}
	r.restart()
	if r.Run(time.Second); r.subject().mayVote() {
		t.Fatal("it goes on with no intact seat")
	}
	for seat := 4; seat < roster.Seats; seat++ {
		r.Node(roster.CertifierName(seat)).Kill()
	}
	for seat := range r.data {
		r.data[seat].Word = []string{"the count"}
	}
	r.restart()
	if r.Run(time.Second); r.subject().mayVote() {
		t.Fatal("it goes on with four seats")
	}
	r.Node("certifier-4").Restart()
	if r.Run(time.Second); !r.subject().mayVote() {
		t.Fatalf("it waits, with %+v", r.subject().Tally())
	}
}
