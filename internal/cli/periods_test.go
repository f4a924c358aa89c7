package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyOnePeriodListsTheImportedStates(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--leaves 100 --archive kept")
		round := u.spend(0, 1, 2, "")["round"]
		u.run(0, "mirror NET --archive kept --dir copy --to %v", round)
		for period, want := range map[string]int{"--from 1991-01-01 --to 1991-02-01": 0, fmt.Sprint("--from 1991-02-01 --to ", round): 101, "--from 0 --to 0": 100} {
			export := u.start("export --dir copy %s", period)
			if code, got := export.wait(), strings.Count(export.Stdout.String(), "\n"); code != 0 || got != want {
				t.Errorf("%s lists %d states and exits with %d, want %d states", period, got, code, want)
			}
		}
	})
}

func TestAnAuditThatIsInterruptedBeforeItsLastRoundFails(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		for to, want := range map[string]int{"--to 1000000": exitError, "": 0} {
			audit := u.start("audit NET --follow --from 0 %s", to).await("round ")
			if code := audit.interrupt(); code != want {
				t.Errorf("%s exits with %d, want %d", audit.line, code, want)
			}
		}
	})
}
