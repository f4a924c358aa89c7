package admission

import (
	"math"
	"time"
)

const surgeRise, surgeFall = 0.005, 0.01

func (c *cores) followSurge(window time.Duration, unread float64) {
	var admitted, refused, peak float64
	for ago, i := range c.recent {
		admitted, refused = admitted+i.admitted, refused+i.offered-i.admitted
		if ago >= stallSigns {
			peak = max(peak, admitted*samples/float64(ago+1)/window.Seconds())
		}
	}
	s := &c.surge
	switch {
	case unread > 1 && c.pressed:
		if math.IsInf(s.rate, 1) {
			s.rate = peak
		}
		s.rate = max(s.rate*(1-surgeFall*min(unread-1, 4)), minRate)
		c.calm = 0
	case refused > 0:
		c.calm = 0
		s.rate *= 1 + surgeRise
	case c.calm < samples:
		c.calm++
	default:
		*s = newBucket(s.burst)
	}
}
