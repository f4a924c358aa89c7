package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// awaitStatus waits until status prints these words.
func (u *user) awaitStatus(words string) {
	u.Helper()
	u.eventually("status to say "+words, func() bool {
		status := u.start("status NET --timeout 2s")
		return status.wait() == 0 && strings.Contains(status.Stdout.String(), words)
	})
}

// Site a has two seats, so every other seat is needed.
func TestThreeSitesOfFourRestartUnattendedOnAQuorum(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --sites a,b,c,d --shards 3 --cold-start quorum")
		u.run(0, "keygen --out owner")
		var running []*process
		cutPower := func(deadSite string) {
			for _, node := range running {
				node.Signal(syscall.SIGKILL)
			}
			for _, node := range running {
				node.wait()
			}
			running = nil
			for _, n := range u.load("net/operator").Roster.Servers() {
				if n.Site != deadSite {
					running = append(running, u.start("node net/%s", n.Name))
				}
			}
		}
		cutPower("")
		u.awaitAllReady()
		u.awaitStatus("five of the 7 certifiers")
		before := u.spend(0, 1, 1, "")

		cutPower("a")
		u.awaitStatus("To start on a quorum it needs")
		u.awaitRounds()
		u.want(u.spend(3, 1, 2, ""), "round", before["round"])
		before = u.spend(0, 2, 1, "")

		var seat roster.Node
		for _, n := range u.load("net/operator").Roster.Certifiers() {
			if n.Site == "b" {
				seat = n
			}
		}
		u.run(0, "certifier approve --cold-start all net/%s", seat.Name)
		u.awaitStatus("4 of those that are up do")
		cutPower("a")
		time.Sleep(20 * time.Second)
		u.awaitStatus("approve it and have intact data, and has 4")
		u.want(u.run(0, "status NET"), "paused", true)

		u.run(0, "certifier approve --cold-start quorum net/%s", seat.Name)
		u.awaitRounds()
		u.want(u.node(seat.Name), "quorum_start", true)
		u.want(u.spend(3, 2, 2, ""), "round", before["round"])
	})
}

// awaitRounds waits for three more.
func (u *user) awaitRounds() {
	u.Helper()
	u.eventually("rounds to resume", func() bool { return u.run(0, "status NET")["paused"] == false })
	first := u.run(0, "status NET")["round"].(float64)
	u.eventually("rounds to go on", func() bool { return u.run(0, "status NET")["round"].(float64) >= first+3 })
}

func TestAQuorumStartNeedsAnArchiveAndEachSeatsOwnKey(t *testing.T) {
	u := newUser(t)
	u.want(u.run(exitUsage, "init --dir bare --archive none --cold-start quorum"), "error", config.ErrQuorumNeedsArchive.Error())
	u.run(exitUsage, "init --dir bare --cold-start most")
	u.run(0, "init --dir bare --archive none")
	u.wantRefusal("needs an archive", "certifier approve --cold-start quorum bare/certifier-0")
	u.run(exitUsage, "certifier approve --cold-start all --seat 1 bare/certifier-0")

	var keys string
	for seat := range roster.Seats {
		keys += fmt.Sprintln(u.run(0, "keygen --out key-%d", seat)["public_key"])
	}
	u.writeText("keys", keys)
	u.run(0, "init --dir net --certifier-keys keys --cold-start quorum")
	u.run(exitError, "certifier approve --cold-start quorum net/certifier-0")
	u.run(exitError, "certifier approve --cold-start quorum net/operator")
	seat, operator := u.load("net/certifier-0"), u.load("net/operator")
	want := func(kind config.ColdStart, sound bool) {
		t.Helper()
		if got, err := seat.ColdStart(); got != kind || (err == nil) != sound {
			t.Fatalf("the seat has %q (%v), want %q", got, err, kind)
		}
	}
	want(config.ColdStartAll, true)
	u.check(operator.ApproveColdStart(config.ColdStartQuorum))
	u.check(os.Rename(operator.Path(config.ColdStartFile), seat.Path(config.ColdStartFile)))
	want(config.ColdStartAll, false)
	u.check(os.Rename(u.path("key-0"), seat.Path(config.KeyFile)))
	u.run(0, "certifier approve --cold-start Quorum net/certifier-0")
	want(config.ColdStartQuorum, true)
}
