package access

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// Caller is a token, a device, an address that shows neither, or everyone on an open
// network. It outlives reloads of the tokens file, which change only its limits.
type Caller struct {
	// Memory is what it holds now, and LargeBodies how many of those it is sending.
	Memory      Budget
	LargeBodies atomic.Int32
	// Account is how it stands with admission.
	Account admission.Account

	anonymous bool    // it is an address
	device    *device // nil unless it is one
	limits    atomic.Pointer[limits]
	// lastNeighboured is the state of its last proof that showed another.
	lastNeighboured              atomic.Pointer[proof.Hash]
	refunds                      atomic.Pointer[rate.Limiter] // nil until it has had one
	overshoot                    atomic.Pointer[rate.Limiter] // nil until a stream of its has been far over its rate
	connections, streams, audits atomic.Int32
	// streamWantedAt is when it was last refused a stream for its own limit, unless one has ended since.
	streamWantedAt atomic.Pointer[time.Time]
}

// limits is immutable, though its limiters count. Without a rate, no request is counted.
type limits struct {
	// holder is the name of its token or maker, for the metrics.
	holder  string
	revoked bool
	// Its own, and those that it shares with its maker's other devices or with other
	// addresses. A nil one is no limit.
	own, shared allowance
	// refusals is how often it may be refused before it is hung up on.
	refusals *rate.Limiter
	// unauthorized is what it is told of something that it has no right to.
	unauthorized                 *pb.Failure
	connections, streams, audits int
}

// allowance is how often a caller may ask, spend, and be shown another state by a lookup.
type allowance struct{ rate, quota, neighbours *rate.Limiter }

func (a allowance) forbidsSpends() bool { return a.quota != nil && a.quota.Burst() == 0 }

func (l *limits) maySpend() bool { return !l.own.forbidsSpends() && !l.shared.forbidsSpends() }

func allows(l *rate.Limiter, now time.Time) bool { return l == nil || l.AllowN(now, 1) }

// Anonymous reports whether the caller is only an address.
func (c *Caller) Anonymous() bool { return c.anonymous }

// MaySpend reports whether the caller has that right.
func (c *Caller) MaySpend() bool { return c.limits.Load().maySpend() }

// floodRate is the requests a second that take over 2 Gbit/s.
const floodRate = 100_000

// MayFlood reports whether its operator lets the caller's token or maker send all that a gateway can take.
func (c *Caller) MayFlood() bool {
	l := c.limits.Load()
	holders := cmp.Or(l.shared.rate, l.own.rate)
	return !l.revoked && !c.anonymous && (holders == nil || holders.Limit() >= floodRate)
}

// Worth is how many ordinary tokens it would take to send what the caller may, and at least one.
func (c *Caller) Worth() float64 {
	l := c.limits.Load()
	switch {
	case l.own.rate != nil:
		return max(1, float64(l.own.rate.Limit())/DefaultTokenRate)
	case l.revoked:
		return 1
	}
	return math.Inf(1)
}

// Device reports whether the caller is one of a maker's devices.
func (c *Caller) Device() bool { return c.device != nil }

// Admit counts one request, or says why it is refused. On a stream, [StreamToken.Check] comes first.
func (c *Caller) Admit(spend bool) *pb.Failure {
	l := c.limits.Load()
	if l.own.rate == nil && !l.revoked {
		return nil
	}
	now := time.Now()
	// Its own limits come first, so that a flood does not use up what is shared.
	switch {
	case l.revoked || (spend && !l.maySpend()):
		return c.Refuse(l.unauthorized)
	case !allows(l.own.rate, now):
		c.countOwnLimit("rate")
		return c.Refuse(OverRate)
	case spend && !allows(l.own.quota, now):
		c.countOwnLimit("quota")
		return overQuota
	case !allows(l.shared.rate, now):
		limitedTotal.WithLabelValues(l.holder, "rate").Inc()
		return OverRate
	case spend && !allows(l.shared.quota, now):
		limitedTotal.WithLabelValues(l.holder, "quota").Inc()
		return overQuota
	}
	return nil
}

// countOwnLimit tells one device's or address's limit from that of all of them.
func (c *Caller) countOwnLimit(limit string) {
	switch {
	case c.device != nil:
		limit = "device_" + limit
		c.device.maker.logLimited(c.device.id)
	case c.anonymous:
		limit = "address_" + limit
	}
	limitedTotal.WithLabelValues(c.limits.Load().holder, limit).Inc()
}

