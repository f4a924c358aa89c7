package cli

import (
	"syscall"
	"testing"

	"keelstone.example/keelstone/test/known"
)

// Five others were there when the old key was shut out. Two of them fail before the newcomer has started.
func TestOpenTwoCertifiersThatFailBesideAVacantSeatDoNotStopTheRounds(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.beginReplacement()
		u.halt("certifier-5", syscall.SIGTERM)
		u.halt("certifier-6", syscall.SIGTERM)
		u.seatNewcomer()
		if code := u.start("spend NET --key owner --source %s --payload %s --timeout 20s", hash(1), hash(1)).wait(); code != 0 {
			t.Errorf("a spend ended with exit code %d", code)
		}
	})
}
