//go:build faults

package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Rounds go on without shard 1, so each step of its recovery sees a later one. The next
// recovery may find certifiers that have gone back, and must know of the last.
func TestEachStepOfARecoveryStoresTheRoundThatItSaw(t *testing.T) {
	u := newUser(t)
	u.up("--shards 2 --replicas 1")
	u.halt("aggregator-1-0", syscall.SIGTERM)
	u.run(0, "backup net/aggregator-1-0 --out taken")
	backup, err := os.ReadFile(u.path("taken"))
	u.check(err)
	wantStored := func(when string, seen float64) {
		t.Helper()
		var stored struct {
			Version int     `json:"version"`
			Round   float64 `json:"round"`
		}
		u.check(config.ReadJSON(u.path("net/operator/"+setup.ReachedFile), &stored))
		if stored.Round < seen {
			t.Errorf("%s, it had seen round %v, and stored %v", when, seen, stored.Round)
		}
	}
	round := func() float64 { return u.run(0, "status NET")["round"].(float64) }
	const line = "recover --dir net --shard 1 --backup backup"

	// A pipe holds it between its first look and its last.
	u.check(syscall.Mkfifo(u.path("backup"), 0o600))
	u.env = []string{"KEELSTONE_CRASH_AT=suspended"}
	first := u.start(line)
	var pipe *os.File
	u.eventually("it to open the backup", func() bool {
		pipe, err = os.OpenFile(u.path("backup"), os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	later := round() + 10
	u.eventually("more rounds", func() bool { return round() > later+1 })
	u.check(os.Rename(u.path("taken"), u.path("backup")))
	_, err = pipe.Write(backup)
	u.check(err)
	u.check(pipe.Close())
	u.want(object{"exit": first.wait()}, "exit", 137)
	wantStored("with the shard suspended", later)

	u.env = []string{"KEELSTONE_CRASH_AT=archived"}
	second := u.start(line)
	u.want(object{"exit": second.wait()}, "exit", 137)
	_, said, _ := strings.Cut(second.Stdout.String(), "the restart is certified, as of round ")
	var restart float64
	_, err = fmt.Sscan(said, &restart)
	u.check(err)
	wantStored("with the restart certified", restart)

	u.env = nil
	wantStored("at its end", u.run(0, line)["round"].(float64))
}
