package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/consensus/rounds"
)

// lapsed is a stopped network that ran on after each of its nodes was backed up.
type lapsed struct {
	*user
	later object // a spend that no backup holds
}

func newLapsed(t *testing.T) lapsed {
	n := lapsed{user: newUser(t)}
	up := n.up("")
	n.spend(0, 1, 1, "")
	up.interrupt()
	for _, name := range n.names("*") {
		n.run(0, "backup net/%s --out %[1]s.backup", name)
	}
	up = n.start("up --dir net").await("ready")
	n.later = n.spend(0, 2, 1, "")
	up.interrupt()
	return n
}

// names lists the nodes that match a pattern.
func (u *user) names(pattern string) (names []string) {
	dirs, err := config.NodeDirs(u.path("net"))
	u.check(err)
	for _, dir := range dirs {
		if match, _ := filepath.Match(pattern, filepath.Base(dir)); match {
			names = append(names, filepath.Base(dir))
		}
	}
	return names
}

func (n lapsed) restore(pattern string) {
	for _, name := range n.names(pattern) {
		n.run(0, "restore net/%s --from %[1]s.backup --replace", name)
	}
}

func (n lapsed) wipe(pattern string) {
	for _, name := range n.names(pattern) {
		n.check(os.RemoveAll(n.path("net/" + name + "/data")))
	}
}

// declareEmptied requires a node that was wiped in a full stop to wait, and gives it the operator's word.
func (u *user) declareEmptied(name string) {
	u.Helper()
	u.eventually(name+" to wait for its own disk", func() bool {
		held, _ := os.ReadFile(u.path("net/" + name + "/data/held"))
		return strings.Contains(string(held), name)
	})
	u.run(0, "resume --last-state net/%s", name)
}

// declareLast gives the operator's word to the certifiers that match a pattern, once all are short of intact seats.
func (u *user) declareLast(pattern string) {
	u.Helper()
	names := u.names(pattern)
	for _, name := range names {
		u.eventually(name+" to wait for intact certifiers", func() bool {
			held, _ := os.ReadFile(u.path("net/" + name + "/data/held"))
			return strings.Contains(string(held), "intact certifiers")
		})
	}
	u.run(0, "resume --last-state net/%s", strings.Join(names, " net/"))
}

// wantNoRounds starts the network, and requires that it does not take the later
// spend's state a second time. It returns the running network.
func (n lapsed) wantNoRounds() *process {
	n.Helper()
	began := time.Now()
	up := n.start("up --dir net")
	n.wantPaused(began)
	return up
}

// wantPaused requires that no round is certified after the nodes began to start.
func (n lapsed) wantPaused(began time.Time) {
	n.Helper()
	n.eventually("every node to report", func() bool {
		status := n.start("status NET --timeout 1s --json")
		return status.wait() == 0 && !strings.Contains(status.Stdout.String(), `"up":false`)
	})
	again := n.start("spend NET --key owner --source %s --payload %s --timeout 5s", hash(2), hash(2))
	if again.wait() == 0 {
		n.Fatalf("a state was spent twice, first in round %v:\n%s", n.later["round"], &again.Stdout)
	}
	// A gateway counts five seconds from when it got its round, which may be after the spend began. No other may come meanwhile.
	status := n.run(0, "status NET")
	if status["paused"] != true {
		if dated, err := time.Parse(time.RFC3339, fmt.Sprint(status["time"])); err != nil || dated.After(began) {
			n.Fatalf("the newest round is not from before the start: %v", status)
		}
		time.Sleep(rounds.PausedAfter(0))
		n.want(n.run(0, "status NET"), "paused", true, "round", status["round"])
	}
}

func (n lapsed) readiness(name string) string {
	f, err := config.Load(n.path("net/" + name))
	n.check(err)
	response, err := http.Get("http://" + f.AdminAddress() + "/readyz")
	n.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.check(err)
	return string(body)
}

