package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARevocationThatAMachineCannotStoreFailsAndStopsItsGateway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first := f.deploy()
		second := f.operate(exitDone, "token", "add", "second").text("token")
		f.Await("the gateway to take the token", func() bool { return f.honours(1, first) })
		machine, _ := f.holder("gateway-1")
		shelf := filepath.Join(f.home(machine), "tokens.signed")
		f.must(os.Remove(shelf))
		f.must(os.MkdirAll(filepath.Join(shelf, "in the way"), 0o700))

		if out := f.Run("token", "revoke", "first", "--dir", f.Folder()); out.Code != exitError || !strings.Contains(out.Stderr, hostOf(machine)+" cannot store") {
			t.Errorf("%+v", out)
		}
		f.Await("status to name the gateway", func() bool {
			out := f.Run("status", "--network", f.File(), "--timeout", "2s").Stdout
			return strings.Contains(out, "node_down") && strings.Contains(out, "gateway-1")
		})
		if f.honours(1, first) {
			t.Error("the revoked token works")
		}

		f.must(os.RemoveAll(shelf))
		f.awaitTokens(t, second, first)
	})
}
