package gateway

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// addressBuckets bounds the memory for callers without a token. Addresses share
// a bucket by a keyed hash, so that nobody can choose whose to share.
const addressBuckets = 1 << 16

// caller is a token, or an address that shows none. It outlives reloads of the
// tokens file, which change only its limits.
type caller struct {
	limits  atomic.Pointer[limits]
	streams atomic.Int32
}

// limits is immutable, though its limiters count. The zero value limits nothing.
type limits struct {
	revoked             bool
	rate, shared, quota *rate.Limiter
	streams             int
}

// admit counts one request, or says why it is refused.
func (c *caller) admit(spend bool, at instant) *pb.Failure {
	l := c.limits.Load()
	if l.rate == nil && !l.revoked {
		return nil
	}
	// The caller's own rate comes first, so that a flood does not use up what is shared.
	switch now := processStart.Add(at); {
	case l.revoked || (spend && l.quota.Burst() == 0):
		return needsToken
	case !l.rate.AllowN(now, 1) || (l.shared != nil && !l.shared.AllowN(now, 1)):
		return overRate
	case spend && !l.quota.AllowN(now, 1):
		return overQuota
	}
	return nil
}

// access decides who is calling.
type access struct {
	seed             maphash.Seed
	streams          atomic.Int32
	anonymousStreams atomic.Int32

	mu        sync.RWMutex
	file      watchedFile
	public    bool    // it listens off loopback
	policy    *policy // nil until there is a file
	tokens    map[proof.Hash]*caller
	addresses map[uint64]*caller
	anonymous Anonymous
	// Shared by all addresses.
	anonymousRate, anonymousQuota *rate.Limiter
	unlimited                     caller
}

func newAccess(path string) (*access, error) {
	a := &access{seed: maphash.MakeSeed(), file: watchedFile{path: path}, addresses: map[uint64]*caller{}}
	a.unlimited.limits.Store(&limits{streams: maxStreams})
	a.setAnonymous(DefaultAnonymous)
	return a, a.reload()
}

func (a *access) goPublic() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.public = true
}

// reload is called from one goroutine at a time.
func (a *access) reload() error {
	if changed, err := a.file.refresh(); !changed {
		return err
	}
	p, err := parsePolicy(a.file.data)
	if err != nil {
		return fmt.Errorf("%s: %w", a.file.path, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	tokens := map[proof.Hash]*caller{}
	for _, t := range p.Tokens {
		c, old := a.tokens[t.Hash], &limits{}
		if c == nil {
			c = &caller{}
		} else {
			old = c.limits.Load()
		}
		c.limits.Store(&limits{rate: retune(old.rate, t.Rate, t.Burst), quota: daily(old.quota, t.Quota), streams: t.Streams})
		tokens[t.Hash] = c
	}
	for hash, c := range a.tokens {
		if tokens[hash] == nil {
			c.limits.Store(&limits{revoked: true})
		}
	}
	a.policy, a.tokens = p, tokens
	a.setAnonymous(p.Anonymous)
	a.unlimited.limits.Store(&limits{revoked: true}) // for streams that are already open
	return nil
}

func (a *access) setAnonymous(n Anonymous) {
	a.anonymous = n
	a.anonymousRate = retune(a.anonymousRate, n.TotalRate, int(2*n.TotalRate))
	a.anonymousQuota = daily(a.anonymousQuota, n.Quota)
	for _, c := range a.addresses {
		a.limitAddress(c, c.limits.Load().rate)
	}
}

func (a *access) limitAddress(c *caller, old *rate.Limiter) {
	n := a.anonymous
	c.limits.Store(&limits{rate: retune(old, n.Rate, n.Burst), shared: a.anonymousRate, quota: a.anonymousQuota, streams: n.Streams})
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

// identify returns nil for a token that the tokens file does not list.
func (a *access) identify(token, remote string) *caller {
	a.mu.RLock()
	c, known := a.tokens[hashSecret(token)], a.policy != nil
	open := !known && !a.public
	a.mu.RUnlock()
	switch {
	case open:
		return &a.unlimited
	case known && token != "":
		return c
	}
	bucket := maphash.Comparable(a.seed, addressOf(remote)) % addressBuckets
	a.mu.Lock()
	defer a.mu.Unlock()
	if c = a.addresses[bucket]; c == nil {
		c = &caller{}
		a.limitAddress(c, nil)
		a.addresses[bucket] = c
	}
	return c
}

// openStream counts a stream, if there is room. Callers without a token get at most a quarter of it.
func (a *access) openStream(c *caller) bool {
	l := c.limits.Load()
	all := a.streams.Add(1)
	room := int(c.streams.Add(1)) <= l.streams && all <= maxStreams
	if l.shared != nil && a.anonymousStreams.Add(1) > maxStreams/4 {
		room = false
	}
	openStreams.Inc()
	if !room {
		a.closeStream(c)
	}
	return room
}

func (a *access) closeStream(c *caller) {
	a.streams.Add(-1)
	c.streams.Add(-1)
	if c.limits.Load().shared != nil {
		a.anonymousStreams.Add(-1)
	}
	openStreams.Dec()
}
