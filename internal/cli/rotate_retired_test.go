package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
)

// Whoever holds the removed gateway has the new operator.json, which is no secret.
func TestARestoredFolderAsksBeforeItLetsARetiredKeyBackIn(t *testing.T) {
	for flag, wantBack := range map[string]bool{"--keep": false, "--bring-back": true} {
		t.Run(flag[2:], func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				u := newUser(t)
				u.machines("--gateways 2")
				u.steal()
				folders, _ := filepath.Glob(u.path("far/*/gateway-1"))
				old, _ := u.load("net/operator").Roster.Node("gateway-1")
				u.run(0, "gateway remove --dir thief --node gateway-1")
				u.awaitShutOut(strings.TrimPrefix(folders[0], u.dir))
				u.check(os.RemoveAll(u.path("net/operator")))
				u.run(0, "restore net/operator --from stolen")

				u.run(exitError, "operator rotate --dir net --timeout 2s")
				u.send("*/" + config.TrustFile)
				if said := fmt.Sprint(u.run(exitError, "operator rotate --dir net")); !strings.Contains(said, "old keys: gateway-1.") {
					t.Fatal("it failed for another reason:", said)
				}
				u.run(0, "operator rotate --dir net %s gateway-1", flag)
				if back := u.load("net/operator").Roster.Lists(old.Name, old.Key); back != wantBack {
					t.Errorf("the old key is listed: %v", back)
				}
			})
		})
	}
}
