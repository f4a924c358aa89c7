package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unicode/utf8"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// ClaimArchive makes a place a network's archive, so that one which cannot be
// written, or is another network's, is refused before any node is told of it.
func ClaimArchive(ctx context.Context, place string, network proof.Hash) (a *archive.Archive, err error) {
	if !utf8.ValidString(place) {
		return nil, fmt.Errorf("cannot archive to %q, as a roster can name only a place in UTF-8: give --archive another", place)
	}
	b, err := bucket.Open(place)
	if err == nil && bucket.IsFolder(place) {
		err = sudo.MkdirAll(place, 0o750)
	}
	if err == nil {
		a, err = archive.Claim(ctx, b, network)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot archive to %s: %w", place, err)
	}
	return a, nil
}

// uploaders bounds the bases that are written at once.
const uploaders = 8

// startArchive claims the archive, and gives it an imported genesis as the bases of
// round 0. Nothing else could supply those leaves if a shard lost its disks
// before its replicas had archived them.
func (b *builder) startArchive(ctx context.Context, leaves genesis.Source) error {
	// A folder that is made here is removed on failure, so no write to it may be left under way.
	writing, isNew := ctx, bucket.IsFolder(b.Archive) && !config.Exists(b.Archive)
	if isNew {
		writing = context.WithoutCancel(ctx)
	}
	a, err := ClaimArchive(writing, b.Archive, b.provisioner.Operator.Network.ID)
	if errors.Is(err, archive.ErrForeign) {
		return fmt.Errorf("%w. Choose another, or empty it if it is left from an init that did not finish", err)
	}
	if err != nil || b.Import == "" {
		return err
	}
	var done atomic.Int32
	err = parallel.Run(proof.Subtrees, uploaders, func(subtree int) error {
		_, err := a.PutBase(writing, uint8(subtree), 0, func(visit func([]proof.Leaf) error) error { return leaves.Scan(uint8(subtree), visit) })
		b.Progress("archiving the list", float64(done.Add(1))/proof.Subtrees)
		return errors.Join(err, ctx.Err())
	})
	if err != nil && isNew && os.RemoveAll(b.Archive) == nil {
		return fmt.Errorf("cannot archive the list: %w", err)
	}
	if err != nil {
		return fmt.Errorf("cannot archive the list, so empty %s before trying again: %w", b.Archive, err)
	}
	return nil
}
