package fence

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A deadline is a round, so rounds that went on without a shard would expire its spends.
// A leader therefore sends its dues with each mark, and a certifier votes for no round that
// falls short of one. Three honest certifiers are enough to hold the round, whatever the sequencer does.
//
// A certifier sees no log, and cannot tell a slow shard from one that is stuck or lies. So the
// hold ends when the shard falls silent, or has used up its allowance of the others' time.
//
// None of this is stored, and safety does not rest on it. Until the next mark brings the dues
// back, a certifier that has just started takes every marked entry to be due.
const (
	// DownAfter is how long a shard must have sent no mark or claim to count as down.
	DownAfter = 5 * time.Second
	// MaxDues bounds the dues of one shard. It is more than there are open deadlines, even for a leader that lags.
	MaxDues = 24
	// longestCharge is the most that one Charge takes of an allowance. A sequencer that waits asks more
	// often than this, so a longer gap means that it, or this certifier, was away.
	longestCharge = 500 * time.Millisecond
	// cutOffAfter is how long a certifier must hear from no replica at all to blame itself for the silence.
	cutOffAfter = 4 * renewAfter
)

// Allowance is the longest that a shard may hold the rounds at a stretch, and what each
// round gives back of that. By the end of it, the clients that wait have been told "unknown".
func Allowance(roundLength time.Duration) (most, perRound time.Duration) {
	length := max(roundLength, time.Second)
	return 20 * length, length / 3
}

// goneAfter takes the place of DownAfter for a shard whose replicas are mostly silent too, so that it cannot even be electing.
// It ends about when that shard's first deadline comes. With short rounds, DownAfter would have a dead shard hold the others for seconds.
func goneAfter(roundLength time.Duration) time.Duration {
	return min(max(7*roundLength, 7*renewAfter), DownAfter)
}

// Due says that a round's cut must reach an index of a shard's log, or a spend there expires.
type Due struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	Index uint64
}

// Dues are all of a shard's, by round.
type Dues []Due

// Of returns the index that a round must reach, or zero.
func (dues Dues) Of(round uint64) uint64 {
	if i := slices.IndexFunc(dues, func(d Due) bool { return d.Round == round }); i >= 0 {
		return dues[i].Index
	}
	return 0
}

// Hold is a due that a certifier would hold its round for.
type Hold struct {
	_     struct{} `cbor:",toarray"`
	Shard uint16
	Due   Due
}

// Bars reports whether a round with this cut falls short.
func (h Hold) Bars(round uint64, cut proof.Cut) bool {
	if h.Due.Round != round {
		return false
	}
	span, born := cut.Of(h.Shard)
	return born && span.Index < h.Due.Index
}

// holder is what a registry knows of one shard's dues.
type holder struct {
	dues    Dues
	term    uint64        // of the Note that they came with
	sent    time.Duration // the same
	upUntil time.Duration
	// From goneAt it is up only while most of its replicas are heard, each until its heardUntil.
	goneAt     time.Duration
	heardUntil map[string]time.Duration
	// presumed is the index that was marked when this certifier started, until it has been sent dues.
	presumed uint64
	// lastDue is the latest deadline of any entry that this seat has noted, but only if bounded: see BoundDeadlines.
	lastDue uint64
	bounded bool

	// spent is on the scale of all that rounds have given back since the genesis. It is
	// ahead of that by the part of the allowance which is in use.
	spent   time.Duration
	round   uint64        // the last that it held
	askedAt time.Duration // when it last held that
}

func (r *Registry) holder(shard uint16) *holder {
	if r.holders[shard] == nil {
		r.holders[shard] = &holder{heardUntil: map[string]time.Duration{}}
	}
	return r.holders[shard]
}

// noteUp takes a sign that a shard has a leader, or is electing one.
func (r *Registry) noteUp(shard uint16) *holder {
	h := r.holder(shard)
	h.upUntil, h.goneAt = r.env.Elapsed()+DownAfter, r.env.Elapsed()+goneAfter(r.env.Network.RoundLength)
	return h
}

