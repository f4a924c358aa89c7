package voucher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	// rationWait is how long a call waits for its token's limits with no progress.
	// The slowest is a phone's ration of proofs that show another state: one in 128 s.
	rationWait = 3 * time.Minute
	// rateWait is how long a bundle waits for the token's rate at one gateway, before it tries others that may be silent.
	rateWait  = 2 * time.Second
	leastWait = 100 * time.Millisecond
	// Bundles double again after growAfter with no refusal, which is more than it takes to single out one state.
	growAfter = 8
	// maxCached is eight times the facts that the largest payment rests on.
	maxCached = 8 * MaxLegs * MaxHistory
)

// factCache keeps what a wallet has proved, so that a call which ran out of time gets further when it is repeated.
type factCache struct {
	mu    sync.Mutex
	known facts
	round uint64 // the newest that the network is known to have reached
	date  int64  // the latest that a round is known to have, in Unix milliseconds
}

// reachDate notes a certified round's date, and returns the latest.
func (c *factCache) reachDate(date int64) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.date = max(c.date, date)
	return c.date
}

// reach notes a certified round, and returns the newest.
func (c *factCache) reach(round uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.round = max(c.round, round)
	return c.round
}

func (c *factCache) add(answers ...proof.Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) > maxCached {
		c.known = facts{}
	}
	c.known.add(answers...)
	for _, a := range answers {
		c.round = max(c.round, a.AsOf)
	}
}

// inquiry gathers the facts for one call, within the limits of the wallet's token.
//
// Other parties choose the states in a deal, and can make each proof of "unspent" one that gateways
// ration. A proof of "spent" never is. So an inquiry asks for no more "unspent" than decides the matter.
type inquiry struct {
	client *client.Client
	cache  *factCache
	known  facts
	size   int // of the next bundle
	served int // bundles since the last refusal
	// withheld has the states whose proofs a gateway has refused, and the round as of which that implies that each is unspent.
	withheld map[proof.Hash]uint64
	detour   *detour // if set, it passes over what it would otherwise wait for
	priority *priority
	routine  *allowance // set if it is Sync's, which gives way
}

func (w *Wallet) inquire() *inquiry {
	q := w.inquireBy(nil)
	q.priority = &w.priority
	return q
}

// inquireBy is for a step of Sync, so Sync does not give way to it.
func (w *Wallet) inquireBy(d *detour) *inquiry {
	return &inquiry{w.client, &w.proved, facts{}, proof.MaxBundleStates, 0, map[proof.Hash]uint64{}, d, new(priority), nil}
}

func (q *inquiry) add(answers ...proof.Answer) {
	q.known.add(answers...)
	q.cache.add(answers...)
}

// recall adds the cached answers about a deal's legs that bear on it as they always will.
func (q *inquiry) recall(d *deal) {
	q.cache.mu.Lock()
	defer q.cache.mu.Unlock()
	for _, l := range d.legs {
		if !q.cache.known.isOpen(l.id, d.last) {
			q.known.add(q.cache.known[l.id])
		}
	}
}

// asOf and confirmed say how fresh an "unspent" must be.
func asOf(minRound uint64) client.ProveOptions { return client.ProveOptions{MinRound: minRound} }

func confirmed() client.ProveOptions { return client.ProveOptions{Confirmed: true} }

// next proves the first states of a list, and returns the rest. No gateway says how many its token allows at once,
// so it asks for half as many after each refusal. One gateway's is enough for that, as the others may be down.
func (q *inquiry) next(ctx context.Context, ids []proof.Hash, o client.ProveOptions) (*proof.Bundle, []proof.Hash, error) {
	prove := q.client.ProveWith
	if q.detour != nil {
		prove = q.detour.prove
	}
	for wanted, began := time.Now(), time.Now(); ; {
		if q.yield(ctx, wanted) {
			began = time.Now()
		}
		count, again := min(q.size, len(ids)), time.Duration(0)
		if q.routine != nil {
			count = q.routine.await(ctx, q.client, count)
		}
		o.GiveUp = func(why client.Refusal, _ string, wait time.Duration) bool {
			q.served = 0
			if why == client.RateLimited && q.routine == nil {
				q.priority.press()
			}
			if why == client.RateLimited && (time.Since(began) < rateWait || q.mustYield(wanted)) {
				again = max(wait, leastWait)
			}
			return again > 0 || count > 1 && (why == client.Invalid || why == client.Unauthorized)
		}
		bundle, answers, err := prove(ctx, ids[:count], o)
		switch limited := errors.Is(err, client.ErrRateLimited) && ctx.Err() == nil; {
		case err == nil:
			q.cache.reachDate(bundle.Checkpoint.Time)
			if q.add(answers...); q.routine != nil {
				q.routine.use(count)
			}
			if q.served++; q.served >= growAfter {
				q.size = min(2*q.size, proof.MaxBundleStates)
			}
			return bundle, ids[count:], nil
		case limited && again > 0:
			if !pause(ctx, again) {
				return nil, ids, errors.Join(ctx.Err(), err)
			}
		case count > 1 && (limited || needsToken(err) || connect.CodeOf(err) == connect.CodeInvalidArgument):
			q.size = (count + 1) / 2
		case !limited || time.Since(began) > rationWait || errors.Is(err, errRationed):
			return nil, ids, fmt.Errorf("look vouchers up: %w", err)
		}
	}
}

