package recovery

import (
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/ops/rollback"
)

// A seat that doubts its data never says that a shard is silent, so the recovery cannot go on without five others.
func TestARecoveryAsksForTheWordThoughThreeSeatsKeptRunning(t *testing.T) {
	h, r := new(heard), new(recovery)
	for seat := range 6 {
		h.seats[seat] = &rollback.Answer{Live: seat < 3, Running: seat < 3, Proven: seat < 3, InDoubt: seat >= 3}
	}
	if awaited := r.awaitedHolders(h); !strings.Contains(awaited, "resume --last-state") {
		t.Errorf("with three seats in doubt, it waits for %q", awaited)
	}
	h.seats[3].InDoubt, h.seats[4].InDoubt = false, false
	if awaited := r.awaitedHolders(h); awaited != "" {
		t.Errorf("with one seat in doubt, it waits for %q", awaited)
	}
}
