package cli

import (
	"syscall"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenTwoSilentCertifiersDoNotStopTheRoundsInAReplacement(t *testing.T) {
	known.Skip(t)
	u := newUser(t)
	u.up("")
	newcomer := u.beginReplacement()
	u.halt("certifier-5", syscall.SIGTERM)
	u.halt("certifier-6", syscall.SIGTERM)
	u.approveForSeat3(newcomer)
	if code := u.start("spend NET --key owner --source %s --payload %s --timeout 20s", hash(1), hash(1)).wait(); code != 0 {
		t.Errorf("a spend ended with exit code %d", code)
	}
}
