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
	newest := v.round.Header.Round
	err := w.look(ctx, v, v.archive.RoundsChain(), w.head.Last < newest)
	if err == nil && w.role != watching && w.head.Last < newest {
		err = w.write(ctx, v, min(newest, w.head.Last+maxRunRounds))
	}
	return progress{known: true, round: w.head.Last, more: w.role != watching && w.head.Last < newest}, err
}

func (w *roundWriter) write(ctx context.Context, v view, last uint64) error {
	var rounds []chain.Round // with their parent first
	for number := w.head.Last; number <= last; number++ {
		round, err := v.Rounds.Get(number)
		if err != nil {
			return err
		}
		rounds = append(rounds, round)
	}
	size, err := v.archive.PutRounds(ctx, rounds[0].Header, rounds[1:])
	return w.wrote(v, archive.Link{First: w.head.Last + 1, Last: last}, size, err)
}
