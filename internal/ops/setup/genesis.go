package setup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// genesisLeaves are the leaves of round 0.
type genesisLeaves struct {
	source genesis.Source
	count  uint64
	close  func()
}

func (b *builder) openLeaves(ctx context.Context) (genesisLeaves, error) {
	if b.Import == "" {
		return genesisLeaves{genesis.Generated{Leaves: b.Generated.Leaves, Seed: b.Generated.Seed}, b.Generated.Leaves, func() {}}, nil
	}
	path := filepath.Join(b.scratch, config.ShareFile)
	report := func(read, total int64) { b.Progress("reading the list", float64(read)/float64(max(total, 1))) }
	options := genesis.ImportOptions{Context: ctx, Progress: report, TrustStateIDs: b.TrustStateIDs, Expect: &b.Expect}
	if _, err := genesis.Import(b.Import, path, options); err != nil {
		return genesisLeaves{}, err
	}
	share, err := genesis.OpenShare(path)
	if err != nil {
		return genesisLeaves{}, err
	}
	return genesisLeaves{share, share.Leaves(), func() { share.Close() }}, nil
}

// subtreeRoots hashes the genesis on every core, and stores nothing: each
// aggregator fills its own store when it first starts.
func subtreeRoots(ctx context.Context, source genesis.Source, progress func(string, float64)) (*proof.Roots, error) {
	roots := new(proof.Roots)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var done atomic.Int32
	for subtree := range roots {
		group.Go(func() (err error) {
			if err := ctx.Err(); err != nil {
				return err
			}
			roots[subtree], err = tree.SubtreeRoot(proof.Standard, func(visit func([]proof.Leaf) error) error {
				return source.Scan(uint8(subtree), visit)
			})
			progress("hashing the genesis", float64(done.Add(1))/proof.Subtrees)
			return err
		})
	}
	return roots, group.Wait()
}

// writeShares gives each replica its shard's part of an imported list. The
// file is never changed, so replicas on one disk share it.
func (b *builder) writeShares(ctx context.Context, leaves genesisLeaves) error {
	if b.Import == "" {
		return nil
	}
	operator := b.provisioner.Operator
	for i, part := range operator.Genesis.Cut {
		written := ""
		for _, n := range operator.Roster.Replicas(part.Shard) {
			path := filepath.Join(b.scratch, b.provisioner.Path(n), config.ShareFile)
			if n.On != "" {
				path = filepath.Join(b.scratch, joining.ShareFile(part.Shard))
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if config.Exists(path) || written != "" && os.Link(written, path) == nil {
				continue
			}
			if err := genesis.WriteShare(path, leaves.source, part.First, part.Last); err != nil {
				return fmt.Errorf("write %s's share of the list: %w", n.Name, err)
			}
			written = path
		}
		b.Progress("writing the shards' shares", float64(i+1)/float64(len(operator.Genesis.Cut)))
	}
	return nil
}
