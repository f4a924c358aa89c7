package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// keptBases is how many sound bases a subtree keeps: one to recover from, and one in case that is damaged later.
const keptBases = 2

func (p *pruning) pruneBases(ctx context.Context) (err error) {
	if p.firstBases, err = p.recordedFirstBases(ctx); err != nil {
		return err
	}
	var begun atomic.Int32
	return parallel.Run(proof.Subtrees, max(packers, scanners()), func(subtree int) error {
		p.Waiting(fmt.Sprintf("checking the bases of %d of %d subtrees", begun.Add(1), proof.Subtrees))
		return cmp.Or(p.pruneSubtree(ctx, uint8(subtree)), ctx.Err())
	})
}

func (p *pruning) pruneSubtree(ctx context.Context, subtree uint8) error {
	ends, err := p.objectsBefore(ctx, basesOf(subtree), Newest)
	bases := slices.Concat(ends...)
	if err != nil || len(bases) < keptBases {
		return err
	}
	// These include any that have no end, since their writer or an earlier prune was stopped.
	parts, err := p.objectsBefore(ctx, partsOf(subtree), bases[len(bases)-keptBases].round)
	if err != nil || len(bases) == keptBases && len(parts) == 0 {
		return err
	}
	keepFrom, err := p.oldestToKeep(ctx, subtree, bases)
	if err != nil {
		return err
	}
	kept := func(l listed) bool { return l.round >= keepFrom }
	for i := range parts {
		parts[i] = slices.DeleteFunc(parts[i], kept)
	}
	old := slices.DeleteFunc(bases, kept)
	first, recorded := p.firstBases[subtree]
	if len(old) == 0 || p.DryRun || recorded && first <= old[0].round {
		return p.deleteBases(ctx, subtree, old, parts)
	}
	err = p.recordFirstBase(ctx, subtree, old[0].round)
	if isFull(err) { // the first base's end can stand for the record until the rest has made room
		if err := p.deleteBases(ctx, subtree, old[1:], parts); err != nil {
			return err
		}
		old, parts = old[:1], nil
		err = p.recordFirstBase(ctx, subtree, old[0].round)
	}
	switch {
	case isFull(err): // other subtrees, or the runs, may still make room for the next prune
		p.mu.Lock()
		defer p.mu.Unlock()
		p.noRoom = err
		return nil
	case IsHole(err):
		p.report(err)
		return nil
	case err != nil:
		return err
	}
	return p.deleteBases(ctx, subtree, old, parts)
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// deleteBases deletes the ends first, so that no reader finds a base without its parts. The parts are by folder.
func (p *pruning) deleteBases(ctx context.Context, subtree uint8, ends []listed, parts [][]listed) error {
	for _, base := range ends {
		if err := p.delete(ctx, basesOf(subtree), []listed{base}); err != nil {
			return err
		}
		p.record(func(account *Pruned) { account.Bases = append(account.Bases, BaseName{subtree, base.round}) })
	}
	for _, folder := range parts {
		if err := p.delete(ctx, partsOf(subtree), folder); err != nil {
			return err
		}
	}
	return nil
}

// objectsBefore lists a series up to a round, by folder.
func (a *Archive) objectsBefore(ctx context.Context, s series, before uint64) (objects [][]listed, err error) {
	err = a.folders(ctx, s, 0, before, func(folders []listed) error {
		for _, folder := range folders {
			names, err := a.siblings(ctx, s, folder.round, 0)
			if err != nil {
				return err
			}
			if names = slices.DeleteFunc(names, func(l listed) bool { return l.round >= before }); len(names) > 0 {
				objects = append(objects, names)
			}
		}
		return nil
	})
	return objects, err
}

// oldestToKeep verifies bases from the newest back, and returns the round of the last that is needed. It is zero if too few are sound.
func (p *pruning) oldestToKeep(ctx context.Context, subtree uint8, bases []listed) (uint64, error) {
	verified := 0
	for _, base := range slices.Backward(bases) {
		sound, err := p.verifyBase(ctx, subtree, base.round)
		if err != nil {
			return 0, err
		}
		if sound {
			verified++
		}
		if verified == keptBases {
			return base.round, nil
		}
	}
	return 0, nil
}

// verifyBase reports whether a base gives the root that its round certifies. It cannot
// tell if that round is not archived yet, or was archived without its subtree roots.
func (p *pruning) verifyBase(ctx context.Context, subtree uint8, number uint64) (sound bool, err error) {
	if number == 0 { // nothing is older
		return false, nil
	}
	round, err := p.rounds.get(number, proof.Subtrees, func() (chain.Round, error) { return p.RoundOfAnyEpoch(ctx, number, p.verifier) })
	if errors.Is(err, ErrNotYet) || err == nil && round.Thin() {
		return false, nil
	}
	if err == nil {
		err = checkBaseRoot(p.Shape, subtree, round.Block, func(visit func([]proof.Leaf) error) error { return p.readBase(ctx, subtree, number, visit) })
	}
	if err == nil || Unreachable(err) {
		return err == nil, err
	}
	successor, failed := p.successor(ctx, subtree, number)
	if successor <= number { // or else another prune has deleted it
		p.report(err)
	}
	if IsHole(failed) {
		failed = nil
	}
	return false, failed
}