// Refuse counts a refusal that is the caller's own fault. It returns why, or
// Flooding once there have been too many: a refusal costs the gateway more than
// its request cost the caller, so they cannot be handed out without end.
func (c *Caller) Refuse(why *pb.Failure) *pb.Failure { return c.refuseN(why, 1) }

func (c *Caller) refuseN(why *pb.Failure, requests int) *pb.Failure {
	if refusals := c.limits.Load().refusals; refusals == nil || refusals.AllowN(time.Now(), requests) {
		return why
	}
	return Flooding
}

// oldAfter is how long after its spend a lookup is likely to need the disk. A state of the genesis needs it from the start.
const oldAfter = 1000 * time.Second

// retriedFor is how long after its spend a repeat is taken for a retry, and not a replay. When proofs
// are late, honest clients send many. To count those would get their new spends refused just as the backlog clears.
const retriedFor = 10 * time.Second

// Note learns from a reply whether the caller's request was a waste of the shard's time, or is to be refunded.
func (c *Caller) Note(r dispatch.Reply) {
	var wasted bool
	switch {
	case r.Outcome == pb.Outcome_OUTCOME_CERTIFIED || r.Outcome == pb.Outcome_OUTCOME_CONFLICT:
		if r.Accepted.Deadline == 0 { // it was bound before it came
			round, _ := spentIn(r.ID, r.Proof)
			wasted = round == 0 || r.Evidence.LongAfter(round, retriedFor)
		}
	case r.Outcome == pb.Outcome_OUTCOME_PROOF:
		round, spent := spentIn(r.ID, r.Proof)
		wasted = spent && (round == 0 || r.Evidence.LongAfter(round, oldAfter))
	case r.Failure.GetRefusal() == pb.Refusal_REFUSAL_INVALID:
		wasted = true
	default:
		c.refund(&r)
		return
	}
	c.Account.Note(r.Lookup, wasted)
}

// MayAudit returns why the caller may not, or nil.
func (c *Caller) MayAudit() error {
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

// BeginAudit counts an audit, and reports whether the caller may run one more. Either way, call EndAudit.
func (c *Caller) BeginAudit() bool { return int(c.audits.Add(1)) <= c.limits.Load().audits }

// EndAudit undoes BeginAudit.
func (c *Caller) EndAudit() { c.audits.Add(-1) }

// TakeConnection counts a connection as the caller's, unless it or its maker has all
// that it may. Only one goroutine at a time may call it.
func (c *Caller) TakeConnection() bool {
	if int(c.connections.Load()) >= c.limits.Load().connections {
		return false
	}
	if c.device != nil && c.device.maker.connections.Load() >= maxMakerConnections {
		return false
	}
	c.countConnections(1)
	return true
}

// ReturnConnection undoes TakeConnection.
func (c *Caller) ReturnConnection() { c.countConnections(-1) }

func (c *Caller) countConnections(change int32) {
	c.connections.Add(change)
	if c.device != nil {
		c.device.maker.connections.Add(change)
	}
}

// revoke refuses everything from now on, on streams that are already open too.
func (c *Caller) revoke() {
	c.limits.Store(&limits{revoked: true, unauthorized: needsToken, refusals: refusalsFor(nil, 0)})
}

// retune returns old if its settings are these, so that a reload refills only what it changes.
func retune(old *rate.Limiter, perSecond float64, burst int) *rate.Limiter {
	if old != nil && old.Limit() == rate.Limit(perSecond) && old.Burst() == burst {
		return old
	}
	return rate.NewLimiter(rate.Limit(perSecond), burst)
}

// retuneQuota carries over what has been used, or lowering a quota would let its holder spend more.
func retuneQuota(old *rate.Limiter, quota int) *rate.Limiter {
	renewed := retune(old, float64(quota)/secondsADay, quota)
	if old != nil && renewed != old {
		renewed.AllowN(time.Now(), min(old.Burst()-int(old.Tokens()), quota))
	}
	return renewed
}

// retuned returns the allowance for these settings, with as much of a as fits them.
func (a allowance) retuned(perSecond float64, burst, quota int) allowance {
	return allowance{
		rate:       retune(a.rate, perSecond, burst),
		quota:      retuneQuota(a.quota, quota),
		neighbours: retune(a.neighbours, perSecond/neighbourShare, spareNeighbours+burst/neighbourShare),
	}
}

// refusalsFor lets a caller be refused four times as often as it may be served,
// and save up ten seconds of that.
func refusalsFor(old *rate.Limiter, served float64) *rate.Limiter {
	perSecond := max(4*served, 200)
	return retune(old, perSecond, int(10*perSecond))
}
