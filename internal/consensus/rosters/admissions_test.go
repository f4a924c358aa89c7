package rosters

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Seat 0 asks on an empty disk, and is put back on its own. A liar that leads a ballot then proposes what it asked for.
func TestAnOldRequestForAdmissionShutsOutNoSeat(t *testing.T) {
	for name, heard := range map[string]bool{"its peers hear it": true, "they do not": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, honest)
			h, own := r.hosts[0], r.hosts[0].Disk
			h.lose(disk.NewMem(), r.View())
			r.Run(time.Second / 2) // four others are too few to admit it
			rec := r.recordOf(r.View())
			old := rec.requests[rec.order[0]]
			h.Kill()
			h.Disk, h.member = own, true
			r.fate = func(p *simloop.Packet) { p.Drop = !heard && p.From == h.Node }
			h.Restart()
			r.Run(askingLasts)

			// The liars take three honest seats to a ballot that one of them leads.
			liar := uint8(honest)
			p := &Proposal{Ballot: 1, Requests: []roster.Request{old}}
			for rec.leader(p.Ballot) != liar {
				p.Ballot++
			}
			for _, seat := range []uint8{1, 2, 3, liar, liar + 1} {
				key := r.Keys[roster.CertifierName(int(seat))]
				p.Statuses = append(p.Statuses, Status{Seat: seat, Ballot: p.Ballot, Signature: signing.Sign(key, rec.statusStatement(p.Ballot, 0))})
			}
			loop.Broadcast(r.Node(roster.CertifierName(honest)).Env, r.Roster.Certifiers(), &Report{Height: 1, Counts: true, Request: &old, Proposal: p})
			r.Run(time.Second)
			if slices.ContainsFunc(r.hosts[1:4], func(peer *host) bool { return peer.seat.offered[liar] == nil }) {
				t.Fatal("the script is wrong: a seat has not looked at the proposal")
			}
			if len(rec.prepares) > 0 {
				t.Fatal("a seat prepares the old request")
			}
		})
	}
}

// A vote takes four syncs in a row, and the newcomer needs five of its six peers.
func TestASeatRejoinsBesideTwoSlowDisks(t *testing.T) {
	for vote, limit := range map[time.Duration]time.Duration{2 * time.Second: 12 * time.Second, 8 * time.Second: 45 * time.Second, time.Minute: 15 * time.Minute} {
		r := newRig(t, 1, roster.Seats)
		r.hosts[2].jobs, r.hosts[3].jobs = vote, vote
		r.hosts[1].lose(disk.NewMem(), r.View())
		r.await(limit, "a rejoin beside votes that take "+vote.String(), func(v *roster.View) bool { return v.Entry().Generation() > 0 })
	}
}
