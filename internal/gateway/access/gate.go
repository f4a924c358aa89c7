// Package access decides who is calling a gateway, and holds each caller to the
// limits of the tokens file. A caller is a token (tokens.go), a device whose token
// a wallet maker has signed (makers.go, devices.go), or else an address.
//
// Every right comes from something that the file says. So a file that is missing
// or broken gives none, and where a caller connects from gives none either.
package access

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

// Bounds on all callers together, and on one.
const (
	MaxConnections      = 1 << 16
	maxTokenConnections = MaxConnections / 4 // beyond those of its streams
	maxMakerConnections = MaxConnections * 3 / 4
	maxStreams          = 1 << 15 // of every kind
	MaxAudits           = 8
	maxTokenAudits      = 2
)

// addressBuckets bounds the memory for callers without a token. Addresses share
// a bucket by a keyed hash, so that nobody can choose whose to share.
const addressBuckets = 1 << 16

// Gate knows the callers. It is safe for concurrent use.
type Gate struct {
	// Memory is what all of them hold.
	Memory Budget

	log      *slog.Logger
	seed     maphash.Seed
	audience string // of its device tokens
	// callLife is how long a caller's budget expects its calls to wait, at worst.
	callLife                                 time.Duration
	streams, anonymousStreams, deviceStreams atomic.Int32
	anonymousMemory                          Budget
	anonymousGroup                           admission.Group
	file                                     watchedFile // belongs to Reload
	unsettled                                atomic.Bool // the next Reload must judge the file, even if that is the same
	devices                                  deviceTable
	checker                                  checker
	version                                  atomic.Uint64 // counts the policies that have been applied

	sizing sync.Mutex // of makers' budgets

	mu     sync.RWMutex
	public bool // it listens off loopback
	policy *policy
	// unauthorized is needsToken, or noTokens while the file is missing or broken.
	unauthorized *pb.Failure
	closedBy     error // why the tokens were dropped, if they were
	tokens       map[proof.Hash]*Caller
	makers       map[string]*maker
	makerKeys    map[string]makerKey // by KeyID
	addresses    map[uint64]*Caller
	anonymous    allowance // shared by all addresses
	everyone     Caller    // the only caller of an open network
}

// New reads a tokens file, which may be missing. A call may wait for up to callLife.
// memory is the process's in bytes, or 0 if that is not known.
func New(path string, network proof.Hash, callLife time.Duration, memory int64, log *slog.Logger) (*Gate, error) {
	g := &Gate{
		log: log, audience: Audience(network), seed: maphash.MakeSeed(), callLife: callLife, file: watchedFile{path: path}, devices: newDeviceTable(),
		addresses: map[uint64]*Caller{}, policy: closedPolicy(), unauthorized: noTokens,
	}
	budget := int64(MaxMemory)
	if memory > 0 {
		budget = min(budget, memory/2) // the rest is for connections and garbage
	}
	g.Memory.limit.Store(budget)
	g.anonymousMemory.parent = &g.Memory
	g.everyone.Memory.parent = &g.Memory
	g.everyone.Memory.limit.Store(budget)
	g.apply()
	return g, g.Reload()
}

// GoPublic says that strangers can reach the gateway, which can then not be open.
func (g *Gate) GoPublic() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.public = true
	g.apply()
}

// HasFile reports whether the tokens file could be read.
func (g *Gate) HasFile() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.unauthorized != noTokens
}

// Closed reports whether it honours no token, as the tokens file is missing or cannot be used.
func (g *Gate) Closed() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.closedBy != nil
}

// isOpen reports whether anyone may do anything. The caller holds mu.
func (g *Gate) isOpen() bool { return g.policy.Open && !g.public }

// Problem is empty unless the tokens file is there, and has closed the gateway. Anyone may be told it.
func (g *Gate) Problem() string {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.closedBy == nil || errors.Is(g.closedBy, fs.ErrNotExist) {
		return ""
	}
	return "it cannot use its tokens.json, so it honours no token; its log says what to mend"
}

// Lapse closes the gate while a Reload hangs. The next that ends opens it again.
func (g *Gate) Lapse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.policy, g.unauthorized, g.closedBy = closedPolicy(), noTokens, os.ErrDeadlineExceeded
	g.apply()
	g.unsettled.Store(true)
}

