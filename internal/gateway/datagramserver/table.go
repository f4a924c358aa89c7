package datagramserver

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/prefetch"
)

const (
	// A request is taken if its stamp is no further than this behind or ahead of
	// the gateway's clock. A kept key's clock drifts by a few seconds a day.
	maxAge, maxLead = 5 * time.Second, 10 * time.Second
	// linger is how long a final answer is kept after its phone could first have missed it.
	linger = 2 * time.Second
	// maxExchanges is several seconds of what the largest machine can open.
	maxExchanges = 1 << 20
)

// table holds each exchange until it is over and its stamp is too old.
type table struct {
	count  atomic.Int64
	shards [64]tableShard
}

type tableShard struct {
	sync.Mutex
	exchanges map[datagram.Enc]*Exchange
	// visits has each of them once. A sweep reads only those whose time has come, as the rest are in no cache.
	visits []visit
}

type visit struct {
	x  *Exchange
	at time.Time
}

func (t *table) shard(enc datagram.Enc) *tableShard { return &t.shards[int(enc[1])%len(t.shards)] }

func (t *table) find(enc datagram.Enc) *Exchange {
	s := t.shard(enc)
	s.Lock()
	defer s.Unlock()
	return s.exchanges[enc]
}

// add takes an exchange, unless another copy of its request came first or it has gone stale.
func (t *table) add(x *Exchange) fate {
	s := t.shard(x.key.Enc)
	s.Lock()
	defer s.Unlock()
	if s.exchanges[x.key.Enc] != nil {
		return repeated
	}
	// The clock is read under the lock, or a copy could be swept between the two checks.
	if time.Now().After(x.staleAt) {
		return stale
	}
	if s.exchanges == nil {
		s.exchanges = map[datagram.Enc]*Exchange{}
	}
	s.exchanges[x.key.Enc] = x
	s.visits = append(s.visits, visit{x, x.born.Add(linger)})
	t.count.Add(1)
	return taken
}

func (t *table) sweep(now time.Time) {
	for i := range t.shards {
		s := &t.shards[i]
		s.Lock()
		t.count.Add(-int64(s.sweep(now)))
		s.Unlock()
	}
}

func (s *tableShard) sweep(now time.Time) (removed int) {
	const ahead = 4
	kept := s.visits[:0]
	for i, v := range s.visits {
		if i+ahead < len(s.visits) && !now.Before(s.visits[i+ahead].at) {
			prefetch.Of(s.visits[i+ahead].x)
		}
		switch {
		case now.Before(v.at), !v.x.over(now):
		case now.After(v.x.staleAt):
			delete(s.exchanges, v.x.key.Enc)
			continue
		default:
			v.at = v.x.staleAt
		}
		kept = append(kept, v)
	}
	removed = len(s.visits) - len(kept)
	clear(s.visits[len(kept):])
	s.visits = kept
	return removed
}
