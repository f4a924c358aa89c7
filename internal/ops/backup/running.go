package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/backup/feed"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

const (
	// feedPatience outlasts the restart of a large replica.
	feedPatience = 2 * time.Minute
	// maxGlimpses bounds the tries to read a certifier's files between two writes.
	maxGlimpses = 200
	// firstRoundPatience outlasts a new network's first round, which does not wait a round's length.
	firstRoundPatience = 10 * time.Second
)

// onceItHasARound repeats a backup that was refused before it wrote anything. A new network's nodes
// are ready just before its first round, and until they have stored that they look as if they had lost their disks.
func (t *taker) onceItHasARound(take func() error) error {
	for deadline := time.Now().Add(firstRoundPatience); ; time.Sleep(100 * time.Millisecond) {
		if err := take(); !errors.Is(err, errNoRound) || t.ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (t *taker) runningReplica() error {
	key, err := t.folder.Key()
	if err != nil {
		return fmt.Errorf("a running replica gives its leaves only to someone who can read its key: %w", err)
	}
	source := feed.Client{Address: t.folder.AdminAddress(), Key: key, Patience: feedPatience}
	head, err := source.Head(t.ctx)
	if err != nil {
		return err
	}
	t.Round = head.Round
	roots, size, err := t.verifyRounds()
	if err == nil {
		err = t.begin()
	}
	if err == nil {
		err = t.copyFile(path.Join(config.DataDir, rounds.Dir, history.RoundsFile), size)
	}
	if err == nil {
		err = t.copyFile(path.Join(config.DataDir, rounds.Dir, history.RootsFile), -1)
	}
	if splits := path.Join(config.DataDir, rounds.Dir, history.SplitsFile); err == nil && config.Exists(t.folder.Path(splits)) {
		err = t.copyFile(splits, -1)
	}
	for s := int(head.First); s <= int(head.Last) && err == nil; s++ {
		t.Progress("copying leaves", float64(s-int(head.First))/float64(1+int(head.Last-head.First)))
		t.w.put(kindSubtree, []byte{uint8(s), head.Last})
		err = t.copySubtree(source, uint8(s), roots[s])
	}
	return err
}

// verifyRounds returns the roots of the backup's round, and where it ends in the history's file.
func (t *taker) verifyRounds() (*proof.Roots, int64, error) {
	var first sync.Once
	var damage error
	latest := t.folder.Genesis
	size, err := inspect.Rounds(t.folder, t.Round, 1, func(round chain.Round) error {
		latest = round.Block
		t.Progress("verifying rounds", float64(round.Header.Round)/float64(t.Round))
		return t.ctx.Err()
	}, func(_ string, problem error) { first.Do(func() { damage = problem }) })
	if err != nil {
		return nil, 0, err
	}
	if damage == nil && latest.Header.Round != t.Round {
		damage = fmt.Errorf("it ends at round %d, and the node is at %d", latest.Header.Round, t.Round)
	}
	if damage == nil && latest.Thin() {
		damage = fmt.Errorf("it lacks the subtree roots of round %d", t.Round)
	}
	if damage != nil {
		return nil, 0, fmt.Errorf("this replica's history is damaged, so back up another: %w", damage)
	}
	return latest.Roots, size, nil
}

func (t *taker) copySubtree(source feed.Source, subtree uint8, root proof.Hash) error {
	var encoded []byte
	leaves, err := inspect.Subtree(t.ctx, root, func(visit func([]proof.Leaf) error) error {
		for start := (proof.Hash{subtree}); start[0] == subtree; {
			page, next, err := source.Leaves(t.ctx, t.Round, start)
			if err == nil {
				err = visit(page)
			}
			if err == nil {
				encoded = wire.AppendLeaves(encoded[:0], page)
				_, err = t.w.Write(encoded)
			}
			if err != nil {
				return err
			}
			start = next
		}
		return nil
	})
	t.Leaves += leaves
	if err != nil {
		return fmt.Errorf("subtree %d at round %d: %w", subtree, t.Round, err)
	}
	return nil
}

// runningCertifier reads the few small files until it has a copy that verifies.
// One that was read during a write does not.
func (t *taker) runningCertifier() error {
	var state map[string][]byte
	var err error
	for range maxGlimpses {
		state, err = t.glimpse()
		if !errors.Is(err, errUnverified) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
		if t.ctx.Err() != nil {
			return t.ctx.Err()
		}
		time.Sleep(10 * time.Millisecond)
	}
	if errors.Is(err, errUnverified) {
		return fmt.Errorf("%w\nWhen the other six certifiers are ready, stop this one and run `keelstone check`", err)
	} else if err != nil {
		return err
	}
	if err := t.begin(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(state)) {
		t.w.put(kindFile, []byte(path.Join(config.DataDir, name)))
		if _, err := t.w.Write(state[name]); err != nil {
			return err
		}
	}
	return nil
}

var errUnverified = errors.New("the certifier's state does not verify")

// glimpse reads a certifier's state, which is the files at the top of data/. It enters no folder there:
// those hold what the seat keeps for others, which may be large and is deleted within a few rounds.
func (t *taker) glimpse() (state map[string][]byte, err error) {
	names, err := dataFiles(t.folder, false)
	if err != nil {
		return nil, err
	}
	state, copied := map[string][]byte{}, disk.NewMem()
	for _, name := range names {
		data, err := sudo.ReadFile(t.folder.Path(name))
		if err == nil {
			err = disk.Replace(copied, path.Base(name), func(f disk.File) error {
				_, err := f.WriteAt(data, 0)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
		state[path.Base(name)] = data
	}
	var damage error
	report := func(file string, problem error) { damage = errors.Join(damage, fmt.Errorf("%s: %w", file, problem)) }
	t.Round = certifier.Inspect(copied, t.folder.Network, t.folder.Roster, report).Round
	certifier.InspectLost(copied, report)
	if damage != nil {
		return nil, fmt.Errorf("%w, %w: %w", errUnverified, errNoGoodCopy, damage)
	}
	return state, nil
}
