package gateway

import (
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

// caller is a token, an address that shows none, or everyone on an open network.
// It outlives reloads of the tokens file, which change only its limits.
type caller struct {
	anonymous bool // it is an address
	limits    atomic.Pointer[limits]
	// lastNeighboured is the state of its last proof that showed another.
	lastNeighboured atomic.Pointer[proof.Hash]

	waste admission.Waste

	// What it holds now.
	memory                                    budget
	connections, streams, audits, largeBodies atomic.Int32
}

// limits is immutable, though its limiters count. Without a rate, no request is counted.
type limits struct {
	revoked             bool
	rate, shared, quota *rate.Limiter
	// refusals is how often it may be refused before it is hung up on.
	refusals *rate.Limiter
	// neighbours is how often a lookup may show it another state. Nil is no limit.
	neighbours, sharedNeighbours *rate.Limiter
	// unauthorized is what it is told of something that it has no right to.
	unauthorized                 *pb.Failure
	connections, streams, audits int
}

// admit counts one request, or says why it is refused.
func (c *caller) admit(spend bool, at instant) *pb.Failure {
	l := c.limits.Load()
	if l.rate == nil && !l.revoked {
		return nil
	}
	now := processStart.Add(at)
	if l.revoked || (spend && l.quota.Burst() == 0) {
		return c.refuse(l.unauthorized, at)
	}
	// The caller's own rate comes first, so that a flood does not use up what is shared.
	if !l.rate.AllowN(now, 1) {
		return c.refuse(overRate, at)
	}
	if l.shared != nil && !l.shared.AllowN(now, 1) {
		return overRate
	}
	if spend && !l.quota.AllowN(now, 1) {
		return overQuota
	}
	return nil
}

// refuse counts a refusal that is the caller's own fault. It returns why, or
// flooding once there have been too many: a refusal costs the gateway more than
// its request cost the caller, so they cannot be handed out without end.
func (c *caller) refuse(why *pb.Failure, at instant) *pb.Failure {
	refusals := c.limits.Load().refusals
	if refusals == nil || refusals.AllowN(processStart.Add(at), 1) {
		return why
	}
	return flooding
}

func (c *caller) mayAudit() error {
	l := c.limits.Load()
	if l.audits > 0 {
		return nil
	}
	why := "auditing needs an access token with that right; the gateway's operator makes one with `keelstone token add --audit`"
	if l.unauthorized == noTokens {
		why = noTokens.Message
	}
	return connect.NewError(connect.CodePermissionDenied, errors.New(why))
}

// revoke refuses everything from now on, on streams that are already open too.
func (c *caller) revoke() {
	c.limits.Store(&limits{revoked: true, unauthorized: needsToken, refusals: refusalsFor(nil, 0)})
}

// retune returns old if its settings are these, so that a reload refills only what it changes.
func retune(old *rate.Limiter, perSecond float64, burst int) *rate.Limiter {
	if old != nil && old.Limit() == rate.Limit(perSecond) && old.Burst() == burst {
		return old
	}
	return rate.NewLimiter(rate.Limit(perSecond), burst)
}

func daily(old *rate.Limiter, quota int) *rate.Limiter {
	return retune(old, float64(quota)/secondsADay, quota)
}

// refusalsFor lets a caller be refused four times as often as it may be served,
// and save up ten seconds of that.
func refusalsFor(old *rate.Limiter, served float64) *rate.Limiter {
	perSecond := max(4*served, 200)
	return retune(old, perSecond, int(10*perSecond))
}
