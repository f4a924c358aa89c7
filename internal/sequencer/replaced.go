package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// This is a candidate's part in shutting out replicas that were replaced: see certifier/replaced.go.

// awayAfter is how long a seat may be silent before it counts as away. A replica has each answer it several times a second.
const awayAfter = 3 * time.Second

// firstToJoin is the lowest number that a growth gives a replica. The roster does not say which shards have grown.
const firstToJoin = 3

// knownTo is the seats that have spoken to this replica's key, which their rosters must therefore list.
type knownTo struct {
	seats ballot.Seats
	// fiveAt is since when five have been present. One that was away may have forgotten the key, and voted for the old replicas.
	fiveAt       time.Duration
	presentUntil [proof.CommitteeSize]time.Duration
}

func (k *knownTo) note(from roster.Node, m any, now time.Duration) {
	if !seatsUntil(k.presentUntil, now).Quorum() {
		k.fiveAt = now
	}
	switch _, hungUp := m.(*wire.Disconnected); {
	case from.Role != roster.Certifier:
	case hungUp:
		k.presentUntil[from.Index] = 0
	default:
		k.seats.Add(from.Index)
		k.presentUntil[from.Index] = now + awayAfter
	}
}

// MayHold reports whether the replica may answer for its name, as a holder of the record and of its shard's log.
func (c *Candidate) MayHold() bool { return c.newKey == nil || c.newKey.Equal(c.holder.Waited) }

// reviewWait ends for good the wait of a replica that has taken another's name, or may have joined its shard.
func (c *Candidate) reviewWait() {
	if c.MayHold() {
		return
	}
	self, _ := c.env.Roster().Node(c.env.Name)
	if c.justRestarted(self.Shard) || c.Known() {
		c.holder.noteWaited(c.newKey)
		c.newKey = nil
	}
}

// Known reports whether six seats know of this replica, or five have for so long that no round without it is recent.
func (c *Candidate) Known() bool {
	k, now, silence := c.knownTo, c.env.Elapsed(), fence.Silence(c.env.Network.RoundLength)
	wait := max(silence, silence*4/5+awayAfter+time.Second) // so that all five have spoken since the old side's last round was recent
	return k.seats.Len() > proof.Quorum || seatsUntil(k.presentUntil, now).Quorum() && now-k.fiveAt >= wait
}

// justRestarted reports whether a certified round has shut out a shard's old replicas, and its new ones have yet to work.
func (c *Candidate) justRestarted(shard uint16) bool {
	restart, restarted := c.env.Roster().RestartOf(shard)
	span, _ := c.host.Latest().Cut.Of(shard)
	return restarted && span.Position == restart.At
}
