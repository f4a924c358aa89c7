package voucher

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// A phone's token earns two requests a second and saves up 100, which a large payment needs to be checked in time.
// So Sync takes half of them at once, and goes on at that rate, unless the token proves to be a faster one.
const (
	phoneRate, syncBurst = 2, 50
	leastBundle          = 4
	// A gateway cuts off a caller that is refused for long at over four times its rate, so probes are far apart.
	slowFor, fastFor = 15 * time.Second, time.Minute
	// slowWait is the longest wait that a client reports. A token that must wait less for a full bundle soon earns any burst back.
	slowWait = 2 * time.Second
)

// allowance is what Sync may take of the token's requests.
type allowance struct {
	left *rate.Limiter

	mu      sync.Mutex
	fast    bool
	expires time.Time // of that finding
}

func newAllowance() *allowance { return &allowance{left: rate.NewLimiter(phoneRate, syncBurst)} }

// await returns how many of some lookups may be made, once that is any.
func (a *allowance) await(ctx context.Context, c *client.Client, wanted int) int {
	for {
		if left := int(a.left.Tokens()); left >= min(wanted, leastBundle) && !a.knownFast() {
			return min(left, wanted)
		}
		if a.isFast(ctx, c) || !pause(ctx, leastWait) {
			return wanted
		}
	}
}

// use notes lookups that were served. A refusal is free.
func (a *allowance) use(count int) {
	a.left.AllowN(time.Now(), min(count, int(a.left.Tokens())))
}

func (a *allowance) knownFast() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.fast && time.Now().Before(a.expires)
}

// isFast asks for a full bundle, as no gateway says what a token's limits are. With
// the allowance used up a phone cannot afford one, and is refused at no cost to it.
func (a *allowance) isFast(ctx context.Context, c *client.Client) bool {
	a.mu.Lock()
	fast, known := a.fast, time.Now().Before(a.expires)
	a.mu.Unlock()
	if known {
		return fast
	}
	fast, lasts := true, fastFor
	_, _, _ = c.ProveWith(ctx, slices.Repeat([]proof.Hash{madeUpState()}, proof.MaxBundleStates), client.ProveOptions{
		GiveUp: func(why client.Refusal, _ string, wait time.Duration) bool {
			if why == client.RateLimited && wait >= slowWait {
				fast, lasts = false, slowFor
			}
			return true
		},
	})
	if ctx.Err() == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.fast, a.expires = fast, time.Now().Add(lasts)
	}
	return fast
}
