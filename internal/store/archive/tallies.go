package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
)

// A spend does not name its round, and rounds without their roots do not show how their leaves divide among the
// shards. So a run whose leaves are not all of its last round has a tally, by which it can be rebuilt from its spends.
// Its body is the number of leaves in each of the run's rounds, as varints.

func (r Run) tally() address {
	name := talliesOf(r.Shard).name(r.First)
	return address{fmt.Sprintf("%s-%d", name, r.Last), kindTally, r.Shard, r.First}
}

func (a *Archive) putTally(ctx context.Context, r Run) error {
	if len(r.Leaves) == 0 || r.Leaves[0].Round == r.Last {
		return nil
	}
	object, rest := newObject(0), r.Leaves
	for round := r.First; round <= r.Last; round++ {
		count := 0
		for count < len(rest) && rest[count].Round == round {
			count++
		}
		object, rest = binary.AppendUvarint(object, uint64(count)), rest[count:]
	}
	return a.putFixed(ctx, r.tally().name, header{Kind: kindTally, Owner: r.Shard, First: r.First, Last: r.Last}, object)
}

// dateByTally gives each of a run's leaves its round, if it has a tally that fits them.
func (a *Archive) dateByTally(ctx context.Context, r Run) (dated bool, err error) {
	o, err := a.get(ctx, r.tally())
	if IsHole(err) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	var rounds []uint64
	for round, rest := r.First, o.body; len(rest) > 0; round++ {
		count, size := binary.Uvarint(rest)
		if size <= 0 || round > r.Last || count > uint64(len(r.Leaves)-len(rounds)) {
			return false, nil
		}
		rounds, rest = append(rounds, slices.Repeat([]uint64{round}, int(count))...), rest[size:]
	}
	for i, round := range rounds {
		r.Leaves[i].Round = round
	}
	return len(rounds) == len(r.Leaves), nil
}
