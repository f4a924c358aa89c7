package fresh

import (
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// A seat whose key is in a hardware module may make only a hundred signatures a second, for all gateways together.
// If they asked for more, each seat would drop other polls, and few would get five statements. So
// such a seat says how far apart it wants a gateway's polls, and a gateway goes as fast as five seats can.

const (
	// slowestPace bounds what two liars can add to a lookup's wait, if honest seats are down as well.
	slowestPace = time.Second
	// answerTime is how long a seat that has yet to answer a poll is presumed to be quick.
	answerTime = 250 * time.Millisecond
)

// pace returns the least time from one poll to the next. The caller holds mu.
func (c *Polls) pace(now Instant) (pace time.Duration) {
	for _, p := range c.sent {
		if p.paced && now-p.Asked <= Wait {
			pace = max(pace, p.pace(now))
		}
	}
	return min(pace, slowestPace)
}

// pace is that of the fifth quickest seat. Only a seat that has signed counts as quick for long.
func (p *Poll) pace(now Instant) time.Duration {
	paces := make([]time.Duration, 0, proof.CommitteeSize)
	for _, s := range p.statements {
		paces = append(paces, s.pace)
	}
	if now-p.Asked < answerTime {
		paces = paces[:proof.CommitteeSize]
	}
	slices.Sort(paces)
	return paces[min(proof.Quorum, len(paces))-1]
}
