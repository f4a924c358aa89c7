package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// consistencySamples is how many random pairs of rounds are proved, besides the edges.
	consistencySamples = 100
	readers            = 8
	lookupBatch        = 1024
)

// Source is a healed network. Nothing that it returns is trusted.
type Source interface {
	// Latest and Round return a checkpoint.
	Latest(ctx context.Context) ([]byte, error)
	Round(ctx context.Context, round uint64) ([]byte, error)
	Handovers(ctx context.Context) ([][]byte, error)
	Consistency(ctx context.Context, from, to uint64) ([]byte, error)
	// Lookup returns one answer for each ID, in order.
	Lookup(ctx context.Context, ids []Hash, minRound uint64) ([]Answer, error)
}

// Answer is a state proof, and the checkpoint that it reaches.
type Answer struct{ Proof, Checkpoint []byte }

// Finish reads the network back, and gives the verdict. With a nil source it
// judges the record alone. An error means that the read-back is incomplete; the
// report then holds what was found without the rest of it.
func (c *Checker) Finish(ctx context.Context, source Source) (*Report, error) {
	var err error
	if source != nil {
		err = c.readBack(ctx, source)
	}
	c.checkCertificates()
	c.checkChain()
	c.checkPauses()
	c.checkStates()
	seen := newSightings(c.seenAt)
	c.checkAccepted(seen)
	c.checkDenials(seen)
	c.checkSettled(seen)
	c.checkTooLate()
	return &c.report, err
}

func (c *Checker) readBack(ctx context.Context, source Source) error {
	last, err := c.awaitLastRound(ctx, source)
	if err != nil {
		return err
	}
	err = inParallel(int(last)+1, func(round int) error {
		raw, err := source.Round(ctx, uint64(round))
		if err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		if h, ok := c.noteCheckpoint(raw); !ok || h.Round != uint64(round) {
			return fmt.Errorf("round %d was answered with something else", round)
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.report.Rounds = last
	if err := inParallel(len(c.parts), func(i int) error { return c.readPart(ctx, source, &c.parts[i], last) }); err != nil {
		return err
	}
	handovers, err := source.Handovers(ctx)
	if err != nil {
		return err
	}
	c.handovers = append(c.handovers, handovers...)
	if c.options.Complete && c.options.Subtrees == len(c.parts) {
		c.checkLeaves(last)
	}
	return c.readConsistency(ctx, source, last)
}

// awaitLastRound waits for a round that is past every round seen and every open deadline.
func (c *Checker) awaitLastRound(ctx context.Context, source Source) (uint64, error) {
	need := c.log.lastDeadline()
	for round := range c.headers {
		need = max(need, round)
	}
	for {
		raw, err := source.Latest(ctx)
		if err != nil {
			return 0, fmt.Errorf("wait for round %d: %w", need, err)
		}
		if h, ok := c.noteCheckpoint(raw); ok && h.Round >= need {
			return h.Round, nil
		}
		if err := sleep(ctx, retryWait); err != nil {
			return 0, fmt.Errorf("wait for round %d: %w", need, err)
		}
	}
}

// readPart looks up each state of a subtree that the record tried to spend.
func (c *Checker) readPart(ctx context.Context, source Source, p *part, last uint64) error {
	var all []Hash
	for id, s := range p.states {
		if s.tried {
			all = append(all, id)
		}
	}
	for ids := range slices.Chunk(all, lookupBatch) {
		answers, err := source.Lookup(ctx, ids, last)
		if err != nil {
			return fmt.Errorf("look up states: %w", err)
		}
		for i, a := range answers {
			c.takeReadBack(ids[i], a, last)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.States += len(all)
	return nil
}

func (c *Checker) takeReadBack(id Hash, a Answer, last uint64) {
	h, ok := c.noteCheckpoint(a.Checkpoint)
	if !ok {
		return
	}
	l, err := verifyState(h.Root, h.Round, id, a.Proof)
	if err == nil && h.Round < last {
		err = fmt.Errorf("round %d was asked for", last)
	}
	if err != nil {
		c.broke(Proof, "the read-back of state %v, as of round %d: %v", id, h.Round, err)
		return
	}
	c.noteAnswer(id, l, h.Round)
}

func (c *Checker) readConsistency(ctx context.Context, source Source, last uint64) error {
	pairs := [][2]uint64{{0, 0}, {0, last}, {max(last, 1) - 1, last}, {last, last}}
	rng := rand.New(rand.NewPCG(last, 0))
	for range consistencySamples {
		a, b := rng.Uint64N(last+1), rng.Uint64N(last+1)
		pairs = append(pairs, [2]uint64{min(a, b), max(a, b)})
	}
	e, _ := c.learnEpochs() // checkCertificates reports a bad handover
	for _, pair := range pairs {
		proof, err := source.Consistency(ctx, pair[0], pair[1])
		if err != nil {
			return fmt.Errorf("consistency of rounds %d and %d: %w", pair[0], pair[1], err)
		}
		from, to, err := e.verifyConsistency(proof)
		if err == nil && (from != c.headers[pair[0]] || to.header != c.headers[pair[1]]) {
			err = errors.New("it joins other headers")
		}
		c.report.ConsistencyProofs++
		if err != nil {
			c.broke(Consistency, "rounds %d and %d: %v", pair[0], pair[1], err)
		}
	}
	return nil
}

// learnEpochs relies on each list of handovers being oldest first.
func (c *Checker) learnEpochs() (e *epochs, err error) {
	e = newEpochs(c.network)
	for _, handover := range c.handovers {
		err = errors.Join(err, e.learn(handover))
	}
	return e, err
}

func (c *Checker) checkCertificates() {
	e, err := c.learnEpochs()
	if err != nil {
		c.broke(Certificate, "a handover: %v", err)
	}
	all := slices.Collect(maps.Values(c.checkpoints))
	each(len(all), func(i int) {
		if err := e.verify(all[i]); err != nil {
			c.broke(Certificate, "round %d: %v", all[i].Round, err)
		}
	})
}

// checkChain checks each pair of neighbours, and the history roots as far as no round is missing.
func (c *Checker) checkChain() {
	c.noteHeader(c.network.Genesis)
	for round, h := range c.headers {
		parent, ok := c.headers[round-1]
		epoch := parent.Epoch
		if parent.NextCommittee != (Hash{}) {
			epoch++
		}
		if ok && (h.Previous != parent.hash() || h.Time < parent.Time || h.Leaves < parent.Leaves || h.Epoch != epoch ||
			(h.Leaves == parent.Leaves) != (h.Root == parent.Root)) {
			c.broke(Chain, "round %d does not follow from round %d", round, round-1)
		}
	}
	var f frontier
	for h, ok := c.headers[0]; ok; h, ok = c.headers[h.Round+1] {
		if h.History != foldHistory(f) {
			c.broke(Chain, "round %d has the wrong history root", h.Round)
		}
		f = f.with(&h)
	}
}

func (c *Checker) checkPauses() {
	for round, seen := range c.seenAt {
		for _, pause := range c.options.Pauses {
			if pause.holds(c.headers[round].Time*1000, seen, c.options.ClockSkew) {
				c.broke(Paused, "round %d was closed and certified while rounds should have been paused", round)
			}
		}
	}
}

// inParallel runs work for 0 to n-1 on a few goroutines. Each stops at its first error.
func inParallel(n int, work func(i int) error) error {
	var wg sync.WaitGroup
	var errs [readers]error
	for r := range readers {
		wg.Go(func() {
			for i := r; i < n && errs[r] == nil; i += readers {
				errs[r] = work(i)
			}
		})
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
