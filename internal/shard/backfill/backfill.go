// Package backfill gets a replica the certified rounds that no peer supplies: those that it
// lacks, or has found damaged. It reads them from the certifiers and the archive.
// Package load does the same for leaves.
package backfill

import (
	"context"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/archive"
)

// Config is what a Reader stands on.
type Config struct {
	Shard  uint16
	Rounds *rounds.Keeper
	Open   archive.Opener
}

// Reader lives on the loop, for as long as the process.
type Reader struct {
	env     loop.Env
	cfg     Config
	feed    feed
	mending mending
}

// New returns a replica's reader.
func New(env loop.Env, cfg Config) *Reader { return &Reader{env: env, cfg: cfg} }

// open runs in a job.
func (r *Reader) open(ctx context.Context, place string) (*archive.Archive, error) {
	return r.cfg.Open.Patient(ctx, place, r.env.Network.ID)
}
