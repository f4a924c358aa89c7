package cli

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// The node itself counts as having lost its data, so that it must rejoin.
func TestACertifierThatHasLostItsVotesOnTheRosterIsNeitherIntactNorBackedUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1")
		u.spend(0, 1, 1, "")
		u.halt("certifier-0", syscall.SIGTERM)
		for _, name := range []string{"certifier-0", "certifier-1"} { // of which the second runs
			for _, file := range []string{"roster-votes", "roster-votes-spare"} {
				u.check(os.Remove(u.path("net/" + name + "/data/" + file)))
			}
			u.refused("roster-votes", "backup net/%s --out %[1]s.backup", name)
		}
		u.want(u.run(1, "check net/certifier-0"), "verdict", "damaged")
	})
}

// This goes by what a certifier has really written, so that no file is added without its check.
func TestCheckReadsEachFileOfACertifiersState(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1")
		u.spend(0, 1, 1, "")
		u.halt("certifier-0", syscall.SIGTERM)
		u.run(0, "check net/certifier-0")
		data := u.path("net/certifier-0/data")
		for _, rare := range []string{"floors", "witnessed", "forked"} {
			u.check(disk.WriteFile(disk.OS(data), rare, []byte("something")))
		}
		entries, err := os.ReadDir(data)
		u.check(err)
		for _, e := range entries {
			name := filepath.Join(data, e.Name())
			stored, _ := os.ReadFile(name) // a folder has none
			// The stamp says whether these are the node's own files, which a sound copy's are not.
			if len(stored) == 0 || e.Name() == "stamp" {
				continue
			}
			u.check(os.WriteFile(name, []byte(strings.Repeat("?", len(stored))), 0o600))
			if check := u.start("check net/certifier-0"); check.wait() == 0 || !strings.Contains(check.Stdout.String(), e.Name()) {
				t.Errorf("with %s overwritten, it says: %s", e.Name(), check.Stdout.String())
			}
			u.check(os.WriteFile(name, stored, 0o600))
		}
	})
}
