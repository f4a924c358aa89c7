package reads

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/proof"
)

const (
	fetchTimeout = 2 * time.Second
	// maxHandovers bounds one GetHandoversResponse. A client asks again for the rest.
	maxHandovers = 256
)

var errOutOfTouch = errors.New("this gateway has lost touch with the network, and cannot tell which round is the newest")

// GetRound serves the call of that name.
func (s *Service) GetRound(ctx context.Context, r *pb.GetRoundRequest) (*pb.Round, error) {
	if r.Round == nil {
		newest := s.freshTip(ctx).Newest
		// A mirror's newest round is only ever its own, and its network may have ended.
		if _, refusing := s.config.View.Nodes.Leader(0); refusing != dispatch.ReadOnly && !s.config.View.LikelyInTouch() {
			return nil, connect.NewError(connect.CodeUnavailable, errOutOfTouch)
		}
		return s.encodeNewest(ctx, newest, r.HeldRound), nil
	}
	if err := s.checkRange(ctx, 0, *r.Round); err != nil {
		return nil, err
	}
	rounds, err := s.rounds(ctx, *r.Round, 1)
	if err != nil {
		return nil, err
	}
	return rounds[0], nil
}

// checkRange reports rounds that are out of order, or not certified yet.
func (s *Service) checkRange(ctx context.Context, from, to uint64) error {
	if from > to {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("from (%d) must not be after to (%d)", from, to))
	}
	if to <= s.config.View.Chain.Tip().Newest.Round() {
		return nil
	}
	switch newest := s.freshTip(ctx).Newest.Round(); {
	case to <= newest:
		return nil
	case !s.config.View.InTouch():
		return connect.NewError(connect.CodeUnavailable, errOutOfTouch)
	default:
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("round %d is not certified yet; the newest is %d", to, newest))
	}
}

// rounds returns from 1 to count consecutive rounds.
func (s *Service) rounds(ctx context.Context, from uint64, count int) (rounds []*pb.Round, err error) {
	if r := s.config.View.Chain.Kept(from); r != nil {
		return []*pb.Round{pb.EncodeRound(r.Checkpoint())}, nil
	}
	request := func(id uint64) any { return &wire.RoundsRequest{ID: id, From: from, Count: count} }
	err = fetch(ctx, s, from, anyShard, fetchTimeout, request, func(reply *wire.Rounds) error {
		var ties []proof.Consistency
		if reply.Tie != nil {
			ties = append(ties, *reply.Tie)
		}
		for i, err := range s.config.View.Judge.Sift(reply.Rounds, ties) {
			if err != nil || reply.Rounds[i].Header.Round != from+uint64(i) {
				break
			}
			rounds = append(rounds, pb.EncodeRound(reply.Rounds[i].Checkpoint()))
		}
		if len(rounds) == 0 {
			return fmt.Errorf("it lacks round %d", from)
		}
		return nil
	})
	return rounds, err
}

// WatchRounds serves the call of that name.
func (s *Service) WatchRounds(ctx context.Context, r *pb.WatchRoundsRequest, stream *connect.ServerStream[pb.Round]) error {
	ctx, cancel := s.untilShutdown(ctx)
	defer cancel()
	call, opened, next := guard.CallOf(ctx), time.Now(), r.GetFrom()
	if r.From == nil {
		next = s.freshTip(ctx).Newest.Round()
	}
	for {
		newest := s.awaitRound(ctx, next).Newest.Round()
		if ctx.Err() != nil {
			return connect.NewError(connect.CodeUnavailable, guard.ErrCutOff)
		}
		// A proxy goes on taking rounds for a client that has vanished.
		if call.Conn.Proxied() && call.Caller.GivesWay(opened.Add(conns.VanishedAfter)) {
			return connect.NewError(connect.CodeUnavailable, errors.New("the caller has too many open streams, and this watch has given way to a new one"))
		}
		if err := call.CheckStream(); err != nil {
			// The client may have a newer token, or need none. Its next call settles that.
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("watch again, as this watch's access has ended: %w", err))
		}
		rounds, err := s.rounds(ctx, next, int(min(newest-next+1, wire.MaxRounds)))
		if connect.CodeOf(err) == connect.CodeResourceExhausted { // every watcher misses the same rounds at once
			time.Sleep(askAgainAfter + rand.N(StatusEvery))
			continue
		}
		if err != nil {
			return err
		}
		for _, round := range rounds {
			if err := sendInTime(ctx, stream, round); err != nil {
				return err
			}
		}
		next += uint64(len(rounds))
	}
}

func (s *Service) untilShutdown(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.config.Closing, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// sendInTime sends a message, or fails if the client does not read it.
func sendInTime[T any](ctx context.Context, stream *connect.ServerStream[T], m *T) error {
	control := guard.CallOf(ctx).Control
	return errors.Join(control.SetWriteDeadline(time.Now().Add(conns.WriteTimeout)), stream.Send(m), control.SetWriteDeadline(time.Time{}))
}

// GetHandovers serves the call of that name.
func (s *Service) GetHandovers(_ context.Context, r *pb.GetHandoversRequest) (*pb.GetHandoversResponse, error) {
	response := &pb.GetHandoversResponse{}
	for _, h := range s.config.View.Chain.Handovers() {
		if h.Epoch >= r.FromEpoch && len(response.Handovers) < maxHandovers {
			response.Handovers = append(response.Handovers, h.Append(nil))
		}
	}
	return response, nil
}

// Consistency serves the call of that name.
func (s *Service) Consistency(ctx context.Context, r *pb.ConsistencyRequest) (*pb.ConsistencyResponse, error) {
	if err := s.checkRange(ctx, r.From, r.To); err != nil {
		return nil, err
	}
	var c proof.Consistency
	request := func(id uint64) any { return &wire.ConsistencyRequest{ID: id, From: r.From, To: r.To} }
	err := fetch(ctx, s, r.To, anyShard, fetchTimeout, request, func(reply *wire.Consistency) error {
		if reply.Error != "" {
			return errors.New(reply.Error)
		}
		c = reply.Proof
		if c.From.Round != r.From || c.To.Round != r.To {
			return errors.New("its proof is about other rounds")
		}
		to, err := s.config.View.Judge.Tied(c.To, reply.Tie)
		if err != nil {
			return err
		}
		return to.Descends(c.From, c.Path)
	})
	if err != nil {
		return nil, err
	}
	return &pb.ConsistencyResponse{From: r.From, To: r.To, FromRoot: c.From.Root.String(), ToRoot: c.To.Root.String(), Proof: c.Append(nil)}, nil
}
