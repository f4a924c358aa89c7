package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Latest returns the newest certified round. It is no older than any that this client has verified.
func (c *Client) Latest(ctx context.Context) (proof.Checkpoint, error) {
	ctx, cancel, err := c.beginRead(ctx)
	defer cancel()
	if err != nil {
		return proof.Checkpoint{}, err
	}
	floor, at := c.rounds.newest.Load(), c.contactNow()
	return c.getRound(ctx, nil, func(ctx context.Context, g *gateway, got *round, sent *pb.Round) error {
		if _, err := c.takeRound(ctx, g, at.told(sent.HeldHash), sent.Checkpoint); err != nil {
			return err
		}
		if err := c.rounds.checkCurrent(got); err != nil {
			return err
		}
		return proof.Freshness{MinRound: c.rounds.lowered(floor), MaxAge: proof.AnyAge}.Check(got.Header())
	})
}

// Round returns one certified round.
func (c *Client) Round(ctx context.Context, number uint64) (proof.Checkpoint, error) {
	return c.getRound(ctx, &number, func(ctx context.Context, g *gateway, got *round, _ *pb.Round) error {
		if got.Round() != number {
			return c.badAnswer(g, fmt.Errorf("asked for round %d, and got round %d", number, got.Round()))
		}
		if _, err := c.historyPath(ctx, g, got.checkpoint); err != nil {
			return err
		}
		return c.noteRound(g, got)
	})
}

func (c *Client) getRound(ctx context.Context, number *uint64, check func(context.Context, *gateway, *round, *pb.Round) error) (checkpoint proof.Checkpoint, err error) {
	err = c.read(ctx, func(ctx context.Context, g *gateway, _ func()) error {
		response, err := g.rpc.GetRound(ctx, &pb.GetRoundRequest{Round: number, HeldRound: c.toName()})
		if err != nil && number != nil {
			return c.unlessBehind(err, *number)
		}
		if err != nil {
			return err
		}
		r, err := c.verifyRound(ctx, g, response.Checkpoint)
		if err == nil {
			err = check(ctx, g, r, response)
		}
		if err == nil {
			checkpoint = r.checkpoint
		}
		return err
	})
	return checkpoint, err
}

// unlessBehind returns a gateway's error, unless that denies a round which the client knows to be certified.
// That is worth asking again, also at the same address: it may be a proxy's.
func (c *Client) unlessBehind(err error, round uint64) error {
	if connect.CodeOf(err) == connect.CodeNotFound && round <= c.rounds.newest.Load() {
		return fmt.Errorf("%w: it lacks round %d, which is certified", proof.ErrStale, round)
	}
	return err
}

// Consistency returns the verified short proof that round to descends from round from.
func (c *Client) Consistency(ctx context.Context, from, to uint64) (verified proof.Consistency, err error) {
	err = c.read(ctx, func(ctx context.Context, g *gateway, _ func()) error {
		response, err := g.rpc.Consistency(ctx, &pb.ConsistencyRequest{From: from, To: to})
		if err != nil {
			return c.unlessBehind(err, to)
		}
		got, err := proof.ParseConsistency(response.Proof)
		if err != nil {
			return c.badAnswer(g, err)
		}
		if got.From.Round != from || got.To.Round != to {
			return c.badAnswer(g, fmt.Errorf("asked about rounds %d to %d, and got %d to %d", from, to, got.From.Round, got.To.Round))
		}
		end, err := c.verifyRound(ctx, g, got.To.Append(nil))
		if err == nil {
			err = c.noteRound(g, end)
		}
		if err != nil {
			return err
		}
		// If to's epoch is over, others need a history path, whether or not this client knew.
		if err := c.learn(ctx, g, c.rounds.verifier.Epoch()); err != nil {
			return err
		}
		got.HistoryPath, err = c.historyPath(ctx, g, got.To)
		if err != nil {
			return err
		}
		err = c.rounds.verifier.VerifyConsistency(got)
		if errors.Is(err, proof.ErrNeedsRefresh) {
			return err // another call has just learned that the epoch is over
		}
		if err != nil {
			return c.badAnswer(g, err)
		}
		verified = got
		return nil
	})
	return verified, err
}

// WatchRounds calls visit for every round, starting at from, each verified and
// naming the one before. It rides out pauses and lost gateways, and returns
// when ctx ends, visit fails, or the gateways give only bad answers.
func (c *Client) WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error {
	if err := c.rounds.awaitSaved(ctx, time.Now().Add(c.options.Timeout)); err != nil {
		return err
	}
	w := &roundWatch{client: c, visit: visit, next: from, failing: map[*gateway]bool{}}
	for {
		switch err := c.persist(ctx, min(2, len(c.gateways)), c.tryTimeout(), w.try); {
		case err == nil:
			return w.stopped
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrRefused) || (errors.Is(err, ErrBadAnswer) || isFork(err)) && len(w.failing) == len(c.gateways):
			return err
		}
		pause(ctx, minRetryWait)
	}
}

// roundWatch is how far a WatchRounds has come.
type roundWatch struct {
	client   *Client
	visit    func(proof.Checkpoint) error
	next     uint64     // the first round not yet visited
	previous proof.Hash // of the round before it; zero at the start
	stopped  error      // from visit
	// failing has the gateways whose latest word was false, or a refusal. Silence is neither: rounds may be paused.
	failing map[*gateway]bool
}

func (w *roundWatch) try(ctx context.Context, g *gateway, progress func()) error {
	err := w.follow(ctx, g, progress)
	delete(w.failing, g)
	if gravity(err) > 0 {
		w.failing[g] = true
	}
	return err
}

// follow takes rounds from one gateway. It returns nil once visit has failed.
func (w *roundWatch) follow(ctx context.Context, g *gateway, progress func()) error {
	c := w.client
	stream, err := g.rpc.WatchRounds(ctx, &pb.WatchRoundsRequest{From: new(w.next)})
	if err != nil {
		return err
	}
	defer stream.Close()
	var held []proof.Checkpoint
	batch := 1 // doubles, so that even a gateway that stalls soon gets a round through
	want, parent := w.next, w.previous
	for stream.Receive() {
		r, err := c.verifyRound(ctx, g, stream.Msg().Checkpoint)
		if err != nil {
			return err
		}
		if r.Round() != want || (!parent.IsZero() && r.checkpoint.Previous != parent) {
			return c.badAnswer(g, fmt.Errorf("round %d does not follow the rounds before %d", r.Round(), want))
		}
		if err := c.noteRound(g, r); err != nil {
			return err
		}
		want, parent = want+1, r.checkpoint.Hash()
		held = append(held, r.checkpoint)
		if _, needed := c.rounds.verifier.NeedsPath(r.Header()); needed && len(held) < batch {
			continue
		}
		if _, err := c.historyPath(ctx, g, r.checkpoint); err != nil {
			return err
		}
		for _, checkpoint := range held {
			w.stopped = w.visit(checkpoint)
			if w.stopped != nil {
				return nil
			}
			progress()
		}
		w.next, w.previous, held = want, parent, held[:0]
		batch = min(2*batch, roundsPerPath)
	}
	return errors.Join(errors.New("the gateway stopped sending rounds"), stream.Err())
}
