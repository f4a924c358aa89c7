package mirror

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// signedRound is a certified round with the leaves that the archive says it
// added, each of which its owner signed.
type signedRound struct {
	chain.Round
	shares []share // in order of range
}

// share is one shard's part of a round.
type share struct {
	object string
	leaves []proof.Leaf
}

// GapError means that the archive lacks the spends of some rounds.
type GapError struct{ archive.Run }

func (e *GapError) Error() string {
	return fmt.Sprintf("archive object %s marks a gap: shard %d's signed spends of rounds %d to %d were never archived", e.Name(), e.Shard, e.First, e.Last)
}

// read sends the rounds after parent, up to the last that is wanted.
func (m *Mirror) read(ctx context.Context, parent chain.Round, out chan<- signedRound) error {
	rounds, feeds := m.archive.TiedRoundsAfter(parent.Block, m.verifier), map[uint16]*feed{}
	for parent.Header.Round < m.To {
		var next signedRound
		err := m.await(ctx, func() (err error) {
			next.Round, err = rounds.Next(ctx)
			return err
		})
		if err != nil {
			return err
		}
		next.shares = make([]share, len(parent.Cut))
		group, shardCtx := errgroup.WithContext(ctx)
		for i, span := range parent.Cut {
			if feeds[span.Shard] == nil {
				feeds[span.Shard] = &feed{mirror: m, from: next.Header.Round, runs: m.archive.RunsFrom(span.Shard, next.Header.Round)}
			}
			if next.AddsNothing(parent.Block, span.First, span.Last) {
				continue
			}
			f := feeds[span.Shard]
			group.Go(func() (err error) {
				next.shares[i], err = f.take(ctx, shardCtx, span, next.Header.Round)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		select {
		case out <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
		parent = next.Round
	}
	return nil
}

// feed gives one shard's leaves, a round at a time.
type feed struct {
	mirror *Mirror
	from   uint64 // the first round that is wanted of the next run
	runs   archive.Runs
	run    archive.Run
	// What is left of run.
	leaves []proof.Leaf
	spends spendbatch.Batch
}

// take returns a round's leaves. Reads ahead last as long as life, and waiting as long as ctx.
func (f *feed) take(life, ctx context.Context, span proof.ShardCut, round uint64) (share, error) {
	for f.run.Last < round && len(f.leaves) == 0 {
		if err := f.nextRun(life, ctx); err != nil {
			return share{}, err
		}
	}
	if f.run.Gap {
		return share{}, &GapError{f.run}
	}
	leaves, spends := f.cut(round)
	for _, leaf := range leaves {
		if leaf.Round != round || leaf.ID[0] < span.First || leaf.ID[0] > span.Last {
			return share{}, &archive.ObjectError{Name: f.run.Name(), Err: fmt.Errorf("it lists state %s, which its shard did not add in round %d", leaf.ID, leaf.Round)}
		}
	}
	if err := checkSpends(f.mirror.Network.ID, leaves, spends); err != nil {
		return share{}, &archive.ObjectError{Name: f.run.SpendsName(), Err: err}
	}
	return share{f.run.Name(), leaves}, nil
}

func (f *feed) nextRun(life, ctx context.Context) error {
	err := f.mirror.await(ctx, func() (err error) {
		f.run, err = f.runs.Next(life)
		return err
	})
	if err != nil {
		return err
	}
	err = f.mirror.await(ctx, func() (err error) {
		f.spends, err = f.mirror.archive.Spends(ctx, f.run)
		return err
	})
	if err != nil {
		return err
	}
	f.leaves = f.run.Leaves
	f.cut(f.from - 1)
	f.from = f.run.Last + 1
	return nil
}

// cut removes and returns the leaves and spends up to a round.
func (f *feed) cut(round uint64) (leaves []proof.Leaf, spends spendbatch.Batch) {
	count := slices.IndexFunc(f.leaves, func(leaf proof.Leaf) bool { return leaf.Round > round })
	if count < 0 {
		count = len(f.leaves)
	}
	leaves, f.leaves = f.leaves[:count], f.leaves[count:]
	spends, f.spends = split(f.spends, count)
	return leaves, spends
}

// split returns the first count spends, and the rest.
func split(spends spendbatch.Batch, count int) (first, rest spendbatch.Batch) {
	size := 0
	for slot, spend := range spends.All() {
		if slot == count {
			break
		}
		size += len(spend)
	}
	return spends[:size], spends[size:]
}

// checkSpends requires that each leaf is what the spend in its place signed.
func checkSpends(network proof.Hash, leaves []proof.Leaf, spends spendbatch.Batch) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for leaves := range slices.Chunk(leaves, sigcheck.Batch) {
		var batch spendbatch.Batch
		batch, spends = split(spends, len(leaves))
		group.Go(func() error { return checkBatch(network, leaves, batch) })
	}
	return group.Wait()
}

// ErrUnsigned means that the archive has a leaf with no valid spend behind it.
var ErrUnsigned = errors.New("its owner did not sign it")

func checkBatch(network proof.Hash, leaves []proof.Leaf, spends spendbatch.Batch) error {
	ids, valid := make([]proof.Hash, len(leaves)), make([]bool, len(leaves))
	sigcheck.Spends(network, spends, ids, valid)
	for i, spend := range spends.All() {
		leaf := leaves[i]
		var why string
		switch {
		case ids[i] != leaf.ID || spend.Payload() != leaf.Payload:
			why = "the spend is of another state or payload"
		case !valid[i]:
			why = "the signature is not valid"
		case spend.LastRound() < leaf.Round:
			why = fmt.Sprint("the spend was good only until round ", spend.LastRound())
		default:
			continue
		}
		return fmt.Errorf("round %d binds state %s, and %w: %s", leaf.Round, leaf.ID, ErrUnsigned, why)
	}
	return nil
}
