package machine

import (
	"sync/atomic"
	"time"
)

// Settings are the same for all of a client's requests.
type Settings struct {
	Gateways int
	Round    time.Duration
	// RetryOverloaded also retries the refusals Overloaded and RateLimited. A stream waits for its token's rate without it.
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
	throttles []throttles // by gateway
	current   atomic.Int32
	budget    budget
	pace      pace
	// Of answers that wait for a round, and of those that do not.
	lateRounds, lateLookups lateness
	// blockedUntil is the Time until which datagrams are taken to be blocked.
	blockedUntil atomic.Int64
	// answeredAt is the Time of the latest final answer that verified.
	answeredAt atomic.Int64
}

// NewClient returns a client that starts at gateway 0, its home.
func NewClient(s Settings) *Client {
	return &Client{Settings: s, throttles: make([]throttles, s.Gateways)}
}

// Current returns the gateway at which requests start.
func (c *Client) Current() int { return int(c.current.Load()) }

// Move changes that gateway, and reports whether it was still from. So many
// requests that meet one failure move the client once.
func (c *Client) Move(from, to int) bool {
	return c.current.CompareAndSwap(int32(from), int32(to%c.Gateways))
}
