package reads

import (
	"context"
	"errors"
	"fmt"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// ancestors is an ancestry.Fetch. The gateway has verified top, so hashes show the rest, and no signature is checked.
func (s *Service) ancestors(from uint64, count int, top *netview.Round) (headers []proof.Header, err error) {
	request := func(id uint64) any { return &wire.RoundsRequest{ID: id, From: from, Count: count, Top: top.Round()} }
	err = fetchWithin(s.config.Closing, s, maxFetches, top.Round(), anyShard, fetchTimeout, request, func(reply *wire.Rounds) error {
		headers = reply.Headers
		if len(headers) != count || headers[0].Round != from || reply.Tie == nil {
			return fmt.Errorf("it lacks rounds %d to %d", from, top.Round())
		}
		for i, h := range headers[1:] {
			if h.Previous != headers[i].Hash() {
				return errors.New("its rounds are no chain")
			}
		}
		return top.Descends(headers[count-1], reply.Tie.Path)
	})
	return headers, err
}

// encodeNewest spells out the newest round, for a client that holds a round or none.
func (s *Service) encodeNewest(ctx context.Context, newest *netview.Round, held uint64) *pb.Round {
	round := pb.EncodeRound(newest.Checkpoint())
	round.HeldHash = s.Ancestry.Await(ctx, held, newest)
	return round
}
