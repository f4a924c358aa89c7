package access

import (
	"cmp"
	"net/netip"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
)

// Visitor is a request's token and address, and who answers for it.
type Visitor struct {
	Token   string
	Address netip.Addr

	// If the token is refused, Refusal says why, and Caller is the address.
	Caller  *Caller
	Refusal *pb.Failure
}

// Identify returns a [Visitor]'s Caller and Refusal. A device token that is new
// waits a few milliseconds, for others to be checked with.
func (g *Gate) Identify(token string, address netip.Addr) (*Caller, *pb.Failure) {
	v, now := Visitor{Token: token, Address: address}, time.Now()
	if unchecked := g.recognise(&v, now); unchecked != nil {
		g.settle(&v, unchecked, g.checker.check(unchecked.signed), now)
	}
	return v.Caller, v.Refusal
}

// IdentifyAll fills in each Caller and Refusal, and waits for nothing. Pass at most [sigcheck.Batch].
func (g *Gate) IdentifyAll(visitors []Visitor) {
	now := time.Now()
	waiting, claims := make([]*Visitor, 0, len(visitors)), make([]*claim, 0, len(visitors))
	signed := make([]sigcheck.Signed, 0, len(visitors))
	for i := range visitors {
		if c := g.recognise(&visitors[i], now); c != nil {
			waiting, claims, signed = append(waiting, &visitors[i]), append(claims, c), append(signed, c.signed)
		}
	}
	if len(signed) == 0 {
		return
	}
	for i, valid := range sigcheck.Messages(signed) {
		g.settle(waiting[i], claims[i], refusalUnless(valid), now)
	}
}

// recognise fills in v, unless it returns a claim whose signature must be checked first.
func (g *Gate) recognise(v *Visitor, now time.Time) (unchecked *claim) {
	g.mu.RLock()
	open := g.isOpen()
	if v.Token != "" && !isDeviceToken(v.Token) {
		v.Caller = g.tokens[hashSecret(v.Token)]
	}
	g.mu.RUnlock()
	switch {
	case open:
		v.Caller = &g.everyone
	case v.Caller != nil:
	case v.Token == "":
		v.Caller = g.addressee(v.Address)
	case !isDeviceToken(v.Token):
		g.refuse(v, unknownToken)
	default:
		return g.recogniseDevice(v, now)
	}
	return nil
}

func (g *Gate) recogniseDevice(v *Visitor, now time.Time) (unchecked *claim) {
	c, why := g.readClaim(v.Token, now)
	if why != nil {
		g.refuse(v, why)
		return nil
	}
	v.Caller = g.knownDevice(c)
	if v.Caller != nil {
		return nil
	}
	return c
}

// settle fills in v, given why its claim's signature is refused, or nil.
func (g *Gate) settle(v *Visitor, c *claim, why *pb.Failure, now time.Time) {
	if why = cmp.Or(why, c.terms.revocation(c.name.id)); why != nil {
		g.refuse(v, why)
		return
	}
	v.Caller = g.grantClaim(c, now)
}

func (g *Gate) refuse(v *Visitor, why *pb.Failure) {
	if isDeviceToken(v.Token) {
		badDeviceTokensTotal.WithLabelValues(badDeviceTokenReasons[why]).Inc()
	}
	v.Caller = g.addressee(v.Address)
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.unauthorized != noTokens { // without the file it may be a good one, and the refusal of a spend says so
		v.Refusal = why
	}
}
