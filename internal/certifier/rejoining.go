package certifier

import (
	"fmt"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// rejoining says which step of its way back a newcomer is at, and whom it waits for. It is empty once the seat is back.
func (c *Certifier) rejoining() string {
	others := func(done ballot.Seats) string {
		var names []string
		for _, peer := range roster.Except(c.env.Roster().Certifiers(), c.env.Name) {
			if !done.Has(peer.Index) {
				names = append(names, peer.Name)
			}
		}
		return strings.Join(names, ", ")
	}
	switch heard := c.catchUp.intact; {
	case c.leftWithHearsay():
		return "rejoining: it votes, but briefs nobody until it has stored all that its peers told it; check its disk, and start or recover any shard that is down"
	case !c.seat.newcomer || c.env.Entry().Height == 0 && c.cfg.Standing.Excused():
		return ""
	case !c.seat.wanted():
		return "joining: it waits for five other certifiers' operators to approve it"
	case c.seat.admitted():
		return fmt.Sprintf("rejoining: it is admitted, and %d of the five certifiers that it needs have briefed it; it waits for %s", c.seat.briefed.Len(), others(c.seat.briefed))
	case heard.Quorum():
		return "rejoining: it waits for five other certifiers to admit it, which they do three times at once, and then once a minute"
	default:
		return fmt.Sprintf("rejoining: it needs five other certifiers on intact data to admit it, and hears %d; it waits for %s", heard.Len(), others(heard))
	}
}
