package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// wipe has a seat lose its data, and be briefed by some peers.
func (s *shard) wipe(seat int, peers ...int) {
	n := s.certifiers[seat]
	n.Kill()
	n.Disk = disk.NewMem()
	n.Restart()
	wiped := n.Handler.(certifier)
	wiped.Doubt(1)
	for _, peer := range peers {
		wiped.Merge(peer, s.certifiers[peer].Handler.(certifier).Export())
	}
	wiped.EndDoubt()
	s.Run(20 * time.Millisecond)
}

// The rival is just as long as the marked entry, and every seat is shown its mark. The holder is then slow to stand.
func TestAWipedSeatGivesARivalOfAMarkedEntryNoThirdGrant(t *testing.T) {
	c := newTurncoat(t)
	rival := c.before.longer("rival", 1)
	c.feed(c.other, rival)
	c.mark(rival, nil, allSeats...)
	c.wipe(0, 1, 2, 3, 4, 5)
	c.Node(c.self.Name).Kill()
	c.other.ineligible = false
	c.other.log.SetEligible(true)
	c.Run(5 * time.Second)
	c.leave()
}
