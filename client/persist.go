package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
)

// ErrRefused means that every gateway turned down a read of rounds, or an audit,
// for its arguments or its token.
var ErrRefused = errors.New("refused")

// Bounds on the wait between reads, whatever a gateway asks for.
const minRetryWait, maxRetryWait = 100 * time.Millisecond, 2 * time.Second

// tryTimeout is how long a read waits for one gateway before it tries the next.
func (s *shared) tryTimeout() time.Duration { return 4*time.Second + 2*s.network.RoundLength }

// beginRead holds a call to Options.Timeout, of which its wait for the saved round is a part.
// The caller cancels in any case. It must look at what the client has verified only afterwards.
func (c *Client) beginRead(ctx context.Context) (context.Context, context.CancelFunc, error) {
	endBy := time.Now().Add(c.options.Timeout)
	ctx, cancel := context.WithDeadline(ctx, endBy)
	return ctx, cancel, c.rounds.awaitSaved(ctx, endBy)
}

// read is persist for one answer, and ends at Options.Timeout. No one gateway can use up that time.
func (c *Client) read(ctx context.Context, try attempt) error {
	ctx, cancel, err := c.beginRead(ctx)
	defer cancel()
	if err != nil {
		return err
	}
	return c.persist(ctx, 1, min(c.tryTimeout(), c.timeoutShare()), try)
}

// timeoutShare is the most of Options.Timeout that one gateway may have.
func (c *Client) timeoutShare() time.Duration {
	return c.options.Timeout / time.Duration(min(2, len(c.gateways)))
}

// wholeCall holds a call of several reads to Options.Timeout, if the caller has set that.
func (c *Client) wholeCall(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.patient {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.options.Timeout)
}

type attempt = func(ctx context.Context, g *gateway, progress func()) error

// persist runs try on one gateway after another until it succeeds. It gives up on a gateway after patience without
// progress. It gives up altogether after Options.Timeout without progress, once so many gateways have each made none.
// No one gateway can end it by what it says.
func (c *Client) persist(ctx context.Context, gateways int, patience time.Duration, try attempt) error {
	run := newFailures(time.Now())
	c.route.askAfterHome()
	for turn := c.route.Current(); ; turn = (turn + 1) % len(c.gateways) {
		g := c.gateway(turn)
		tryCtx, cancel := context.WithCancel(ctx)
		watchdog := time.AfterFunc(patience, cancel)
		progressed := time.Time{}
		err := try(tryCtx, g, func() {
			watchdog.Reset(patience)
			progressed = time.Now()
		})
		watchdog.Stop()
		cancel()
		if err == nil {
			return nil
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil && progressed.IsZero() && run.worst != nil {
			return fmt.Errorf("%w (%w)", run.worst, ctx.Err()) // a try that was cut short says less than the one before
		}
		if progressed.IsZero() {
			run.fruitless[g] = true
		} else {
			run = newFailures(progressed)
		}
		run.add(g, err)
		c.route.Move(turn, turn+1)
		if len(run.refused) == len(c.gateways) {
			return fmt.Errorf("%w by %w", ErrRefused, run.worst)
		}
		outOfTime := time.Since(run.since) > c.options.Timeout && len(run.fruitless) >= gateways
		if len(run.lacking) == len(c.gateways) || outOfTime || !pause(ctx, waitAfter(err)) {
			return run.worst
		}
	}
}

// overLimitWait leaves some of a caller's rate for its payments.
const overLimitWait = 500 * time.Millisecond

func waitAfter(err error) time.Duration {
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return overLimitWait
	}
	return minRetryWait
}

// followUp makes a call that completes an earlier answer, and repeats it while the caller is over its rate.
// If both were made again, the first would take each request as it accrued.
func followUp[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		response, err := call()
		if connect.CodeOf(err) != connect.CodeResourceExhausted || !pause(ctx, overLimitWait) {
			return response, err
		}
	}
}

// failures are the tries that have failed since the last progress.
type failures struct {
	since     time.Time
	fruitless map[*gateway]bool
	worst     error
	refused   map[*gateway]bool
	lacking   map[*gateway]bool // they do not have the round, or are on another chain
}

func newFailures(since time.Time) *failures {
	return &failures{since: since, fruitless: map[*gateway]bool{}, refused: map[*gateway]bool{}, lacking: map[*gateway]bool{}}
}

func (f *failures) add(g *gateway, err error) {
	if hopeless(err) {
		f.refused[g] = true
	}
	if connect.CodeOf(err) == connect.CodeNotFound || isFork(err) {
		f.lacking[g] = true
	}
	if !errors.Is(err, ErrBadAnswer) {
		err = fmt.Errorf("%s: %w", g.url, err)
	}
	if f.worst == nil || gravity(err) >= gravity(f.worst) {
		f.worst = err
	}
}

// gravity ranks a fork over a false answer, that over a refusal, that over a rate limit, and that over no answer.
func gravity(err error) int {
	switch {
	case isFork(err):
		return 4
	case errors.Is(err, ErrBadAnswer):
		return 3
	case hopeless(err):
		return 2
	case errors.Is(err, ErrRateLimited):
		return 1
	}
	return 0
}
