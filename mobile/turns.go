package mobile

import (
	"context"
	"time"
)

// Waiter is the app's screen for a wait in line.
type Waiter interface {
	// OnWait is told how many more milliseconds the wait should take. It is called on the thread that waits.
	OnWait(expectedMs int64)
}

// SetWaiter has waiter told of each wait for a turn, in AwaitTurn or in a payment that finds no room. It may be null.
func (c *Client) SetWaiter(waiter Waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiter = waiter
}

func (c *Client) tellWait(expected time.Duration) {
	c.mu.Lock()
	waiter := c.waiter
	c.mu.Unlock()
	if waiter != nil {
		waiter.OnWait(expected.Milliseconds())
	}
}

// AwaitTurn waits in line for up to so many seconds. Call it just before a payment that can wait, as in a sale.
// If the line is longer than that, it fails at once with the kind no_turn. Nothing has been sent then.
func (c *Client) AwaitTurn(seconds int32) error {
	ctx, cancel := context.WithTimeout(c.context(), time.Duration(seconds)*time.Second)
	defer cancel()
	return labelled(c.client.AwaitTurn(ctx))
}
