package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const lastSubtree = proof.Subtrees - 1

// load builds the tree at a round that the folder holds, and compares its root.
func (m *Mirror) load(ctx context.Context, number uint64) error {
	round, err := m.history.Get(number)
	round.Roots = new(proof.Roots)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for subtree := 0; subtree < proof.Subtrees && err == nil && ctx.Err() == nil; subtree++ {
		group.Go(func() (err error) {
			round.Roots[subtree], err = m.tree.Load(uint8(subtree), number, func(visit func([]proof.Leaf) error) error {
				return m.store.Scan(uint8(subtree), 0, number, visit)
			})
			return err
		})
	}
	err = errors.Join(err, group.Wait())
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		err = round.Check()
	}
	if err != nil {
		return fmt.Errorf("the mirror in %s is damaged, so start one in a new folder: %w", m.Dir, err)
	}
	m.latest, m.snapshot = round, m.tree.Start(number, 0, lastSubtree, round.Roots)
	m.publish()
	return nil
}

// fillGenesis stores round 0. Nobody signed its leaves: the network's file fixes their root.
func (m *Mirror) fillGenesis(ctx context.Context, round chain.Block) error {
	if damage := errors.Join(m.store.Damaged()...); damage != nil {
		return fmt.Errorf("the mirror in %s is damaged, so start one in a new folder: %w", m.Dir, damage)
	}
	if leaves := genesis.Of(m.Network); leaves != nil {
		return m.store.FillFrom(0, lastSubtree, 0, leaves.Scan)
	}
	return m.fill(ctx, round, (*archive.Source).Scan)
}

// fill brings the store to a round, from the archive's bases. It stores nothing unless all of it passes scan.
func (m *Mirror) fill(ctx context.Context, round chain.Block, scan func(*archive.Source, uint8, func([]proof.Leaf) error) error) error {
	scratch := filepath.Join(m.Dir, scratchDir)
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	return m.await(ctx, func() error {
		source, err := m.archive.Source(ctx, archive.Want{Round: round, Last: lastSubtree, Shape: proof.Standard, Scratch: disk.OS(scratch)})
		if err != nil {
			return err
		}
		return m.store.FillFrom(0, lastSubtree, round.Header.Round, func(subtree uint8, visit func([]proof.Leaf) error) error {
			return scan(source, subtree, visit)
		})
	})
}

// skipTo goes to a later round in one step, with no spends. It still checks every
// certificate and link on the way, and that no leaf has changed or gone.
func (m *Mirror) skipTo(ctx context.Context, number uint64) error {
	rounds, round := m.archive.TiedRoundsAfter(m.latest.Block, m.verifier), m.latest
	for round.Header.Round < number {
		var batch []chain.Round
		for len(batch) < maxBatchRounds && round.Header.Round < number {
			err := m.await(ctx, func() (err error) {
				round, err = rounds.Next(ctx)
				return err
			})
			if err != nil {
				return err
			}
			batch = append(batch, round)
		}
		if err := m.history.Append(batch...); err != nil {
			return err
		}
	}
	m.record.TrustedTo = max(m.record.TrustedTo, number)
	if err := config.WriteJSON(filepath.Join(m.Dir, recordFile), m.record); err != nil {
		return err
	}
	if err := m.fill(ctx, round.Block, m.scanKeepingOld); err != nil {
		return err
	}
	return m.load(ctx, number)
}

// scanKeepingOld scans a subtree, and requires that its leaves up to the mirror's round are the mirror's own.
func (m *Mirror) scanKeepingOld(source *archive.Source, subtree uint8, visit func([]proof.Leaf) error) error {
	number := m.latest.Header.Round
	root, err := tree.SubtreeRoot(proof.Standard, func(hash func([]proof.Leaf) error) error {
		return source.Scan(subtree, func(leaves []proof.Leaf) error {
			old := slices.DeleteFunc(slices.Clone(leaves), func(leaf proof.Leaf) bool { return leaf.Round > number })
			return errors.Join(hash(old), visit(leaves))
		})
	})
	if err == nil && root != m.latest.Roots[subtree] {
		return fmt.Errorf("a later certified round has rewritten the leaves that subtree %d had in round %d", subtree, number)
	}
	return err
}
