package reads

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/proof"
)

const (
	auditPageTimeout = 20 * time.Second
	auditBusyWait    = 20 * time.Millisecond

	// auditLanes is how many subtrees one audit fetches at once: the scans that
	// two followers allow. Each lane holds pages up to these bounds.
	auditLanes     = 4
	auditLanePages = 256
	auditLaneBytes = 4 << 20
)

// auditLane is one subtree's pages, fetched ahead of their turn.
type auditLane struct {
	pages chan []byte
	room  *semaphore.Weighted
	err   error // set before pages is closed
}

func laneRoom(page []byte) int64 { return min(int64(len(page)), auditLaneBytes) }

// Audit serves the call of that name.
func (s *Service) Audit(ctx context.Context, r *pb.AuditRequest, stream *connect.ServerStream[pb.AuditResponse]) error {
	from := guard.CallOf(ctx).Caller
	var cursor proof.Hash
	if r.Cursor != "" {
		if err := guard.ParseField("cursor", r.Cursor, &cursor); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	if err := s.checkRange(ctx, r.From, r.To); err != nil {
		return err
	}
	defer from.EndAudit()
	if !from.BeginAudit() {
		return guard.Exhausted("this token has too many audits running; wait for one to end")
	}
	select {
	case s.audits <- struct{}{}:
		defer func() { <-s.audits }()
	default:
		return guard.Exhausted("too many audits are running; try again later")
	}
	ctx, cancel := s.untilShutdown(ctx)
	defer cancel()
	var lanes []*auditLane
	for next := int(cursor[0]); next < proof.Subtrees || len(lanes) > 0; lanes = lanes[1:] {
		for ; next < proof.Subtrees && len(lanes) < auditLanes; next++ {
			lanes = append(lanes, s.startLane(ctx, r, cursor))
			cursor = proof.Hash{uint8(next + 1)}
		}
		if err := lanes[0].sendTo(ctx, stream); err != nil {
			return err
		}
	}
	return nil
}

// startLane fetches the pages from cursor to the end of its subtree.
func (s *Service) startLane(ctx context.Context, r *pb.AuditRequest, cursor proof.Hash) *auditLane {
	lane := &auditLane{pages: make(chan []byte, auditLanePages), room: semaphore.NewWeighted(auditLaneBytes)}
	go func() {
		defer close(lane.pages)
		for subtree := cursor[0]; cursor[0] == subtree; {
			var page *wire.AuditPage
			page, lane.err = s.auditPage(ctx, r, cursor)
			if lane.err != nil {
				return
			}
			lane.err = lane.hold(ctx, page.Data)
			if lane.err != nil || page.Done {
				return
			}
			cursor = page.Next
		}
	}()
	return lane
}

func (l *auditLane) hold(ctx context.Context, page []byte) error {
	if err := l.room.Acquire(ctx, laneRoom(page)); err != nil {
		return err
	}
	select {
	case l.pages <- page:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *auditLane) sendTo(ctx context.Context, stream *connect.ServerStream[pb.AuditResponse]) error {
	for page := range l.pages {
		// The right may be taken away in the middle of an audit.
		if err := guard.CallOf(ctx).Caller.MayAudit(); err != nil {
			return err
		}
		if err := sendInTime(ctx, stream, &pb.AuditResponse{Page: page}); err != nil {
			return err
		}
		l.room.Release(laneRoom(page))
	}
	return l.err
}

// auditPage waits for a busy replica, since the audit's own lanes may be what fills it.
func (s *Service) auditPage(ctx context.Context, r *pb.AuditRequest, cursor proof.Hash) (*wire.AuditPage, error) {
	for start := time.Now(); ; time.Sleep(auditBusyWait) {
		page, busy, err := s.askForPage(ctx, r, cursor)
		if err == nil || !busy || time.Since(start) > auditPageTimeout {
			return page, err
		}
	}
}

func (s *Service) askForPage(ctx context.Context, r *pb.AuditRequest, cursor proof.Hash) (page *wire.AuditPage, busy bool, err error) {
	cut := s.config.View.Chain.Tip().Cut
	owns := func(n roster.Node) bool { return cut != nil && n.Shard == cut.Owner(cursor[0]).Shard }
	request := func(id uint64) any {
		return &wire.AuditRequest{ID: id, From: r.From, To: r.To, Start: cursor}
	}
	err = fetch(ctx, s, r.To, owns, auditPageTimeout, request, func(reply *wire.AuditPage) error {
		page = reply
		if page.Error != "" {
			busy = busy || page.Busy
			return errors.New(page.Error)
		}
		if !page.Done && page.Next.Compare(cursor) <= 0 {
			return errors.New("its page covers nothing")
		}
		return nil
	})
	return page, busy, err
}