func TestRestoringEveryNodeCertifiesNoRoundTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		n.restore("*")
		up := n.wantNoRounds()
		for _, name := range []string{"certifier-0", "certifier-6"} {
			log, err := os.ReadFile(n.path("net/" + name + "/log"))
			n.check(err)
			detail, _ := n.node(name)["detail"].(string)
			for where, text := range map[string]string{"log": string(log), "status": detail, "readiness": n.readiness(name)} {
				if !strings.Contains(text, "resume --last-state") {
					t.Errorf("the %s of %s does not say what it waits for: %s", where, name, text)
				}
			}
		}

		// Neither a restart nor a second backup ends the wait, even one taken after the operator's statement.
		folders := "net/" + strings.Join(n.names("*"), " net/")
		n.run(exitUsage, "resume %s", folders)
		n.declareLast("certifier-[0-3]")
		up.interrupt()
		n.run(exitError, "resume --last-state %s", folders) // a stopped node could only store it
		for _, name := range n.names("*") {
			n.check(os.Remove(n.path(name + ".backup")))
			n.run(0, "backup net/%s --out %[1]s.backup", name)
		}
		n.restore("*-[0-4]")
		up = n.wantNoRounds()

		n.declareLast("certifier-*")
		up.await("ready")
		n.spend(3, 1, 2, "")
	})
}

func TestWipedAndRestoredNodesCertifyNoRoundTwice(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]string{"certifiers and one replica wiped": "aggregator-0-2", "certifiers and two replicas wiped": "aggregator-0-[12]"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				n := newLapsed(t)
				n.restore("aggregator-*")
				n.wipe("certifier-*")
				n.wipe(wiped)
				n.wantNoRounds()
			})
		})
	}
}

// Only seats hold locks and marks, so an intact shard does not stand in for them. It does give them its rounds.
func TestARestoredCommitteeResumesFromAnIntactShardOnItsOperatorsWord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		n.restore("certifier-*")
		n.restore("aggregator-0-2")
		up := n.wantNoRounds()
		n.declareLast("certifier-[0-4]")
		up.await("ready")
		n.want(n.spend(3, 2, 2, ""), "round", n.later["round"])
		n.spend(0, 3, 1, "")
		for _, name := range n.names("*") {
			n.awaitReady(name)
		}
	})
}

func TestARestoredShardCannotOverruleAnIntactCommittee(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		n.restore("aggregator-*")
		began := time.Now()
		n.start("up --dir net")
		n.wantPaused(began)
	})
}

func TestARestoredCommitteeLearnsOfItsHandoverFromTheShard(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		up := n.start("up --dir net").await("ready")
		key := n.keygen("newcomer")
		n.run(0, "certifier approve --seat 6 --public-key %s net/%s", key, strings.Join(n.names("certifier-[0-5]"), " net/"))
		replace := n.start("certifier replace --dir net --seat 6 --public-key %s", key).await("five of the other")
		n.check(os.Rename(n.path("newcomer"), n.path("net/certifier-6/node.key")))
		replace.wait()
		n.spend(0, 3, 1, "")
		up.interrupt()

		n.restore("certifier-[0-5]")
		n.wipe("certifier-6")
		up = n.start("up --dir net")
		n.declareEmptied("certifier-6")
		n.declareLast("certifier-[0-5]")
		up.await("ready")
		n.spend(3, 3, 2, "")
		n.spend(0, 4, 1, "")
		n.want(n.run(0, "status NET"), "epoch", 1)
	})
}

// An operator whose machines are new may wipe the restored data, to end its wait.
func TestNodesRestoredIntoNewFoldersAndThenWipedCertifyNoRoundTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		for _, name := range slices.Concat(n.names("certifier-*"), n.names("aggregator-*")) {
			folder := n.path("net/" + name)
			n.check(os.Rename(folder, n.path(name+".lost")))
			n.check(os.Mkdir(folder, 0o700))
			n.check(os.Rename(n.path(name+".lost/"+config.KeyFile), filepath.Join(folder, config.KeyFile)))
			n.run(0, "restore net/%s --from %[1]s.backup", name)
		}
		n.wipe("*")
		n.wantNoRounds()
	})
}

func TestLeaveToReleaseALockLastsForOneStart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("").interrupt()
		u.run(exitUsage, "resume --release-lock --last-state net/certifier-0")
		u.want(u.run(0, "resume --release-lock net/certifier-0 net/aggregator-0-0"), "resumed", []string{"certifier-0"})
		leave := u.path("net/certifier-0/data/release-lock")
		if !config.Exists(leave) {
			t.Fatal("the command left no word for the certifier")
		}
		u.start("up --dir net").await("ready")
		u.eventually("the certifier to use up its leave", func() bool { return !config.Exists(leave) })
	})
}

// declareRestored gives the word as an earlier manual had it, to replicas too, which no longer ask for it.
func (u *user) declareRestored(pattern string) {
	u.Helper()
	u.declareLast("certifier-*")
	u.run(0, "resume --last-state net/%s", strings.Join(u.names(pattern), " net/"))
}
