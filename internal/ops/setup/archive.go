package setup

import (
	"context"
	"fmt"
	"os"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// ClaimArchive makes a place a network's archive, so that one which cannot be
// written, or is another network's, is refused before any node is told of it.
func ClaimArchive(ctx context.Context, place string, network proof.Hash) error {
	b, err := bucket.Open(place)
	if err == nil && bucket.IsFolder(place) {
		err = os.MkdirAll(place, 0o750)
	}
	if err == nil {
		_, err = archive.Claim(ctx, b, network)
	}
	if err != nil {
		return fmt.Errorf("cannot archive to %s: %w", place, err)
	}
	return nil
}
