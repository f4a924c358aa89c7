package crew

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A checker may report in as usual and still be of no use: a starved machine, a bad link
// and a wrong signature look alike, and only a leader can tell. Its complaint moves its own
// shard and no other. So a sick checker is emptied by the shards that it lets down, and a
// replica that lies, or is only far from this seat, costs nobody else anything.
const (
	// stuckLag is so far behind that one complaint is enough. If the seat is one of
	// only five, a round is waiting.
	stuckLag = 400 * time.Millisecond
	// askingTime is how long a checker that is back may take to ask for what it missed.
	askingTime = time.Second

	firstShun, longestShun   = 10 * time.Second, 160 * time.Second
	firstPause, longestPause = 250 * time.Millisecond, 30 * time.Second
)

// spell is a time that doubles whenever it is needed again soon. So a wrong guess
// costs little, and a right one is seldom put to the test.
type spell struct{ ends, length time.Duration }

func (s spell) runs(now time.Duration) bool { return now < s.ends }

func (s spell) again(now, shortest, longest time.Duration) spell {
	length := min(max(2*s.length, shortest), longest)
	if now-s.ends > longest {
		length = shortest
	}
	return spell{now + length, length}
}

// post is one shard's place in the seat.
type post struct {
	checker *member          // nil if none is fit
	shuns   map[string]spell // how long the shard keeps away from each checker, by name
	askedAt time.Duration    // when a replica last asked for its checker
	// pause follows each verdict. If every checker seems slow, the shard then seldom moves.
	pause                         spell
	firstComplaint, complaintsEnd time.Duration // of a run of them
}

// complain takes a leader's word that its checker is some way behind another seat's, and
// reports whether the shard now shuns that one. It does if the lag is long, or if
// complaints have gone on for longer than the life of one.
func (p *post) complain(lag, now, life time.Duration) bool {
	if now < p.checker.backAt+askingTime {
		return false
	}
	if now >= p.complaintsEnd {
		p.firstComplaint = now
	}
	p.complaintsEnd = now + life
	slow := lag >= stuckLag || now-p.firstComplaint >= life
	if !slow || p.pause.runs(now) {
		return false
	}
	name := p.checker.name
	p.shuns[name] = p.shuns[name].again(now, firstShun, longestShun)
	p.pause, p.complaintsEnd = p.pause.again(now, firstPause, longestPause), 0
	return true
}

func (p *post) shunsAny(now time.Duration) bool {
	for _, s := range p.shuns {
		if s.runs(now) {
			return true
		}
	}
	return false
}

// choices returns those of the fit members that the shard may go to. If it shuns them all,
// that is the one it will forgive first.
func (p *post) choices(fit []*member, now time.Duration) []*member {
	welcome := slices.DeleteFunc(slices.Clone(fit), func(m *member) bool { return p.shuns[m.name].runs(now) })
	if len(welcome) > 0 || len(fit) == 0 {
		return welcome
	}
	return []*member{slices.MinFunc(fit, func(a, b *member) int { return cmp.Compare(p.shuns[a.name].ends, p.shuns[b.name].ends) })}
}

// hasSlack reports whether a shard may leave a checker that is only somewhat slow. Near
// the seat's limit they all are, and moves would only unbalance it. So the shards that
// shun a checker come to at most a quarter of one's even share, unless some stand by.
func (c *Crew) hasSlack(shard uint16) bool {
	now, cut, away := c.env.Elapsed(), c.Cut(), 0
	for _, span := range cut {
		if c.postOf(span.Shard).shunsAny(now) || span.Shard == shard {
			away += width(span)
		}
	}
	someStandBy := len(cut) < len(c.members)
	return someStandBy || 4*away*len(c.members) <= proof.Subtrees
}

// takeComplaint takes a leader's Echo that names its own checker as a laggard.
func (c *Crew) takeComplaint(shard uint16, m *wire.Echo) {
	if m.Lag < stuckLag && !c.hasSlack(shard) {
		return
	}
	life := max(c.env.Network.RoundLength*3/2, time.Second) // it bridges the gap between two rounds' steps
	shunned := c.postOf(shard).complain(m.Lag, c.env.Elapsed(), life)
	if shunned {
		slowVerdicts.WithLabelValues(m.Laggard).Inc()
		c.env.Log.Warn("a shard's leader keeps waiting for its checker", "shard", shard, "checker", m.Laggard, "lag", m.Lag)
		c.review()
	}
}
