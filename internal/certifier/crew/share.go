package crew

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// share gives each shard to a fit member, and counts those that moved. A move costs the
// shard's leader a round's worth of sending, so each has a home that does not depend on who
// is fit: the members divide the subtrees evenly, in order. A shard that cannot be at
// home stays where it is, or else goes to whichever member has the fewest subtrees.
func (c *Crew) share(now time.Duration) (moved int) {
	fit, load := fittest(c.members, now), map[*member]int{}
	give := func(span proof.ShardCut, m *member) {
		if p := c.postOf(span.Shard); p.checker != m {
			p.checker = m
			moved++
		}
		load[m] += width(span)
	}
	var homeless proof.Cut
	for _, span := range c.spans() {
		p := c.postOf(span.Shard)
		home, choices := c.homeOf(span), p.choices(withRoom(fit, span.Shard), now)
		switch {
		case len(choices) == 0:
			give(span, nil)
		case slices.Contains(choices, home):
			give(span, home)
		case slices.Contains(choices, p.checker):
			give(span, p.checker)
		default:
			homeless = append(homeless, span)
		}
	}
	for _, span := range homeless {
		choices := c.postOf(span.Shard).choices(withRoom(fit, span.Shard), now)
		give(span, slices.MinFunc(choices, func(a, b *member) int { return cmp.Compare(load[a], load[b]) }))
	}
	return moved
}

// withRoom returns the members that have room to keep a shard's spends, or all if none has.
func withRoom(members []*member, shard uint16) []*member {
	roomy := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(m.short, shard) })
	if len(roomy) == 0 {
		return members
	}
	return roomy
}

// homeOf returns the member whose even share of the subtrees has a shard's first one.
func (c *Crew) homeOf(span proof.ShardCut) *member {
	return c.members[((int(span.First)+1)*len(c.members)-1)/proof.Subtrees]
}

// width counts a shard's subtrees, which stands for its load.
func width(span proof.ShardCut) int { return int(span.Last-span.First) + 1 }

// postOf returns a shard's post, and makes it if the shard is new.
func (c *Crew) postOf(shard uint16) *post {
	if c.posts[shard] == nil {
		c.posts[shard] = &post{shuns: map[string]spell{}}
	}
	return c.posts[shard]
}

// Cut returns the shards' ranges. Of the genesis a voter knows only the header, but its ranges are even.
func (c *Crew) Cut() proof.Cut {
	if c.certified.Cut != nil {
		return c.certified.Cut
	}
	r := c.env.Roster()
	return proof.EvenCut(len(r.Shards()) - len(r.Splits))
}

// spans returns the shards to share out. One that a split is about to make has a
// checker too, so that its leader need not wait to hear of one.
func (c *Crew) spans() proof.Cut {
	if len(c.members) == 0 {
		return nil
	}
	spans := slices.Clone(c.Cut())
	for _, split := range c.env.Roster().Splits {
		if _, born := spans.Of(split.Shard); !born {
			spans = append(spans, proof.ShardCut{Shard: split.Shard, First: split.First, Last: split.First})
		}
	}
	return spans
}