// Reload is called from one goroutine at a time. If the file has gone, cannot be read or is broken,
// nobody can spend: the edit that broke it may have been a revocation. A broken file
// may also have been caught in the middle of a copy, so the tokens last until the next call.
func (g *Gate) Reload() error {
	changed, err := g.file.refresh()
	if !changed && err == nil && !g.unsettled.Load() {
		return nil
	}
	var p *policy
	read := err == nil
	if read {
		p, err = parsePolicy(g.file.data)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.apply()
	reprieved := read && err != nil && g.unauthorized != noTokens
	g.unsettled.Store(reprieved)
	if err == nil {
		g.policy, g.unauthorized, g.closedBy = p, needsToken, nil
		return nil
	}
	g.policy.Open, g.policy.Anonymous.Quota, g.unauthorized = false, 0, noTokens
	if reprieved {
		return nil
	}
	g.policy.Tokens, g.policy.Makers, g.closedBy = nil, nil, err
	return fmt.Errorf("%s: %w", g.file.path, err)
}

// apply gives every caller its limits under the present policy. The caller holds mu.
func (g *Gate) apply() {
	defer g.version.Add(1)
	tokens := map[proof.Hash]*Caller{}
	for _, t := range g.policy.Tokens {
		c := g.tokens[t.Hash]
		if c == nil {
			c = &Caller{Memory: Budget{parent: &g.Memory}}
		}
		g.limitToken(c, t)
		tokens[t.Hash] = c
	}
	for hash, c := range g.tokens {
		if tokens[hash] == nil {
			c.revoke()
		}
	}
	g.tokens = tokens
	g.applyMakers()

	n := g.policy.Anonymous
	burst := int(2 * n.TotalRate)
	g.anonymous = g.anonymous.retuned(n.TotalRate, burst, n.Quota)
	g.anonymousMemory.limit.Store(min(max(minAnonymousMemory, int64(burst)*CallCost), g.Memory.limit.Load()/2))
	for _, c := range g.addresses {
		g.limitAddress(c)
	}

	if g.isOpen() {
		g.everyone.limits.Store(&limits{connections: MaxConnections, streams: maxStreams, audits: MaxAudits})
	} else {
		g.everyone.revoke()
	}
}

func (g *Gate) limitToken(c *Caller, t Token) {
	l := g.resize(c, t.Rate, t.Burst, t.Quota, t.Streams)
	l.holder, l.unauthorized = t.Name, needsToken
	// Over HTTP/1.1, each call and each stream has a connection of its own.
	l.connections = min(g.callsFor(t.Rate, t.Burst), maxTokenConnections) + l.streams
	if t.Audit {
		l.audits, l.own.neighbours = maxTokenAudits, nil
	}
	c.limits.Store(l)
}

func (g *Gate) limitAddress(c *Caller) {
	n := g.policy.Anonymous
	l := g.resize(c, n.Rate, n.Burst, 0, n.Streams)
	l.own.quota = nil // they have one between them
	l.holder, l.shared, l.unauthorized = anonymousHolder, g.anonymous, g.unauthorized
	c.limits.Store(l)
}

// resize gives c the budget that its rate and streams need, so that a caller who
// keeps to those does not meet it. It returns the start of c's new limits.
func (g *Gate) resize(c *Caller, perSecond float64, burst, quota, streams int) *limits {
	old := c.limits.Load()
	if old == nil {
		old = &limits{}
	}
	l := &limits{
		own:      old.own.retuned(perSecond, burst, quota),
		refusals: refusalsFor(old.refusals, perSecond),
		streams:  min(streams, maxStreams),
	}
	c.Memory.limit.Store(g.budgetFor(g.callsFor(perSecond, burst), l.streams))
	return l
}

// callsFor returns how many calls a caller with this rate may be expected to have waiting.
func (g *Gate) callsFor(perSecond float64, burst int) int {
	return int(min(float64(burst)+perSecond*g.callLife.Seconds(), MaxMemory/CallCost))
}

func (g *Gate) addressee(address netip.Addr) *Caller {
	bucket := maphash.Comparable(g.seed, address) % addressBuckets
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.addresses[bucket]
	if c == nil {
		c = &Caller{anonymous: true, Memory: Budget{parent: &g.anonymousMemory}}
		c.Account.Group = &g.anonymousGroup
		g.limitAddress(c)
		g.addresses[bucket] = c
	}
	return c
}

// OpenStream counts a stream, if there is room. Devices and callers without a token
// get at most a quarter of it each, so that there is always room for terminals. Their streams
// also leave a quarter of the memory that they share, so that there is always room for calls.
func (g *Gate) OpenStream(c *Caller) bool {
	all := g.streams.Add(1)
	ownRoom := int(c.streams.Add(1)) <= c.limits.Load().streams
	room := ownRoom && all <= maxStreams
	if c.device != nil {
		g.sizeMaker(c.device.maker, 1)
	}
	if group := g.groupStreams(c); group != nil && (group.Add(1) > maxStreams/4 || c.Memory.parent.Used() > 0.75) {
		room = false
	}
	openStreams.Inc()
	if !room {
		g.CloseStream(c)
	}
	if !ownRoom {
		c.streamWantedAt.Store(new(time.Now()))
	}
	return room
}

// CloseStream undoes OpenStream.
func (g *Gate) CloseStream(c *Caller) {
	g.streams.Add(-1)
	c.streams.Add(-1)
	c.streamWantedAt.Store(nil)
	if c.device != nil {
		g.sizeMaker(c.device.maker, -1)
	}
	if group := g.groupStreams(c); group != nil {
		group.Add(-1)
	}
	openStreams.Dec()
}

func (g *Gate) groupStreams(c *Caller) *atomic.Int32 {
	switch {
	case c.anonymous:
		return &g.anonymousStreams
	case c.device != nil:
		return &g.deviceStreams
	}
	return nil
}

// Streams returns how many are open.
func (g *Gate) Streams() int { return int(g.streams.Load()) }
