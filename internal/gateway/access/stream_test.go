package access

import (
	"net/netip"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

func (g *Gate) open(token string) *StreamToken {
	c, _ := g.Identify(token, netip.Addr{})
	return g.Keep(token, netip.Addr{}, c)
}

// spend makes one request on a stream, and returns its refusal.
func (t *StreamToken) spend() *pb.Failure {
	if why, _ := t.Check(); why != nil {
		return why
	}
	return t.Caller.Admit(true)
}