func needsToken(err error) bool { return connect.CodeOf(err) == connect.CodeUnauthenticated }

// all proves every state of a list.
func (q *inquiry) all(ctx context.Context, ids []proof.Hash, o client.ProveOptions) (err error) {
	for len(ids) > 0 && err == nil {
		_, ids, err = q.next(ctx, ids, o)
	}
	return err
}

// allSpent proves that some states are spent, or that one of them is not. A client with a
// MaxAge may be given an "unspent" from before the spend, so it takes only a confirmed one.
func (q *inquiry) allSpent(ctx context.Context, ids []proof.Hash) (err error) {
	for left := q.known.unspent(ids); err == nil && len(left) > 0 && len(left) == len(q.known.unspent(ids)); {
		_, left, err = q.next(ctx, left, confirmed())
	}
	return err
}

// search looks a deal's legs up, a few at a time, until it is decided or enough is known. It
// passes over a leg whose proof is refused, since another may do, and waits only if none does.
func (q *inquiry) search(ctx context.Context, d *deal, minRound uint64, enough func() bool) error {
	lookUp := q.client.Lookup
	if q.detour != nil {
		lookUp = q.detour.lookUp
	}
	done := func() bool { return d.decide(q.known) != undecided || enough() }
	for left, progressed := q.provable(d.ids()), time.Now(); ; {
		var refused []proof.Hash
		var failure error
		var wait time.Duration
		for width := 1; len(left) > 0 && !done(); width *= 2 {
			some := left[:min(width, len(left))]
			left = left[len(some):]
			results, failures := atOnce(some, func(id proof.Hash) (client.Result, error) { return lookUp(ctx, id, minRound) })
			for i, r := range results {
				if failures[i] == nil {
					q.add(answerIn(r))
					progressed = time.Now()
				} else if refused, failure = append(refused, some[i]), failures[i]; r.Refusal == client.RateLimited {
					wait = max(wait, min(r.RetryAfter, rationWait), time.Second)
				}
			}
		}
		if done() || failure == nil {
			return nil
		}
		if wait == 0 || time.Since(progressed) > rationWait {
			return fmt.Errorf("look vouchers up: %w", failure)
		}
		if left = refused; !pause(ctx, wait) {
			return errors.Join(ctx.Err(), failure)
		}
	}
}

// pause reports whether the context has outlasted a wait.
func pause(ctx context.Context, wait time.Duration) bool {
	timer, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	<-timer.Done()
	return ctx.Err() == nil
}

// standing learns how a deal stands, and what has become of the wallet's own legs. One leg that is still unspent
// shows that it has not committed, and from its last round on that it has aborted, so the search ends there.
func (q *inquiry) standing(ctx context.Context, d *deal, own []proof.Hash, minRound uint64) error {
	own = slices.DeleteFunc(own, func(id proof.Hash) bool { return !q.known.isOpen(id, d.last) })
	err := q.survey(ctx, own, minRound, func([]proof.Hash, error) error { return nil })
	if err != nil && !errors.Is(err, errOutOfReach) {
		return err
	}
	return errors.Join(err, q.search(ctx, d, minRound, func() bool {
		return slices.ContainsFunc(q.known.unspent(d.ids()), func(id proof.Hash) bool { return q.known[id].AsOf >= max(minRound, 1) })
	}))
}

// answerIn returns the fact in a result that has a proof.
func answerIn(r client.Result) proof.Answer {
	return proof.Answer{ID: r.StateID, Spent: r.Outcome != client.Unspent, Payload: r.Payload, Round: r.Round, AsOf: r.AsOfRound}
}

// atOnce makes a request for every item, and waits for them all.
func atOnce[T, R any](items []T, request func(T) (R, error)) ([]R, []error) {
	results, failures := make([]R, len(items)), make([]error, len(items))
	var running sync.WaitGroup
	for i, item := range items {
		running.Go(func() { results[i], failures[i] = request(item) })
	}
	running.Wait()
	return results, failures
}
