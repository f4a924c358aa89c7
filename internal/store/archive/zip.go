package archive

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/store/bucket"
)

// NextFolder returns the first round of the folder after the one that holds a round.
func NextFolder(round uint64) uint64 { return folderAfter(round) }

// Zip has a bucket that is a folder pack the runs that share a folder with a round's, and their spends. No reader can tell.
func (c Chain) Zip(ctx context.Context, round uint64) (err error) {
	packer, is := c.archive.bucket.(bucket.Packer)
	if !is {
		return nil
	}
	all := []series{c.series}
	if c.kind == kindLeaves {
		all = append(all, spendsOf(c.shard), talliesOf(c.shard))
	}
	for _, s := range all {
		if failure := packer.Pack(ctx, s.path(round, 1)); failure != nil {
			err = errors.Join(err, outage{fmt.Errorf("pack %s in the archive: %w", s.path(round, 1), failure)})
		}
	}
	return err
}

// Zips reports whether the bucket is a folder, whose old runs the replicas move into zips.
func (a *Archive) Zips() bool { return bucket.Zips(a.bucket) }
