package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Status is one gateway's view of the network. Only Checkpoint is verified.
type Status struct {
	Checkpoint proof.Checkpoint // the newest certified round
	Gateway    string           // the name of the gateway that answered
	Paused     bool             // no round has been certified lately
	Nodes      []NodeStatus
}

// NodeStatus is one node's health.
type NodeStatus struct {
	Name, Role        string
	Up, Ready, Leader bool
	Round             uint64 // the newest that it has applied
	Detail            string // why a leader takes no new spends
}

// Status answers even while rounds are paused. It asks each gateway at most
// once, and reports a pause only if no gateway that answers sees fresh rounds.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var best *Status
	var failures []error
	for turn := range uint32(len(c.gateways)) {
		status, err := c.statusOf(ctx, c.gateway(c.current.Load()+turn))
		switch {
		case err != nil:
			failures = append(failures, err)
		case !status.Paused:
			return status, nil
		case best == nil || status.Checkpoint.Round > best.Checkpoint.Round:
			best = &status
		}
	}
	if slices.ContainsFunc(failures, hopeless) && best == nil {
		return Status{}, errors.Join(failures...)
	}
	if best == nil {
		return Status{}, fmt.Errorf("no gateway answers; is the network running?\n%w", errors.Join(failures...))
	}
	return *best, nil
}

func (c *Client) statusOf(ctx context.Context, g *gateway) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	response, err := g.rpc.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return Status{}, fmt.Errorf("%s: %w", g.url, err)
	}
	r, err := c.verifyRound(ctx, g, response.Latest.GetCheckpoint())
	if err != nil {
		return Status{}, err
	}
	status := Status{Checkpoint: r.checkpoint, Gateway: printable(response.Gateway), Paused: response.Paused}
	for _, n := range response.Nodes {
		status.Nodes = append(status.Nodes, NodeStatus{printable(n.Name), printable(n.Role), n.Up, n.Ready, n.Leader, n.Round, printable(n.Detail)})
	}
	return status, nil
}

// Latest returns the newest certified round. It is no older than any that this client has verified.
func (c *Client) Latest(ctx context.Context) (proof.Checkpoint, error) {
	seen := c.rounds.newest.Load()
	return c.getRound(ctx, nil, func(_ *gateway, got uint64) error {
		if got < seen {
			return fmt.Errorf("%w: round %d, after round %d was certified", proof.ErrStale, got, seen)
		}
		return nil
	})
}

// Round returns one certified round.
func (c *Client) Round(ctx context.Context, number uint64) (proof.Checkpoint, error) {
	return c.getRound(ctx, &number, func(g *gateway, got uint64) error {
		if got != number {
			return c.badAnswer(g, fmt.Errorf("asked for round %d, and got round %d", number, got))
		}
		return nil
	})
}

func (c *Client) getRound(ctx context.Context, number *uint64, check func(*gateway, uint64) error) (checkpoint proof.Checkpoint, err error) {
	err = c.persist(ctx, c.tryTimeout(), func(ctx context.Context, g *gateway, _ func()) error {
		response, err := g.rpc.GetRound(ctx, &pb.GetRoundRequest{Round: number})
		if err != nil {
			return err
		}
		r, err := c.verifyRound(ctx, g, response.Checkpoint)
		if err == nil {
			err = check(g, r.Round())
		}
		if err == nil {
			checkpoint = r.checkpoint
		}
		return err
	})
	return checkpoint, err
}

// Consistency returns the verified short proof that round to descends from round from.
func (c *Client) Consistency(ctx context.Context, from, to uint64) (verified proof.Consistency, err error) {
	err = c.persist(ctx, c.tryTimeout(), func(ctx context.Context, g *gateway, _ func()) error {
		response, err := g.rpc.Consistency(ctx, &pb.ConsistencyRequest{From: from, To: to})
		if err != nil {
			return err
		}
		return c.withHandovers(ctx, g, func() error {
			got, err := proof.ParseConsistency(response.Proof)
			if err == nil && (got.From.Round != from || got.To.Round != to) {
				err = fmt.Errorf("asked about rounds %d to %d, and got %d to %d", from, to, got.From.Round, got.To.Round)
			}
			if err == nil {
				err = c.rounds.verifier.VerifyConsistency(got)
			}
			if err == nil {
				verified = got
			}
			return err
		})
	})
	return verified, err
}

// WatchRounds calls visit for every round, starting at from, each verified and
// naming the one before. It rides out pauses and lost gateways, and returns
// when ctx ends, visit fails, or the gateways give only bad answers.
func (c *Client) WatchRounds(ctx context.Context, from uint64, visit func(proof.Checkpoint) error) error {
	var previous proof.Hash
	var stopped error
	watch := func(ctx context.Context, g *gateway, progress func()) error {
		stream, err := g.rpc.WatchRounds(ctx, &pb.WatchRoundsRequest{From: new(from)})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			r, err := c.verifyRound(ctx, g, stream.Msg().Checkpoint)
			if err != nil {
				return err
			}
			if r.Round() != from || (!previous.IsZero() && r.checkpoint.Previous != previous) {
				return c.badAnswer(g, fmt.Errorf("round %d does not follow the rounds before %d", r.Round(), from))
			}
			if stopped = visit(r.checkpoint); stopped != nil {
				return nil
			}
			from, previous = from+1, r.checkpoint.Hash()
			progress()
		}
		return errors.Join(errors.New("the gateway stopped sending rounds"), stream.Err())
	}
	for {
		switch err := c.persist(ctx, c.tryTimeout(), watch); {
		case err == nil:
			return stopped
		case ctx.Err() != nil:
			return ctx.Err()
		case hopeless(err) || errors.Is(err, ErrBadAnswer):
			return err
		}
	}
}

// persist runs try on one gateway after another until it succeeds. It gives up
// on a gateway after patience without progress, and altogether after
// Options.Timeout without progress.
func (c *Client) persist(ctx context.Context, patience time.Duration, try func(ctx context.Context, g *gateway, progress func()) error) error {
	var failure error
	giveUp, notFound := time.Now().Add(c.options.Timeout), 0
	for turn := c.firstTurn(); ; turn++ {
		g := c.gateway(turn)
		tryCtx, cancel := context.WithCancel(ctx)
		watchdog := time.AfterFunc(patience, cancel)
		err := try(tryCtx, g, func() {
			watchdog.Reset(patience)
			giveUp, failure = time.Now().Add(c.options.Timeout), nil
		})
		watchdog.Stop()
		cancel()
		if err == nil || hopeless(err) {
			return err
		}
		if errors.Is(err, ErrBadAnswer) {
			failure = err
		} else if !errors.Is(failure, ErrBadAnswer) {
			failure = fmt.Errorf("%s: %w", g.url, err)
		}
		if connect.CodeOf(err) == connect.CodeNotFound {
			notFound++
		}
		c.move(turn, turn+1)
		if notFound == len(c.gateways) || time.Now().After(giveUp) || !pause(ctx, minRetryWait) {
			return failure
		}
	}
}
