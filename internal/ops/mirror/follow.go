package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

const (
	// A mirror that is behind stores its rounds in batches of up to this size.
	maxBatchRounds, maxBatchLeaves = 256, 1 << 16
	// flushEvery is how soon an export can see a round.
	flushEvery = 5 * time.Second
)

// ErrRewritten means that a round lists a state that was already spent.
var ErrRewritten = errors.New("it was already spent")

// Run checks one round after another, up to Options.To or the first that fails, and the bases beside them.
func (m *Mirror) Run(ctx context.Context) error {
	if trusted := min(m.TrustTo, m.To); trusted > m.latest.Header.Round {
		if err := m.skipTo(ctx, trusted); err != nil {
			return err
		}
	}
	checked := map[uint8]uint64{}
	check := func(ctx context.Context) error {
		return m.await(ctx, func() error { return m.checkBases(ctx, checked) })
	}
	group, running := errgroup.WithContext(ctx)
	followed := make(chan struct{})
	group.Go(func() error {
		defer close(followed)
		return m.follow(running)
	})
	group.Go(func() (err error) {
		for err == nil {
			select {
			case <-followed:
				return nil
			case <-time.After(lookForBasesEvery):
				err = check(running)
			}
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return check(ctx)
}

// follow reads the next round and checks its signatures while the last goes into the tree.
func (m *Mirror) follow(ctx context.Context) error {
	ctx, stopReading := context.WithCancel(ctx)
	defer stopReading()
	rounds, readErr, parent := make(chan signedRound, 1), make(chan error, 1), m.latest
	go func() {
		readErr <- m.read(ctx, parent, rounds)
		close(rounds)
	}()
	var b batch
	err := m.applyAll(rounds, &b)
	stopReading()
	if stopped := <-readErr; err == nil {
		err = stopped
	}
	commitErr := m.commit(&b)
	if commitErr != nil {
		return errors.Join(err, commitErr)
	}
	return errors.Join(err, m.store.Flush())
}

// batch is the rounds that have passed and are not stored yet.
type batch struct {
	rounds []chain.Round
	leaves int
}

func (m *Mirror) applyAll(rounds <-chan signedRound, b *batch) error {
	flush := time.NewTicker(flushEvery)
	defer flush.Stop()
	// A round that another follows at once waits for it, to share its syncs.
	settled := time.NewTimer(time.Hour)
	defer settled.Stop()
	for {
		var err error
		select {
		case round, more := <-rounds:
			if !more {
				return nil
			}
			err = m.apply(round, b)
			settled.Reset(time.Millisecond)
			if err == nil && (len(b.rounds) >= maxBatchRounds || b.leaves >= maxBatchLeaves) {
				err = m.commit(b)
			}
		case <-settled.C:
			err = m.commit(b)
		case <-flush.C:
			err = m.commit(b)
			if err == nil {
				err = m.store.Flush()
			}
		}
		if err != nil {
			return err
		}
	}
}

// apply adds a round's leaves to the tree, if they take it to the certified root.
func (m *Mirror) apply(r signedRound, b *batch) error {
	var leaves []proof.Leaf
	var objects []string
	for _, s := range r.shares {
		if s.object != "" {
			leaves, objects = append(leaves, s.leaves...), append(objects, s.object)
		}
	}
	number := r.Header.Round
	overlay, err := m.tree.Fork(nil, number, leaves, nil)
	if err != nil {
		return err
	}
	if len(overlay.Leaves()) < len(leaves) {
		return rewritten(r, overlay)
	}
	r.Roots = new(proof.Roots)
	for subtree := range r.Roots {
		r.Roots[subtree] = overlay.Root(uint8(subtree))
	}
	if r.Roots.Root() != r.Header.Root || r.Header.Leaves != m.latest.Header.Leaves+uint64(len(leaves)) {
		return fmt.Errorf("round %d's certified tree is not round %d's plus the %d leaves in archive objects %v: "+
			"either a leaf was rewritten, removed or added unsigned, or those objects are false", number, number-1, len(leaves), objects)
	}
	if err := m.store.Append(0, lastSubtree, number, overlay.Leaves()); err != nil {
		return err
	}
	snapshot, err := m.tree.Certify(overlay, r.Roots)
	if err != nil {
		return err
	}
	m.latest, m.snapshot = r.Round, snapshot
	b.rounds, b.leaves = append(b.rounds, r.Round), b.leaves+len(leaves)
	return nil
}

// rewritten names the first leaf that the tree did not take.
func rewritten(r signedRound, overlay *tree.Overlay) error {
	for _, s := range r.shares {
		for _, leaf := range s.leaves {
			_, taken := slices.BinarySearchFunc(overlay.Leaves(), leaf, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
			if !taken {
				return &archive.ObjectError{Name: s.object, Err: fmt.Errorf("round %d binds state %s, and %w", leaf.Round, leaf.ID, ErrRewritten)}
			}
		}
	}
	return ErrRewritten
}

// commit stores a batch's rounds, and only then lets the store write their leaves.
func (m *Mirror) commit(b *batch) error {
	if len(b.rounds) == 0 {
		return nil
	}
	if err := m.history.Append(b.rounds...); err != nil {
		return err
	}
	*b = batch{}
	m.publish()
	m.tree.Fold()
	return m.store.Maintain()
}

func (m *Mirror) publish() {
	m.view.Store(&view{m.latest, m.snapshot, time.Now()})
	if m.front != nil {
		m.front.announce()
	}
	if m.Checked != nil {
		m.Checked(m.latest.Header)
	}
}
