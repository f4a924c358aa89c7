package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// lastRelease is the commit of the newest release. Its own program must be able to switch to this one, and back.
const lastRelease = "d27be63cfb1b"

// buildLastRelease needs the repository's history.
func buildLastRelease(t *testing.T) string {
	source := t.TempDir()
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		t.Skip("this checkout lacks the commit " + lastRelease)
	}
	build := exec.Command("sh", "-ec", `git -C ../.. archive "$0" | tar -x -C "$1"; cd "$1"
		go build -trimpath -tags faults -ldflags "-X keelstone.example/keelstone/internal/sys/release.version=last" ./cmd/keelstone`, lastRelease, source)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(source, "keelstone")
}

func TestTheLastReleaseSwitchesToThisProgramAndBackUnderLoad(t *testing.T) {
	last := buildLastRelease(t)
	// It allows no refusal, so it shares its cores with none of the package's other networks.
	n := &network{testnet.Start(t, testnet.Config{Binary: last, Dir: t.TempDir(), Init: strings.Fields("--shards 2 --gateways 2 --leaves 10000")}), t}
	history := n.Path("history.jsonl")
	bench := n.Go("bench", "--network", n.File(), "--rate", "200", "--duration", "20m", "--call-share", "0.2", "--phone-share", "0.2", "--history", history, "--json")
	n.Await("the first spends", func() bool { return n.client("status").number("leaves") > 10000 })
	n.stage(binary, n.Nodes("")...)
	n.wantRunning(n.upgrade(exitDone, "switch"), n.Nodes("")...)

	// This program now writes rosters, an admission and a seat's whole data, which the last release must then read.
	n.Binary = binary
	n.ask(exitDone, "roster", "publish", "--dir", n.Folder())
	n.Binary = last
	wiped := n.Nodes("certifier-3")[0]
	wiped.Stop() // a kill would end its supervisor first, while the program still writes
	n.must(os.RemoveAll(filepath.Join(wiped.Dir, "data")))
	wiped.Start()
	n.AwaitReady(wiped)

	n.Binary = binary
	back := n.upgrade(exitDone, "switch", "--back")
	n.Binary = last
	if n.wantRunning(back, n.Nodes("")...); !strings.Contains(back.text("program"), "last") {
		t.Fatalf("it went back to %s", back.text("program"))
	}
	n.ask(exitDone, "roster", "publish", "--dir", n.Folder())
	n.wantRunning(n.upgrade(exitDone, "switch"), n.Nodes("")...)
	n.Binary = binary
	n.wantRunning(n.upgrade(exitDone, "finish"), n.Nodes("")...)

	n.parse(exitDone, bench.Interrupt()).is("wrong", 0, "expired", 0, "refused", 0, "unknown", 0)
	n.checkAll(history)
}
