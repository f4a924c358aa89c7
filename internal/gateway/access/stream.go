package access

import (
	"net/netip"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// StreamToken is the token that opened a stream. The stream has the rights that this token has
// now, whatever else its device has shown. It is safe for concurrent use.
type StreamToken struct {
	// Caller pays for the stream, for as long as it lasts.
	Caller *Caller

	gate    *Gate
	token   string
	address netip.Addr

	mu  sync.Mutex
	key proof.PublicKey // that signed a device token
	// The latest review, which holds until the tokens file changes or the token expires.
	reviewed uint64    // the gate's version
	expires  time.Time // zero if it never does, or has
	why      *pb.Failure
	outdated bool
}

// Keep returns the token of a stream that Identify has just found to be c's.
func (g *Gate) Keep(token string, address netip.Addr, c *Caller) *StreamToken {
	t := &StreamToken{Caller: c, gate: g, token: token, address: address}
	t.review(time.Now())
	return t
}

// Check says why the stream's requests are refused, or returns nil. A stream is outdated if
// a new one would be served as another caller. It must then end, so that its client opens that.
func (t *StreamToken) Check() (why *pb.Failure, outdated bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reviewed != t.gate.version.Load() || !t.expires.IsZero() && time.Now().After(t.expires) {
		t.review(time.Now())
	}
	if t.why != nil && t.Caller.device != nil { // its device may have shown a new token
		known := t.gate.devices.find(t.Caller.device.deviceName)
		return t.why, known != nil && known.device.lapsed(time.Now()) == nil
	}
	return t.why, t.outdated
}

func (t *StreamToken) review(now time.Time) {
	t.reviewed, t.expires, t.outdated = t.gate.version.Load(), time.Time{}, false
	if t.Caller.device != nil {
		t.reviewDevice(now)
		return
	}
	v := Visitor{Token: t.token, Address: t.address}
	unchecked := t.gate.recognise(&v, now)
	t.why, t.outdated = v.Refusal, unchecked != nil || v.Caller != t.Caller && !v.Caller.anonymous
	if l := t.Caller.limits.Load(); t.why == nil && l.revoked {
		t.why = l.unauthorized
	}
}

// reviewDevice checks no signature, as the token's was checked when the stream opened.
func (t *StreamToken) reviewDevice(now time.Time) {
	var c *claim
	if c, t.why = t.gate.readClaim(t.token, now); t.why != nil {
		return
	}
	if t.why = c.terms.revocation(c.name.id); t.why != nil {
		return
	}
	if t.key == (proof.PublicKey{}) {
		t.key = c.shown.key
	}
	t.expires, t.outdated = c.shown.expires.Add(clockSkew), c.shown.key != t.key || c.name != t.Caller.device.deviceName
	t.gate.limitDevice(t.Caller, c.terms)
}

// GivesWay reports whether the caller has been refused a stream since a time, and none has yet ended for that.
// It is asked by a stream whose client may have vanished by then, which must end if so.
func (c *Caller) GivesWay(since time.Time) bool {
	wanted := c.streamWantedAt.Load()
	return wanted != nil && wanted.After(since) && c.streamWantedAt.CompareAndSwap(wanted, nil)
}

// maxOvershoot is twice what an SDK's list sends before the first refusal can reach it.
const maxOvershoot = 1 << 14

// AdmitOnStream is Admit, but does not take a list's first burst for a flood. No client is told its rate beforehand.
func (c *Caller) AdmitOnStream(spend bool) *pb.Failure {
	why, l := c.Admit(spend), c.limits.Load()
	if why != Flooding || l.own.rate == nil || spend && !l.maySpend() {
		return why
	}
	overshoot := retune(c.overshoot.Load(), float64(l.own.rate.Limit()), maxOvershoot)
	c.overshoot.Store(overshoot)
	if overshoot.Allow() {
		return OverRate
	}
	return Flooding
}
