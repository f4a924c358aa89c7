package machine

import (
	"sync/atomic"
	"time"
)

// Settings are the same for all of a client's requests.
type Settings struct {
	Gateways int
	Round    time.Duration
	// RetryOverloaded also retries the refusals Overloaded and RateLimited.
	RetryOverloaded bool
	// Random returns a number from 0 up to 1.
	Random func() float64
	// Sent may be shared by many clients.
	Sent *Sent
}

// Client is what the requests of one client, or of one stream, learn from each
// other. It is safe for concurrent use.
type Client struct {
	Settings
	throttles []throttle // one for each gateway
	current   atomic.Int32
	budget    budget
	// blockedUntil is the Time until which datagrams are taken to be blocked.
	blockedUntil atomic.Int64
	// answeredAt is the Time of the latest final answer that verified.
	answeredAt atomic.Int64
}

// NewClient returns a client that starts at gateway 0, its home.
func NewClient(s Settings) *Client {
	return &Client{Settings: s, throttles: make([]throttle, s.Gateways)}
}

// Current returns the gateway at which requests start.
func (c *Client) Current() int { return int(c.current.Load()) }

// Move changes that gateway, and reports whether it was still from. So many
// requests that meet one failure move the client once.
func (c *Client) Move(from, to int) bool {
	return c.current.CompareAndSwap(int32(from), int32(to%c.Gateways))
}

// budget bounds the extra tries that overdue answers cause, so that they cannot feed
// an overload. It starts empty, or a crowd of new clients could double the load.
type budget struct{ credit atomic.Int32 }

const (
	// Each request that ends earns 1, so one in extraTryCost can have an extra try.
	extraTryCost = 32
	maxCredit    = 16 * extraTryCost
)

func (b *budget) earn(amount int32) {
	if b.credit.Load() < maxCredit {
		b.credit.Add(amount)
	}
}

func (b *budget) take() bool {
	if b.credit.Add(-extraTryCost) >= 0 {
		return true
	}
	b.credit.Add(extraTryCost)
	return false
}
