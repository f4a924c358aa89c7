package crew

import (
	"cmp"
	"slices"
	"time"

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
	checker *member // nil if none is fit
	shuns   map[string]spell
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
	now, cut, away := c.env.Elapsed(), c.cut(), 0
	for _, span := range cut {
		shunning := false
		for _, s := range c.postOf(span.Shard).shuns {
			shunning = shunning || s.runs(now)
		}
		if shunning || span.Shard == shard {
			away += int(span.Last-span.First) + 1
		}
	}
	return len(cut) < len(c.members) || 4*away*len(c.members) <= proof.Subtrees
}
