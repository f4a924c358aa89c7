package admission

import "net/netip"

const (
	// minSenders must show the signs of a full link. A few may be pretending, or share a slow link of their own.
	minSenders = 75
	// A sender's say is spread over this many parts of a round, so that it cannot fill one sign with its trips.
	sayParts = 4
	// siteBits is the IPv6 prefix that one subscriber may hold whole.
	siteBits = 48
)

// Believes reports whether to note the trip and the repeat of a request that was admitted from
// this address. A sender chooses both, so it may give only a small part of what shows a full link.
func (c *Controller) Believes(address netip.Addr) bool {
	sender, _ := address.Prefix(min(address.BitLen(), siteBits)) // that length is in range
	s := &c.link.senders
	if s.heard[sender] >= s.say {
		return false
	}
	s.heard[sender]++
	return true
}

// senders counts the requests that were believed in this part of a round. Each may have say.
type senders struct {
	heard map[netip.Prefix]int
	say   int
}

// newSenders is given the requests that were admitted in the last round.
func newSenders(admitted float64) senders {
	return senders{map[netip.Prefix]int{}, int(max(minRepeats, lossyShare*admitted) / (minSenders * sayParts))}
}
