// Package restore gives a replica what no peer has.
//
// Any replica gets certified rounds that it lacks, or has found damaged, from the
// certifiers and the archive.
//
// The new replicas of a restarted shard also get its leaves from the archive, which
// `keelstone recover` has completed and checked. That ends once the new log has been
// certified past its restart. A majority of the replicas have everything by then, and
// are the better source.
package restore

import (
	"context"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// Config is what a Restorer stands on.
type Config struct {
	Shard  uint16
	Rounds *rounds.Keeper
	// Open turns the roster's place into a bucket. The default is bucket.Open.
	Open func(place string) (bucket.Bucket, error)
}

// Restorer lives on the loop, for as long as the process.
type Restorer struct {
	env     loop.Env
	cfg     Config
	feed    feed
	mending mending
}

// New returns a replica's restorer.
func New(env loop.Env, cfg Config) *Restorer {
	if cfg.Open == nil {
		cfg.Open = bucket.Open
	}
	return &Restorer{env: env, cfg: cfg}
}

// needed reports whether the shard has a restart, and its new log has not passed it in a cut.
func (r *Restorer) needed(cut proof.Cut) bool {
	restart, restarted := r.env.Roster().RestartOf(r.cfg.Shard)
	span, _ := cut.Of(r.cfg.Shard)
	return restarted && span.Index <= restart.At.Index
}

// open runs in a job. It returns nil if there is no place.
func (r *Restorer) open(ctx context.Context, place string) (*archive.Archive, error) {
	if place == "" {
		return nil, nil
	}
	b, err := r.cfg.Open(place)
	if err != nil {
		return nil, err
	}
	a, err := archive.Open(ctx, b, r.env.Network.ID)
	return a.Patient(), err
}