func (r *Registry) isUp(shard uint16) bool {
	h, now := r.holders[shard], r.env.Elapsed()
	if h == nil || now >= h.upUntil {
		return false
	}
	replicas, heard := r.env.Roster().Replicas(shard), 0
	for _, n := range replicas {
		if now < h.heardUntil[n.Name] {
			heard++
		}
	}
	return now < h.goneAt || 2*heard >= len(replicas)
}

// presumeDues is for a certifier's start, when it knows the marks but not what is due, or who is up.
func (r *Registry) presumeDues() {
	for _, shard := range r.env.Roster().Shards() {
		h := r.noteUp(shard)
		h.presumed, h.goneAt = r.known(shard).Mark.Index, h.upUntil // the replicas have yet to connect
	}
	r.contactAt = r.env.Elapsed()
}

// TakeForDown ends the wait for a shard that was presumed to be up. Its next claim or mark brings back the presumed dues.
func (r *Registry) TakeForDown(shard uint16) { r.noteUp(shard).upUntil = r.env.Elapsed() }

// noteContact takes a message from any replica. Time in which this certifier was paused or cut off is no shard's silence.
func (r *Registry) noteContact(from roster.Node) {
	now, gone := r.env.Elapsed(), goneAfter(r.env.Network.RoundLength)
	if gap := now - r.contactAt; gap >= cutOffAfter {
		for _, h := range r.holders {
			h.upUntil, h.goneAt = min(h.upUntil+gap, now+DownAfter), min(h.goneAt+gap, now+DownAfter)
		}
	}
	if h := r.holders[from.Shard]; h != nil {
		h.heardUntil[from.Name] = now + gone
	}
	r.contactAt = now
}

// noteDues keeps the newest dues. The last leader's stand until the next knows its own.
func (r *Registry) noteDues(n *Note) {
	h := r.noteUp(n.Claim.Shard)
	if !n.KnowsDues {
		h.bounded = false
	}
	if n.KnowsDues && (n.Mark.Term > h.term || n.Sent >= h.sent) {
		h.dues, h.term, h.sent = slices.Clone(n.Dues[:min(len(n.Dues), MaxDues)]), n.Mark.Term, n.Sent
		h.presumed = 0
		for _, due := range h.dues {
			h.lastDue = max(h.lastDue, due.Round)
		}
	}
}

// duesOf returns the shard's dues, or those presumed of the rounds from first to last.
func (h *holder) duesOf(first, last uint64) Dues {
	if h.presumed == 0 {
		return h.dues
	}
	dues := make(Dues, last-first+1)
	for i := range dues {
		dues[i] = Due{Round: first + uint64(i), Index: h.presumed}
	}
	return dues
}

// Holds lists the dues of the rounds from first to last that a cut has not met, and that still bind.
func (r *Registry) Holds(cut proof.Cut, first, last uint64) (holds []Hold) {
	most, perRound := Allowance(r.env.Network.RoundLength)
	for _, span := range cut {
		if !r.isUp(span.Shard) {
			continue
		}
		h := r.holders[span.Shard]
		for _, due := range h.duesOf(first, last) {
			open := first <= due.Round && due.Round <= last && span.Index < due.Index
			if open && h.spent < time.Duration(due.Round)*perRound+most {
				holds = append(holds, Hold{Shard: span.Shard, Due: due})
			}
		}
	}
	return holds
}

// Charge takes a sequencer's word that it waits for a hold, and counts the time since its last against the shard.
func (r *Registry) Charge(held Hold) {
	h, now := r.holders[held.Shard], r.env.Elapsed()
	_, perRound := Allowance(r.env.Network.RoundLength)
	h.spent = max(h.spent, time.Duration(held.Due.Round)*perRound)
	if h.round == held.Due.Round {
		h.spent += min(now-h.askedAt, longestCharge)
	}
	h.round, h.askedAt = held.Due.Round, now
}
