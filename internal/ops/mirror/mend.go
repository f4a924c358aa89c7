package mirror

import (
	"context"
	"fmt"
	"time"
)

// keepMending mends the rounds that clients' questions find damaged, until ctx ends. A start reads only the newest.
func (m *Mirror) keepMending(ctx context.Context) {
	const every, afterFailure = 250 * time.Millisecond, 10 * time.Second
	for wait := every; ; {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		wait = every
		if damaged := m.history.Damaged(); len(damaged) > 0 {
			m.Log.Warn("stored rounds are damaged, and are taken from the archive again", "first", damaged[0], "count", len(damaged))
			if err := m.mendHistory(ctx); err != nil && ctx.Err() == nil {
				m.Log.Error("cannot mend a stored round; trying again", "error", err)
				wait = afterFailure
			}
		}
	}
}

// mendHistory replaces the stored rounds that have been found damaged with the archive's.
// They go in order, since a damaged handover hides the committees after it.
func (m *Mirror) mendHistory(ctx context.Context) error {
	for {
		if err := m.verifier.Learn(m.history.Handovers()...); err != nil {
			return err
		}
		damaged := m.history.Damaged()
		if len(damaged) == 0 {
			return nil
		}
		round, err := m.archive.Round(ctx, damaged[0], m.verifier)
		if err == nil {
			err = m.history.Repair(round)
		}
		if err != nil {
			return fmt.Errorf("mend the mirror's copy of round %d: %w", damaged[0], err)
		}
	}
}
