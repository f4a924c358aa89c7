package feed

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// pagePatience bounds the reading of one page, and then its sending.
const pagePatience = 10 * time.Second

// ErrBusy means that the replica has better things to do just now.
var ErrBusy = errors.New("the replica is busy, or still loading its tree")

// Source is a running replica.
type Source interface {
	Head(ctx context.Context) (Head, error)
	// Leaves returns a page of those up to round, from the ID start until next. That
	// is in another subtree once start's has ended.
	Leaves(ctx context.Context, round uint64, start proof.Hash) (leaves []proof.Leaf, next proof.Hash, err error)
}

type server struct {
	source Source
	paging sync.Mutex // one page is in memory at a time, however many ask
}

// Handler serves the paths under Prefix.
func Handler(key ed25519.PrivateKey, source Source) http.Handler {
	s, mux := &server{source: source}, http.NewServeMux()
	route := func(path string, serve func(context.Context, http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			if !authorized(key, r) {
				http.Error(w, "only `keelstone backup`, with this node's key, may ask", http.StatusForbidden)
				return
			}
			ctx, cancel := context.WithTimeout(r.Context(), pagePatience)
			defer cancel()
			if err := serve(ctx, w, r); errors.Is(err, ErrBusy) || err != nil && ctx.Err() != nil {
				http.Error(w, ErrBusy.Error(), http.StatusServiceUnavailable)
			} else if err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			}
		})
	}
	route(headPath, s.head)
	route(leavesPath, s.leaves)
	return mux
}

func (s *server) head(ctx context.Context, w http.ResponseWriter, _ *http.Request) error {
	head, err := s.source.Head(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(head)
}

func (s *server) leaves(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	round, roundErr := strconv.ParseUint(r.FormValue("round"), 10, 64)
	start, startErr := proof.ParseHash(r.FormValue("start"))
	if err := errors.Join(roundErr, startErr); err != nil {
		return err
	}
	if !s.paging.TryLock() {
		return ErrBusy
	}
	defer s.paging.Unlock()
	leaves, next, err := s.source.Leaves(ctx, round, start)
	if err != nil {
		return err
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pagePatience)) // a recorder has none
	w.Header().Set(nextHeader, next.String())
	w.Header().Set("Content-Length", strconv.Itoa(len(leaves)*proof.LeafSize))
	_, _ = w.Write(wire.AppendLeaves(nil, leaves)) // the client sees a short page, and asks again
	return nil
}
