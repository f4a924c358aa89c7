package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// wantProblems waits for as long as any problem may take to show or to end, and compares their kinds.
func (u *user) wantProblems(kinds string) (problems []problemResult) {
	u.Helper()
	time.Sleep(10 * time.Second)
	text, err := json.Marshal(u.run(0, "status NET")["problems"])
	u.check(err)
	u.check(json.Unmarshal(text, &problems))
	var got []string
	for _, p := range problems {
		got = append(got, p.Kind)
	}
	if strings.Join(got, " ") != kinds || problems == nil {
		u.Fatalf("the problems are %s, want %q", text, kinds)
	}
	return problems
}

func TestStatusNamesWhatIsLostAndWhatCanBeStopped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.start("up --dir net --shards 2").await("ready")
		u.wantProblems("")
		u.run(0, "status NET --can-stop aggregator-1-0,certifier-0,certifier-1")
		u.run(exitNotReady, "status NET --can-stop gateway-0")
		u.run(exitUsage, "status NET --can-stop certifier-7")

		u.halt("aggregator-1-1", syscall.SIGKILL)
		if p := u.wantProblems("node_down")[0]; p.Node != "aggregator-1-1" || *p.Shard != 1 || !strings.Contains(p.Cause, "not running") {
			t.Errorf("a dead replica is %+v", p)
		}
		if p := u.wantProblems("node_down")[0]; p.Machine != "127.0.0.1" || !strings.Contains(p.Next, "`keelstone replace --machine 127.0.0.1`") {
			t.Errorf("beside the operator's folder, the advice must name the machine: %+v", p)
		}
		u.check(os.WriteFile(u.path("public.json"), []byte(u.read(u.path("net/network.json"))), 0o600))
		if told := fmt.Sprint(u.run(0, "status --network public.json --require no-critical")["problems"]); strings.Contains(told, "127.0.0.1") {
			t.Errorf("a stranger is told where a node runs: %s", told)
		}
		u.run(exitNotReady, "status NET --can-stop aggregator-1-0")
		u.run(0, "status NET --can-stop aggregator-0-0")

		u.halt("aggregator-1-2", syscall.SIGKILL)
		if p := u.wantProblems("shard_lost")[0]; *p.Shard != 1 || p.Severity != "critical" || !strings.Contains(p.Next, "recover --shard 1`") {
			t.Errorf("a lost shard is %+v", p)
		}
		u.run(exitNotReady, "status NET --require gateway-0,no-critical")
		u.start("node net/aggregator-1-1")
		u.start("node net/aggregator-1-2")
		u.wantProblems("")
		if log := u.read(u.path("net/gateway-0/log")); strings.Count(log, `"shard_lost"`) != 2 {
			t.Errorf("the gateway must log the loss once, and its end:\n%s", log)
		}
	})
}

func TestStatusBlamesNoLinkForAShardThatIsLostAtAFullStop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.start("up --dir net --shards 3 --replicas 1")
		up.await("ready")
		time.Sleep(3 * time.Second)
		up.interrupt()
		folders, err := filepath.Glob(u.path("net/*-[0-9]"))
		u.check(err)
		for _, folder := range folders {
			if name := filepath.Base(folder); name != "aggregator-2-0" {
				u.start("node net/%s", name)
			}
		}
		time.Sleep(15 * time.Second)
		u.wantProblems("shard_lost node_held")
	})
}

func TestStatusAndTheLogSayWhyTheArchiveLags(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.start("up --dir net --replicas 1").await("ready")
		u.wantProblems("")
		u.check(os.Rename(u.path("net/archive"), u.path("away")))
		if p := u.wantProblems("archive_failing")[0]; strings.Contains(p.Cause, u.dir) {
			t.Errorf("anyone may read this path: %s", p.Cause)
		}
		u.check(os.Rename(u.path("away"), u.path("net/archive")))
		u.wantProblems("")
		if log := u.read(u.path("net/aggregator-0-0/log")); strings.Count(log, `"archive_failing"`) != 2 {
			t.Errorf("the replica must log the failure once, and its end:\n%s", log)
		}
	})
}
