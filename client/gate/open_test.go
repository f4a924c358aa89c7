package gate_test

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

func TestOpenATicketThatWasNeverAdmittedIsNotCalledUsed(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	scan := venue{t, startNetwork(t), t.TempDir()}.scanner()
	for what, c := range map[string]struct {
		fatal    int
		restored bool
	}{
		"a crash just before the opening":          {steps - 1, false},
		"a crash after its receipt, and a restore": {afterReceipt, true},
	} {
		source, names := chaintest.Hash(what), map[string]bool{}
		var dying sync.WaitGroup
		dying.Go(func() {
			scan(t.Context(), source, names, func(step int) {
				if step == c.fatal {
					runtime.Goexit()
				}
			})
			t.Errorf("a scan has no step %d", c.fatal)
		})
		dying.Wait()
		if c.restored {
			clear(names)
		}
		if got := scan(t.Context(), source, names, nil); got != gate.Doubtful {
			t.Errorf("after %s, the ticket is %v", what, got)
		}
	}
}
