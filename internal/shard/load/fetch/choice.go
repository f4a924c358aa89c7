package fetch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

const (
	// enoughRate is in leaves a second. It copies 200 million in 200 s.
	enoughRate = 1_000_000
	// A source's rate is taken over a spell, which is long enough for its pages to reach their size.
	spellTime = 10 * time.Second
	// A source that comes later in the usual order costs more, so it must be this many times as fast.
	worthMoving = 1.5
)

// choice moves a learner's copy away from a source that answers but is slow, as when it is short of
// cores. Until the copy ends, one more loss may stop the shard. See journal/large-copies.md.
type choice struct {
	// favourite is asked in place of the source whose turn it is, until it fails a request.
	favourite string
	rates     map[string]float64 // of each source's last spell; 0 if it has ended none since it was chosen, or has failed
	spell     spell
}

// spell is a run of pages from one source.
type spell struct {
	source string
	began  time.Duration
	leaves int
}

// notePage counts a page. After a slow spell it chooses again.
func (c *choice) notePage(source string, leaves int, now time.Duration, sources func() []roster.Node) {
	if c.spell.source != source {
		c.spell = spell{source: source, began: now}
		return
	}
	if c.spell.leaves += leaves; now-c.spell.began < spellTime {
		return
	}
	if c.rates == nil {
		c.rates = map[string]float64{}
	}
	c.rates[source] = float64(c.spell.leaves) / (now - c.spell.began).Seconds()
	if c.spell = (spell{source: source, began: now}); c.rates[source] < enoughRate {
		c.choose(sources())
	}
}

// noteFailure passes over a favourite that has failed a request. Once all have, the sources take turns again.
func (c *choice) noteFailure(source string, sources func() []roster.Node) {
	if source != "" && source == c.favourite {
		c.rates[source] = 0
		c.choose(sources())
	}
}

// choose favours a source that has not been tried, or else the fastest.
func (c *choice) choose(sources []roster.Node) {
	c.favourite = ""
	for _, n := range sources {
		rate, tried := c.rates[n.Name]
		if !tried {
			c.favourite, c.rates[n.Name] = n.Name, 0
			return
		}
		if rate > worthMoving*c.rates[c.favourite] {
			c.favourite = n.Name
		}
	}
}
