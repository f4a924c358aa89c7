package archiver

import (
	"context"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// maxRunRounds bounds the rounds in one object.
const maxRunRounds = 1000

// roundWriter archives the certified rounds, from the first: a replica has them all.
type roundWriter struct{ pen }

func (w *roundWriter) work(ctx context.Context, v view) (progress, error) {
	v.leading, v.Index = v.sequencing, v.rank-1 // the sequencer has each round first
	newest := v.round.Header.Round
	err := w.look(ctx, v, v.archive.RoundsChain(), w.head.Last, newest)
	if err == nil && w.role != watching && w.head.Last < newest {
		first, last := w.head.Last+1, min(newest, w.head.Last+maxRunRounds)
		err = w.append(ctx, v, archive.Link{First: first, Last: last}, func() (int, error) { return v.putRounds(ctx, first, last) })
	}
	return progress{known: true, round: w.head.Last, last: w.head.Last, more: w.role != watching && w.head.Last < newest}, err
}

// putRounds writes a run that starts at first, and goes as far towards last as one run may.
func (v view) putRounds(ctx context.Context, first, last uint64) (size int, err error) {
	var rounds []chain.Round // with their parent first
	for number := first - 1; number <= min(last, first-1+maxRunRounds); number++ {
		round, err := v.Rounds.Get(number)
		if err != nil {
			return 0, err
		}
		rounds = append(rounds, round)
	}
	return v.archive.PutRounds(ctx, rounds[0].Header, rounds[1:])
}
