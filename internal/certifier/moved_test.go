package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestAnOldRosterBesideIntactDataGrantsNothingOnFourPeersWord(t *testing.T) {
	r := newRig(t, Config{})
	n, moved := r.Node(subject), r.Roster.Certifiers()[1]
	moved.Instance++
	n.Roster = r.Roster.Next()
	n.Roster.Put(moved)
	r.Run(time.Second)

	n.Crash()
	n.Roster = nil
	silent, grants := []string{"certifier-5", "certifier-6", follower}, false
	r.Hook = func(p *simloop.Packet) {
		_, isGrant := p.Message.(*tenure.Grant)
		grants, p.Drop = grants || isGrant && p.From == n, slices.Contains(silent, p.From.Name)
	}
	for range 2 { // the second start finds what the first has stored
		r.restart()
		r.prepareAndLock()
		if r.Run(tenure.Lease / 4); grants {
			t.Fatal("it grants by a roster that lacks a move which it knew of")
		}
	}
	silent = nil // so a rotation has undone the move
	if r.Run(tenure.Lease / 4); !grants {
		t.Fatal("it grants nothing, though every peer has its roster")
	}
}
