package mirror

import (
	"context"
	"fmt"
)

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
