package flow

import (
	"math"
	"slices"
	"time"
)

// shares divides a flooded shard's room among the gateways, max-min fairly: those that offer
// most are cut down to one rate, and the others are left whole. With one share for all, a
// gateway that no flooder uses would have only sound callers to take its part from.
type shares []gatewayShare // by the gateway's index

type gatewayShare struct {
	offered, justOffered recent // as in demand
	told                 float64
}

// note takes a gateway's spends, and returns how many more it is believed to have refused for the leader. That is
// only up to twice what its share explains, or one gateway could have all the others refuse a flood that it made up.
func (s *shares) note(gateway, spends, withheld int, now time.Duration) (believed int) {
	*s = append(*s, make(shares, max(gateway+1-len(*s), 0))...)
	g := &(*s)[gateway]
	believed = min(withheld, int(math.Ceil(2*float64(spends)*g.told/(1-g.told))))
	g.offered.add(spends+believed, now)
	g.justOffered.add(quicker*(spends+believed), quicker*now)
	return believed
}

func (g *gatewayShare) rate(now time.Duration) float64 {
	return max(g.offered.at(now), g.justOffered.at(quicker*now))
}

// divide sets each gateway's share, so that together they refuse this share of all.
func (s shares) divide(share float64, now time.Duration) {
	rates, room := make([]float64, len(s)), 0.0
	for i := range s {
		rates[i] = s[i].rate(now)
		room += (1 - share) * rates[i]
	}
	most := 0.0
	for i, rate := range slices.Sorted(slices.Values(rates)) {
		most = min(rate, room/float64(len(rates)-i))
		room -= most
	}
	for i, rate := range rates {
		s[i].told = 0
		if share > 0 && rate > most {
			s[i].told = min(1-most/rate, maxShare)
		}
	}
}

// ShareOf returns the share of new spends that one gateway is to refuse, as of the last Notice.
func (c *Controller) ShareOf(gateway int) float64 {
	if gateway >= len(c.bucket.shares) {
		return 0
	}
	return c.bucket.shares[gateway].told
}
