package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
)

// A subtree's first base may be all that shows a gap to be a loss: see InUseBy. No prune can tell whether it is, as the gap
// may be marked later, or be given up only for a while. So a prune always leaves its round behind, as the name of an empty object.
const firstBases = "first-bases"

func firstBaseName(subtree uint8, round uint64) string {
	return fmt.Sprintf("%s/%03d-%d", firstBases, subtree, round)
}

// basedBy reports whether a subtree has had a base of a round or an earlier one.
func (a *Archive) basedBy(ctx context.Context, subtree uint8, round uint64) (bool, error) {
	if _, found, err := a.floor(ctx, basesOf(subtree), round); found || err != nil {
		return found, err
	}
	recorded, err := a.recordedFirstBases(ctx) // second, since it is written before the base goes
	first, found := recorded[subtree]
	return found && first <= round, err
}

// recordedFirstBases returns the round of the first base of each subtree that has been pruned.
func (a *Archive) recordedFirstBases(ctx context.Context) (map[uint8]uint64, error) {
	entries, err := a.list(ctx, firstBases)
	rounds := map[uint8]uint64{}
	for _, e := range entries {
		var subtree uint8
		var round uint64
		_, _ = fmt.Sscanf(e.Name, "%d-%d", &subtree, &round) // the name is compared below
		if first, found := rounds[subtree]; path.Base(firstBaseName(subtree, round)) == e.Name && (!found || round < first) {
			rounds[subtree] = round
		}
	}
	return rounds, err
}

// recordFirstBase writes that down, and reads it back.
func (a *Archive) recordFirstBase(ctx context.Context, subtree uint8, round uint64) error {
	name := firstBaseName(subtree, round)
	if err := a.write(ctx, name, []byte{}); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	_, err := a.Durable().read(ctx, name, 1)
	return err
}
