package cli

import (
	"flag"
	"syscall"
	"testing"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

func TestOpenTwoSilentCertifiersDoNotStopTheRoundsInAReplacement(t *testing.T) {
	skipUnlessOpen(t)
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
