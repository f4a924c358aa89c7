package fence

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// byOperator stands for the operator where a stored claim names a replica of shard 0. Up to the fifth
// release, its sequencer made such a claim. That can still be verified, and gives no authority.
const byOperator = math.MaxUint8

// Signer names the node that a statement's shard and replica stand for.
func Signer(shard uint16, replica uint8) string {
	if shard == 0 && replica == byOperator {
		return roster.OperatorName
	}
	return roster.AggregatorName(shard, int(replica))
}

// MaxRestartLeap is how far one restart may move a shard's index: 256 times what `recover` asks for.
const MaxRestartLeap = 1 << 40

// LeavesRoom reports whether a new log could still follow a cut that moves like this,
// by at most leap entries. Cuts never go back, so one that used up the terms or the
// indexes would end its shard for good.
func LeavesRoom(from, to proof.Position, leap uint64, now time.Time) bool {
	return to.Term <= max(from.Term, Ceiling(now, from.Term)) && to.Index-min(to.Index, from.Index) <= leap
}

// Silence is how long a shard must have sent no mark before it can be restarted.
// It is twice a spend's deadline, and far longer than any election.
func Silence(roundLength time.Duration) time.Duration { return max(20*roundLength, 10*time.Second) }

// Irreplaceable reports whether the shard cannot have been restarted without this leader's knowing, if at most that many
// certifiers lie. A restart takes five who have heard no mark for the Silence. So three honest ones must have heard a later mark.
//
// They must be of one generation, as a replaced process cannot speak for its successor. One of the others then
// answered before it briefed that successor, which counts the Silence from later still.
func (m *Marker) Irreplaceable(liars int) bool {
	now := m.env.Elapsed()
	return slices.ContainsFunc(m.heardIn[:], func(generation uint64) bool {
		return len(m.heardIn.seatsIn(generation, func(seat int) bool { return now < m.heard[seat] })) > missers+liars
	})
}

// AddHeard counts a certifier's answer towards Irreplaceable, and nothing else.
func (m *Marker) AddHeard(from roster.Node, h *Heard) {
	if h.Term != m.claim.Term || h.Sent > m.sent {
		return
	}
	if until := h.Sent + Silence(m.env.Network.RoundLength); until >= m.heard[from.Index] {
		m.heard[from.Index], m.heardIn[from.Index] = until, h.Generation
	}
}

// Hear is for a certifier that notes nothing, as it has no lease. With three certifiers
// down, that is soon true of all the rest, and leaders must still know that nobody has taken their place.
func (r *Registry) Hear(from roster.Node, n *Note) {
	c := n.Claim
	givenUp := r.restarted(c) || r.suspension.obeyed.Covers(r.env.Roster().Version, c.Shard)
	if r.state == closed || from.Name != c.Owner() || givenUp || r.doubts(c.Shard) || c.Term < r.known(c.Shard).Claim.Term {
		return
	}
	if r.state == active { // one that is starting counts the Silence from when it becomes active
		r.heardAt[c.Shard] = r.env.Elapsed()
	}
	r.env.Send(from.Name, r.heard(n))
}

func (r *Registry) heard(n *Note) *Heard {
	return &Heard{Term: n.Claim.Term, Sent: n.Sent, Generation: r.env.Entry().Generation()}
}

// Marking reports whether a leader of the shard has just been heard.
func (r *Registry) Marking(shard uint16) bool {
	at, heard := r.heardAt[shard]
	return heard && r.env.Elapsed()-at < WitnessWindow
}

// Silent reports whether this certifier has listened for the whole Silence, and heard no mark of the shard.
func (r *Registry) Silent(shard uint16) bool {
	since := max(r.activeAt, r.heardAt[shard])
	return r.state == active && r.env.Elapsed()-since >= Silence(r.env.Network.RoundLength)
}

// Honours reports whether this certifier agrees to a restart that is in its roster:
// the shard is silent, and got no further than the term that the operator gave up on.
func (r *Registry) Honours(s roster.Restart) bool {
	return r.Silent(s.Shard) && r.known(s.Shard).Mark.Term <= s.Replaces
}

// restarted reports whether a claim is to a term of a log that the roster has ended.
// A roster is stored before it is used, so this outlasts a crash.
func (r *Registry) restarted(c Claim) bool {
	s, _ := r.env.Roster().RestartOf(c.Shard)
	return c.Term <= s.At.Term
}
