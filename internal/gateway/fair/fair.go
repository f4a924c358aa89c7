// Package fair chooses which requests to refuse, when some share of them must be.
//
// Picture each caller's recent requests as a column, as high as they have cost. A request
// gets a [Level] at random within its caller's column, and the highest requests are refused. That
// cuts the tallest columns down to one height and leaves the others whole, which is max-min
// fairness. It needs no list of callers, only a count of the recent requests at each level.
package fair

import (
	"math"
	"time"
)

// Level is the logarithm of a height. Requests on one level are treated alike.
type Level uint8

// Two levels to each doubling tell a hundred million callers apart.
const levels = 56

// LevelOf returns the level of a height, which is a share of all callers' cost. So a surge that all take part in moves no level.
func LevelOf(height float64) Level {
	fraction, doublings := math.Frexp(1 + height*(1<<(levels/2-1)))
	return Level(min(2*(doublings-1)+int(4*fraction)-2, levels-1))
}

// Place is where a request stands among the others.
type Place struct {
	Level Level
	// Light is whether its caller is no cause of any shortage: others cost far more, or they have risen and it has not.
	Light bool
}

// halfLife is short, so that a flood stands out before the first of it has to be refused.
const halfLife = 250 * time.Millisecond

// Crowd counts the recent requests on each level. The zero value has none.
type Crowd struct {
	weights  [levels]float32
	total    float32
	halvings int64
}

// Add counts a request.
func (c *Crowd) Add(now time.Duration, l Level, weight float64) {
	if due := int64(now / halfLife); due > c.halvings || c.total == 0 {
		left := float32(math.Exp2(float64(min(c.halvings-due, 0))))
		for i := range c.weights {
			c.weights[i] *= left
		}
		c.total, c.halvings = c.total*left, due
	}
	c.weights[l] += float32(weight)
	c.total += float32(weight)
}

// Shares returns those of the crowd that are above a level, and on it.
func (c *Crowd) Shares(l Level) (above, on float64) {
	if c.total == 0 {
		return 0, 0
	}
	var higher float32
	for _, weight := range c.weights[l+1:] {
		higher += weight
	}
	return float64(higher / c.total), float64(c.weights[l] / c.total)
}

// Cut returns the share to refuse of one level, if that of the whole crowd is to be.
func (c *Crowd) Cut(l Level, share float64) float64 {
	if share <= 0 || share >= 1 {
		return min(max(share, 0), 1)
	}
	above, on := c.Shares(l)
	if share <= above {
		return 0
	}
	return min((share-above)/on, 1)
}
