package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

// pay is a spend by a wallet that keeps its newest round, which the harness takes from any other.
func (u *user) pay(source, payload int, flags string) testnet.Output {
	line := fmt.Sprintf("spend --network net/network.json --source %s --payload %s %s", hash(source), hash(payload), flags)
	return u.program().Go(strings.Fields(line)...).Wait()
}

func (u *user) wantOutput(got testnet.Output, code int, text string) {
	u.Helper()
	if got.Code != code || !strings.Contains(got.Stdout+got.Stderr, text) {
		u.Fatalf("want exit code %d and %q, got %+v", code, text, got)
	}
}

// A last round that is too near draws the shard's word that the spend is not logged.
// A wait to open a named pipe would stop a simulated clock.
func TestSpendSaysRefusedOnlyByARecordThatItCanKeep(t *testing.T) {
	u := newUser(t)
	u.up("--round 1s")
	tooLate := func(flags string) testnet.Output {
		return u.pay(1, 1, fmt.Sprint(flags, " --last-round ", u.run(0, "status NET")["round"].(float64)+8))
	}
	u.wantOutput(tooLate("--key owner"), 5, "refused")

	key, err := os.ReadFile(u.path("owner"))
	u.check(err)
	u.check(syscall.Mkfifo(u.path("pipe"), 0o600))
	for flags, code := range map[string]int{"": 6, "--new": 5, "--record owner.sent": 5, "--record elsewhere/record": 6} {
		go os.WriteFile(u.path("pipe"), key, 0o600) //nolint:errcheck // the spend then has no key
		u.wantOutput(tooLate("--key pipe "+flags), code, "too late")
	}

	// A key that is restored without its record may have sent anything.
	u.check(os.WriteFile(u.path("restored"), key, 0o600))
	u.wantOutput(tooLate("--key restored"), 6, "whole life")
	u.run(0, "keygen --out apart --record its/record")
	u.wantOutput(tooLate("--key apart --record its/record"), 5, "refused")

	// Root can write in a read-only folder, but nobody can make a folder where a file is.
	u.check(os.WriteFile(u.path("copy"), key, 0o600))
	u.check(os.WriteFile(u.path("copy.sent"), nil, 0o600))
	u.wantOutput(tooLate("--key copy"), 6, "cannot be kept")
	u.wantOutput(u.pay(2, 1, "--key copy"), 0, "certified")
	u.wantOutput(tooLate("--key owner --record copy"), 2, "want a folder")

	// Another process has a send of the state on record. A link to the key finds the same record.
	u.check(os.Symlink("owner", u.path("link")))
	state, err := proof.ParseHash(u.spend(5, 1, 1, "--last-round 0")["state_id"].(string))
	u.check(err)
	u.check(client.Folder(u.path("owner.sent")).Add([]client.Send{{State: state}}))
	u.wantOutput(tooLate("--key link"), 6, "record has an earlier one")
}

// Every disk goes back to one snapshot, so no node can tell.
func TestOneWalletStopsANetworkThatWasPutBackWhole(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := outrun{lapsed{user: newUser(t)}}
		up := n.up("")
		n.spend(0, 1, 1, "")
		up.interrupt()
		n.check(exec.Command("cp", "-a", n.path("net"), n.path("snapshot")).Run())
		up = n.start("up --dir net").await("ready")
		time.Sleep(time.Second)
		n.wantOutput(n.pay(2, 1, "--key owner --record wallet"), 0, "certified")
		lost := n.run(0, "status NET")["round"].(float64)
		up.interrupt()

		n.goBack(false)
		n.start("up --dir net").await("ready")
		n.eventually("the rounds to pass the lost ones", func() bool { return n.run(0, "status NET")["round"].(float64) > lost+5 })
		n.spend(0, 3, 1, "") // a wallet that holds no round notices nothing
		if failure := n.run(1, "lookup NET --state-id %s --record wallet", hash(4)); !strings.Contains(fmt.Sprint(failure["error"]), "gone back") {
			t.Fatalf("got %v", failure)
		}
		n.eventually("the rounds to stop", func() bool { return n.run(0, "status NET")["paused"] == true })
		n.wantNotSpentAgain()
	})
}

// With a record that cannot be made, such a key could spend nothing.
func TestAKeyInAReadOnlyFolderHasNoRecordUnlessOneIsThere(t *testing.T) {
	if os.Getuid() == 0 {
		t.Skip("root can write anywhere")
	}
	dir := t.TempDir()
	err := errors.Join(os.WriteFile(dir+"/new", nil, 0o600), os.WriteFile(dir+"/used", nil, 0o600), os.Mkdir(dir+"/used.sent", 0o700), os.Chmod(dir, 0o500))
	defer os.Chmod(dir, 0o700) //nolint:errcheck // the cleanup then fails
	if fresh, used := recordBeside(dir+"/new"), recordBeside(dir+"/used"); err != nil || fresh != nil || used == nil {
		t.Errorf("the records are %v and %v: %v", fresh, used, err)
	}
}
