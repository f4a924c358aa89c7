package promises

import (
	"runtime"
	"sync"
	"time"
)

// Options say what is known about a record.
type Options struct {
	// Complete says that the record holds every spend ever sent to the network.
	// Each round's leaf count is then checked and, from an empty genesis, the root.
	Complete bool
	// Pauses are the times when more than two certifiers were down.
	Pauses []Window
	// ClockSkew is how far the clients' clocks may be from the committee's.
	ClockSkew time.Duration
	// GatewaysLost says that a client may have lost its gateway while a shard
	// was down. Its spend can then expire unannounced, and be admitted afresh.
	GatewaysLost bool
	// Losses are the shards that lost every replica, and were recovered.
	Losses []Loss
	// Outages are when shards were down. Only then may their accepted spends expire.
	Outages []Outage
	// AllowKnown counts the rules in KnownBroken apart, so that they fail no record.
	AllowKnown bool
	// TrustFresh skips the signatures of the spends that bench calls fresh.
	TrustFresh bool
	// Subtrees, from 1 to 256, limits the check to states whose first byte is
	// below it. Zero is all.
	Subtrees int
}

// Window is a stretch of time.
type Window struct{ From, To time.Time }

// holds reports whether both instants, in Unix microseconds, are well inside w.
func (w Window) holds(first, last int64, skew time.Duration) bool {
	return first > w.From.Add(skew).UnixMicro() && last < w.To.Add(-skew).UnixMicro()
}

// Checker gathers a record. Read may be called concurrently, and Finish once after.
type Checker struct {
	network *Network
	options Options
	parts   [256]part // by a state's first byte

	mu          sync.Mutex
	headers     map[uint64]header
	checkpoints map[string]checkpoint // distinct ones, to verify once all handovers are known
	handovers   [][]byte
	seenAt      map[uint64]int64 // when a client first held each round's certificate
	log         acceptedLog

	reportMu sync.Mutex
	report   Report
}

// New returns a checker with an empty record.
func New(network *Network, options Options) *Checker {
	if options.Subtrees == 0 {
		options.Subtrees = len(Checker{}.parts)
	}
	c := &Checker{
		network: network, options: options,
		headers: map[uint64]header{}, checkpoints: map[string]checkpoint{}, seenAt: map[uint64]int64{},
		log: acceptedLog{
			entries: map[position]*entry{}, promisedAt: map[uint64]int64{}, tooLateAt: map[uint64]int64{}, longestWait: map[cohort]wait{},
		},
		report: Report{Broken: map[Rule]int{}, Known: map[Rule]int{}, Outcomes: map[string]int{}, Missed: map[uint64]int{}, Examples: []string{}},
	}
	for i := range c.parts {
		c.parts[i] = part{states: map[Hash]state{}, offers: map[Hash][]offer{}, denials: map[Hash][]denial{}}
	}
	return c
}

// noteCheckpoint records a checkpoint from a client or a gateway.
func (c *Checker) noteCheckpoint(raw []byte) (header, bool) {
	p, err := parseCheckpoint(raw)
	if err != nil {
		c.broke(Certificate, "a checkpoint cannot be read: %v", err)
		return header{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, seen := c.checkpoints[string(raw)]; !seen {
		c.checkpoints[string(raw)] = p
		c.noteHeader(p.header)
	}
	return p.header, true
}

// noteHeader needs mu.
func (c *Checker) noteHeader(h header) {
	if known, ok := c.headers[h.Round]; !ok {
		c.headers[h.Round] = h
	} else if known != h {
		c.broke(Fork, "round %d has the headers %v and %v, with roots %v and %v", h.Round, known.hash(), h.hash(), known.Root, h.Root)
	}
}

// each runs work for 0 to n-1, on all cores.
func each(n int, work func(i int)) {
	var wg sync.WaitGroup
	workers := min(n, runtime.GOMAXPROCS(0))
	for w := range workers {
		wg.Go(func() {
			for i := w; i < n; i += workers {
				work(i)
			}
		})
	}
	wg.Wait()
}

func keepEarliest[K comparable](times map[K]int64, key K, at int64) {
	if known, ok := times[key]; !ok || at < known {
		times[key] = at
	}
}
