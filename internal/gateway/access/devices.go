package access

import (
	"cmp"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

const (
	// clockSkew is how far a maker's clock may be from the gateway's.
	clockSkew = time.Minute
	// What one device may have open.
	deviceStreams, deviceConnections = 2, 8
)

// maker is what a maker's devices share. It outlives reloads, which change only its terms.
type maker struct {
	terms       atomic.Pointer[terms]
	memory      Budget
	group       admission.Group
	connections atomic.Int32
	streams     int // guarded by the gate's sizing
	log         *slog.Logger
	logging     rate.Sometimes
}

// terms is a maker as the tokens file last listed it. It is immutable. One that was removed has no keys.
type terms struct {
	Maker
	shared  allowance
	revoked map[string]bool
	model   *Caller // a device that has done nothing
}

// makerKey is a key that signs device tokens.
type makerKey struct {
	public proof.PublicKey
	maker  *maker
}

// applyMakers gives every maker its terms under the present policy. The caller holds mu.
func (g *Gate) applyMakers() {
	makers, keys := map[string]*maker{}, map[string]makerKey{}
	for _, listed := range g.policy.Makers {
		m := g.makers[listed.Name]
		if m == nil {
			m = &maker{memory: Budget{parent: &g.Memory}, log: g.log, logging: rate.Sometimes{Interval: time.Minute}}
			m.terms.Store(new(terms))
			for _, limit := range []string{"rate", "quota", "device_rate", "device_quota"} {
				limitedTotal.WithLabelValues(listed.Name, limit) // shows as zero
			}
		}
		t := &terms{listed, m.terms.Load().shared.retuned(listed.Rate, listed.Burst, listed.Quota), map[string]bool{}, &Caller{device: new(device)}}
		g.limitDevice(t.model, t)
		for _, id := range listed.Revoked {
			t.revoked[id] = true
		}
		m.terms.Store(t)
		g.sizeMaker(m, 0)
		makers[listed.Name] = m
		for _, key := range listed.Keys {
			keys[KeyID(key)] = makerKey{key, m}
		}
	}
	for name, m := range g.makers {
		if makers[name] == nil {
			m.terms.Store(new(terms))
		}
	}
	g.makers, g.makerKeys = makers, keys
}

// sizeMaker counts a change in its devices' open streams, and gives it the budget that those and its rate need.
func (g *Gate) sizeMaker(m *maker, streams int) {
	g.sizing.Lock()
	defer g.sizing.Unlock()
	m.streams += streams
	t := m.terms.Load()
	m.memory.limit.Store(g.budgetFor(g.callsFor(t.Rate, t.Burst), m.streams))
}

// logLimited names a device that is over its limit now and then, so that it can be revoked.
func (m *maker) logLimited(device string) {
	m.logging.Do(func() { m.log.Info("a device is over its limit", "maker", m.terms.Load().Name, "device", device) })
}

// device is what a Caller that is one has besides.
type device struct {
	deviceName
	grant atomic.Pointer[grant]
	// limitedBy is the terms that the Caller's limits were made from.
	limitedBy atomic.Pointer[terms]
}

type deviceName struct {
	maker *maker
	id    string
}

// grant is the last token of a device whose signature was checked.
type grant struct {
	hash    proof.Hash
	key     proof.PublicKey
	expires time.Time
}

// lapsed says why the last token that a device showed no longer counts, or returns nil.
func (d *device) lapsed(now time.Time) *pb.Failure {
	t := d.maker.terms.Load()
	return cmp.Or(t.judge(d.grant.Load(), now), t.revocation(d.id))
}

// revocation is told only to a token whose signature is valid, or anyone could ask about any device.
func (t *terms) revocation(device string) *pb.Failure {
	if t.revoked[device] {
		return revokedDevice
	}
	return nil
}

func (t *terms) judge(g *grant, now time.Time) *pb.Failure {
	switch {
	case !slices.Contains(t.Keys, g.key):
		return unknownMaker
	case now.After(g.expires.Add(clockSkew)):
		return expiredDeviceToken
	}
	return nil
}

// claim is a device token that is in order, apart from its signature and any revocation.
type claim struct {
	name   deviceName
	shown  *grant
	terms  *terms
	signed sigcheck.Signed
}

// readClaim makes every check of a device token but those two.
func (g *Gate) readClaim(text string, now time.Time) (*claim, *pb.Failure) {
	token, why := parseDeviceToken(text)
	if why != nil {
		return nil, why
	}
	if !token.isFor(g.audience) {
		return nil, foreignDeviceToken
	}
	g.mu.RLock()
	key, listed := g.makerKeys[token.keyID]
	g.mu.RUnlock()
	if !listed {
		return nil, unknownMaker
	}
	t, shown := key.maker.terms.Load(), &grant{sha256.Sum256(token.text), key.public, token.expires}
	if why := t.judge(shown, now); why != nil {
		return nil, why
	}
	latest := now.Add(clockSkew)
	if token.notBefore.After(latest) || token.expires.Sub(latest) > time.Duration(t.MaxLife)*time.Second {
		return nil, earlyDeviceToken
	}
	signed := sigcheck.Signed{Key: key.public, Message: token.signed, Signature: token.signature}
	return &claim{deviceName{key.maker, token.device}, shown, t, signed}, nil
}

// knownDevice returns the device if it has shown this very token before and is not revoked, or else nil.
func (g *Gate) knownDevice(c *claim) *Caller {
	known := g.devices.find(c.name)
	if known == nil || known.device.grant.Load().hash != c.shown.hash || c.terms.revoked[c.name.id] {
		return nil
	}
	g.limitDevice(known, c.terms)
	return known
}

// grantClaim returns the device of a claim whose signature is valid.
func (g *Gate) grantClaim(c *claim, now time.Time) *Caller {
	known := g.devices.find(c.name)
	if known == nil || known.device.lapsed(now) != nil {
		known = g.devices.add(newDevice(c.name, c.shown, c.terms), now)
	}
	known.device.grant.Store(c.shown)
	g.limitDevice(known, c.terms)
	return known
}

// wholeDevice is one allocation. Most devices are made for one request, and read once more to be forgotten.
type wholeDevice struct {
	caller   Caller // first, for [deviceTable.find]
	device   device
	limits   limits
	limiters [4]rate.Limiter
}

func newDevice(name deviceName, shown *grant, t *terms) *Caller {
	d := &wholeDevice{device: device{deviceName: name}, limits: *t.model.limits.Load()}
	own := &d.limits.own
	for i, l := range [len(d.limiters)]**rate.Limiter{&own.rate, &own.quota, &own.neighbours, &d.limits.refusals} {
		d.limiters[i] = *rate.NewLimiter((*l).Limit(), (*l).Burst())
		*l = &d.limiters[i]
	}
	d.device.grant.Store(shown)
	d.device.limitedBy.Store(t)
	c := &d.caller
	c.device, c.Account.Group, c.Memory.parent = &d.device, &name.maker.group, &name.maker.memory
	c.Memory.limit.Store(t.model.Memory.limit.Load())
	c.limits.Store(&d.limits)
	return c
}

func (g *Gate) limitDevice(c *Caller, t *terms) {
	if c.device.limitedBy.Load() == t {
		return
	}
	l := g.resize(c, t.DeviceRate, t.DeviceBurst, t.DeviceQuota, deviceStreams)
	l.holder, l.shared, l.unauthorized, l.connections = t.Name, t.shared, needsToken, deviceConnections
	c.limits.Store(l)
	c.device.limitedBy.Store(t)
}
