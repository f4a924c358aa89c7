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

// Sender is where a request came from.
type Sender struct {
	// Address is not valid for one who is believed at any address.
	Address netip.Addr
	Caller  *Account
	// Worth is how many callers this one counts as. The phones of an app may share a large token.
	Worth float64
}

// Believes reports whether to note the trip and the repeat of a request that was admitted. A sender
// chooses both, so each address and each caller may give only a small part of what shows a full link.
func (c *Controller) Believes(from Sender) bool {
	believed := c.link.senders.hear(from)
	if w := &c.link.jam.witnesses; believed && w.heard < minSenders {
		w.hear(from)
	}
	return believed
}

// senders counts the requests that were believed in some time. Each sender may have say.
type senders struct {
	sites      map[netip.Prefix]int
	callers    map[*Account]int
	say, heard int
}

func newSenders(say int) senders {
	return senders{sites: map[netip.Prefix]int{}, callers: map[*Account]int{}, say: say}
}

// sayAfter returns a sender's say in a part of a round, given the requests that were admitted in the last round.
func sayAfter(admitted float64) int {
	return int(max(minRepeats, lossyShare*admitted) / (minSenders * sayParts))
}

// hear counts a request, unless its sender has had its say.
func (s *senders) hear(from Sender) bool {
	site, _ := from.Address.Prefix(min(from.Address.BitLen(), siteBits)) // that length is in range
	if site.IsValid() && s.sites[site] >= s.say || float64(s.callers[from.Caller]) >= from.Worth*float64(s.say) {
		return false
	}
	s.sites[site]++
	s.callers[from.Caller]++
	s.heard++
	return true
}
