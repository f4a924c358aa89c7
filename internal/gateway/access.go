package gateway

import (
	"fmt"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// addressBuckets bounds the memory for callers without a token. Addresses share
// a bucket by a keyed hash, so that nobody can choose whose to share.
const addressBuckets = 1 << 16

// access decides who is calling, and gives each caller the limits of the tokens file.
//
// Every right comes from something that the file says. So a file that is missing
// or broken gives none, and where a caller connects from gives none either.
type access struct {
	seed maphash.Seed
	// callLife is how long a caller's budget expects its calls to wait, at worst.
	callLife                  time.Duration
	streams, anonymousStreams atomic.Int32
	memory, anonymousMemory   budget
	file                      watchedFile // belongs to reload

	mu     sync.RWMutex
	public bool // it listens off loopback
	policy *policy
	// unauthorized is needsToken, or noTokens while the file is missing or broken.
	unauthorized *pb.Failure
	tokens       map[proof.Hash]*caller
	addresses    map[uint64]*caller
	everyone     caller // the only caller of an open network
	// Shared by all addresses.
	anonymousRate, anonymousQuota, anonymousNeighbours *rate.Limiter
}

func newAccess(path string, t dispatch.Timing) (*access, error) {
	a := &access{
		seed: maphash.MakeSeed(), callLife: t.UnacceptedLife, file: watchedFile{path: path},
		addresses: map[uint64]*caller{}, policy: closedPolicy(), unauthorized: noTokens,
	}
	a.memory.limit.Store(maxMemory)
	a.anonymousMemory.parent = &a.memory
	a.everyone.memory.parent = &a.memory
	a.everyone.memory.limit.Store(maxMemory)
	a.apply()
	return a, a.reload()
}

func (a *access) goPublic() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.public = true
	a.apply()
}

func (a *access) hasFile() bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.unauthorized != noTokens
}

// isOpen reports whether anyone may do anything. The caller holds mu.
func (a *access) isOpen() bool { return a.policy.Open && !a.public }

// reload is called from one goroutine at a time. If the file has gone or is
// broken, callers without a token can no longer spend. The tokens already read
// stay, or a file caught in the middle of a copy would stop every shop.
func (a *access) reload() error {
	changed, err := a.file.refresh()
	if !changed && err == nil {
		return nil
	}
	var p *policy
	if err == nil {
		p, err = parsePolicy(a.file.data)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		a.policy.Open, a.policy.Anonymous.Quota, a.unauthorized = false, 0, noTokens
		a.apply()
		return fmt.Errorf("%s: %w", a.file.path, err)
	}
	a.policy, a.unauthorized = p, needsToken
	a.apply()
	return nil
}

// apply gives every caller its limits under the present policy. The caller holds mu.
func (a *access) apply() {
	tokens := map[proof.Hash]*caller{}
	for _, t := range a.policy.Tokens {
		c := a.tokens[t.Hash]
		if c == nil {
			c = &caller{memory: budget{parent: &a.memory}}
		}
		a.limitToken(c, t)
		tokens[t.Hash] = c
	}
	for hash, c := range a.tokens {
		if tokens[hash] == nil {
			c.revoke()
		}
	}
	a.tokens = tokens

	n := a.policy.Anonymous
	burst := int(2 * n.TotalRate)
	a.anonymousRate = retune(a.anonymousRate, n.TotalRate, burst)
	a.anonymousNeighbours = neighboursFor(a.anonymousNeighbours, n.TotalRate, burst)
	a.anonymousQuota = daily(a.anonymousQuota, n.Quota)
	a.anonymousMemory.limit.Store(min(max(minAnonymousMemory, int64(burst)*callCost), maxMemory/2))
	for _, c := range a.addresses {
		a.limitAddress(c)
	}

	if a.isOpen() {
		a.everyone.limits.Store(&limits{connections: maxConnections, streams: maxStreams, audits: maxAudits})
	} else {
		a.everyone.revoke()
	}
}

func (a *access) limitToken(c *caller, t Token) {
	l, calls := a.resize(c, t.Rate, t.Burst, t.Streams)
	l.quota = daily(l.quota, t.Quota)
	l.unauthorized = needsToken
	// Over HTTP/1.1, each call and each stream has a connection of its own.
	l.connections = min(calls, maxTokenConnections) + l.streams
	if t.Audit {
		l.audits, l.neighbours = maxTokenAudits, nil
	}
	c.limits.Store(l)
}

func (a *access) limitAddress(c *caller) {
	n := a.policy.Anonymous
	l, _ := a.resize(c, n.Rate, n.Burst, n.Streams)
	l.shared, l.sharedNeighbours, l.quota = a.anonymousRate, a.anonymousNeighbours, a.anonymousQuota
	l.unauthorized = a.unauthorized
	c.limits.Store(l)
}

// resize gives c the budget that its rate and streams need, so that a caller who
// keeps to those does not meet it. It returns the start of c's new limits, and
// how many calls it may be expected to have waiting.
func (a *access) resize(c *caller, perSecond float64, burst, streams int) (l *limits, calls int) {
	old := c.limits.Load()
	if old == nil {
		old = &limits{}
	}
	l = &limits{
		rate:       retune(old.rate, perSecond, burst),
		refusals:   refusalsFor(old.refusals, perSecond),
		neighbours: neighboursFor(old.neighbours, perSecond, burst),
		quota:      old.quota,
		streams:    min(streams, maxStreams),
	}
	calls = int(min(float64(burst)+perSecond*a.callLife.Seconds(), maxPending))
	bytes := minCallerMemory + int64(calls)*callCost + int64(l.streams)*(callCost+messageCost+fairBacklog)
	c.memory.limit.Store(min(bytes, maxMemory*3/4))
	return l, calls
}

// identify returns who answers for a request. For a token that the tokens file
// does not list, that is its address.
func (a *access) identify(token string, address netip.Addr) (c *caller, unknownToken bool) {
	a.mu.RLock()
	switch {
	case a.isOpen():
		c = &a.everyone
	case token != "":
		c = a.tokens[hashSecret(token)]
		// Without the file it may be a good one, and the refusal of a spend says so.
		unknownToken = c == nil && a.unauthorized != noTokens
	}
	a.mu.RUnlock()
	if c != nil {
		return c, false
	}
	bucket := maphash.Comparable(a.seed, address) % addressBuckets
	a.mu.Lock()
	defer a.mu.Unlock()
	c = a.addresses[bucket]
	if c == nil {
		c = &caller{anonymous: true, memory: budget{parent: &a.anonymousMemory}}
		a.limitAddress(c)
		a.addresses[bucket] = c
	}
	return c, unknownToken
}

// openStream counts a stream, if there is room. Callers without a token get at most a quarter of it.
func (a *access) openStream(c *caller) bool {
	all := a.streams.Add(1)
	room := int(c.streams.Add(1)) <= c.limits.Load().streams && all <= maxStreams
	if c.anonymous && a.anonymousStreams.Add(1) > maxStreams/4 {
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
	if c.anonymous {
		a.anonymousStreams.Add(-1)
	}
	openStreams.Dec()
}
