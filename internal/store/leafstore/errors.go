package leafstore

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/sys/disk"
)

var (
	// ErrNotHeld means that the store lacks a subtree, or some of its rounds.
	ErrNotHeld = errors.New("the leaf store does not hold these leaves")
	// ErrFailed means that a sync failed, so the store writes nothing more.
	// Reopening it recovers what was durable.
	ErrFailed = errors.New("the leaf store could not sync: check the disk, then restart the node")

	errClosed = errors.New("the leaf store is closed")
)

// DamageError reports stored leaves that cannot be read. It matches
// disk.ErrCorrupt. The cure is to SetAside the subtree and Fill it from a peer.
type DamageError struct {
	Subtree uint8
	Err     error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("subtree %d must be copied from a peer: %v", e.Subtree, e.Err)
}

func (e *DamageError) Unwrap() error { return e.Err }

// blameRead is blame for a reader. A failed sync may have lost pages that were
// readable but never durable, which is no reason to drop a subtree.
func (s *Store) blameRead(subtree uint8, err error) error {
	if errors.Is(err, disk.ErrCorrupt) && s.lostWrites.Load() {
		return fmt.Errorf("%w: %s", ErrFailed, err.Error())
	}
	return blame(subtree, err)
}

// blame attributes damage to a subtree, and returns other errors unchanged.
func blame(subtree uint8, err error) error {
	if !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	damageFound.Inc()
	return &DamageError{Subtree: subtree, Err: err}
}
