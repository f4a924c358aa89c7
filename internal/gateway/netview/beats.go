package netview

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// noteBeats takes a leader's word of the time from a poll's arrival to its cut-off. Spends take as long
// to get there as the poll did. So if that time is counted from the poll's sending, it gives the last
// moment to send them, however far away the leader is and whatever its clock says.
func (n *Nodes) noteBeats(name string, m *wire.PollAnswer, round time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if m.ToCutOff <= 0 {
		delete(n.beats, name)
		return
	}
	n.beats[name] = beat.Grid{CutOff: m.Asked + min(m.ToCutOff, round), Round: round}
}

// Beats returns when spends must leave this gateway to arrive on a leader's beats.
func (n *Nodes) Beats(leader string) beat.Grid {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.beats[leader]
}
