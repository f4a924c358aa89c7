package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/test/testnet"
)

// outrun is a stopped network that ran on after "snapshot" was copied from its folder.
type outrun struct {
	lapsed
}

func newOutrun(t *testing.T, archived bool, flags string) outrun {
	u := newUser(t)
	if archived {
		flags += " --archive " + u.path("archive")
	}
	return u.outrun(archived, flags)
}

func (u *user) outrun(archived bool, flags string) outrun {
	n := outrun{lapsed{user: u}}
	up := n.up(flags)
	n.spend(0, 1, 1, "")
	up.interrupt()
	n.check(exec.Command("cp", "-a", n.path("net"), n.path("snapshot")).Run())

	up = n.start("up --dir net").await("ready")
	time.Sleep(2 * time.Second)
	n.later = n.spend(0, 2, 1, "")
	time.Sleep(time.Second)
	if archived { // the rounds stop first, so that the archive has them all
		n.killAll("certifier-*")
		n.eventually("the archive to have every round", func() bool {
			status := n.run(0, "status NET")
			return status["paused"] == true && status["archive"].(object)["round"] == status["round"]
		})
	}
	up.interrupt()
	return n
}

// goBack puts every folder but the holders' back to the snapshot. With no trace, that is
// like a snapshot of whole disks, which nodes cannot tell from their own.
func (n outrun) goBack(trace bool, holders ...string) {
	for _, name := range n.names("*") {
		if slices.Contains(holders, name) {
			continue
		}
		if !trace && config.Exists(n.path("snapshot/"+name+"/data/stamp")) {
			n.check(testnet.DisguiseAsSnapshot(n.path("snapshot/"+name+"/data"), n.path("net/"+name+"/data")))
		}
		n.check(os.RemoveAll(n.path("net/" + name)))
		n.check(os.Rename(n.path("snapshot/"+name), n.path("net/"+name)))
	}
}

// killAll kills the nodes that match a pattern, and waits until they have gone.
func (n outrun) killAll(pattern string) {
	left := n.running()
	for _, name := range n.names(pattern) {
		n.signal(name, syscall.SIGKILL)
		left--
	}
	n.eventually("the nodes to end", func() bool { return n.running() == left })
}

// startAllBut starts each other node by itself.
func (n outrun) startAllBut(absent ...string) {
	for _, name := range n.names("*") {
		if !slices.Contains(absent, name) {
			n.start("node net/%s", name)
		}
	}
}

// awaitReason waits until a node's log and its entry in status both say so.
func (u *user) awaitReason(name, reason string) {
	u.Helper()
	u.eventually(name+" to say "+reason, func() bool {
		log, _ := os.ReadFile(u.path("net/" + name + "/log"))
		if !strings.Contains(string(log), reason) || u.start("status NET --timeout 1s").wait() != 0 {
			return false
		}
		detail, _ := u.node(name)["detail"].(string)
		return strings.Contains(detail, reason)
	})
}

func (n outrun) wantNotSpentAgain() {
	n.Helper()
	again := n.start("spend NET --key owner --source %s --payload %s --timeout 8s", hash(2), hash(2))
	if again.wait() == 0 {
		n.Fatalf("a state was spent twice, first in round %v:\n%s", n.later["round"], &again.Stdout)
	}
}

func (n outrun) wantNothingLost() {
	n.Helper()
	n.want(n.spend(3, 2, 2, ""), "round", n.later["round"])
	n.spend(0, 3, 1, "")
}

func TestSnapshotsWaitForTheArchiveAndAreRecoveredFromIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newOutrun(t, true, "--shards 2")
		n.goBack(false)
		n.check(os.Rename(n.path("archive"), n.path("unmounted")))
		n.start("up --dir net")
		n.awaitReason("aggregator-0-0", "waits to read the newest round in the archive")
		n.wantNotSpentAgain()

		n.check(os.Rename(n.path("unmounted"), n.path("archive")))
		n.awaitReason("aggregator-0-0", "keelstone recover")
		n.wantNotSpentAgain()

		n.killAll("aggregator-*")
		for _, name := range n.names("aggregator-*") {
			n.check(os.Rename(n.path("net/"+name), n.path("old-"+name)))
		}
		n.run(0, "recover --dir net --shard all")
		n.wantNothingLost()
	})
}

func TestOneHolderStopsSnapshotsFromSpendingAStateAgain(t *testing.T) {
	t.Parallel()
	for _, holder := range []string{"gateway-0", "certifier-6"} {
		t.Run(holder, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				n := newOutrun(t, false, "")
				n.goBack(false, holder)
				n.start("up --dir net")
				n.awaitReason("aggregator-0-0", "old or empty disks")
				n.wantNotSpentAgain()
			})
		})
	}
}

func TestCopiesWaitForALateHolderAndResumeFromIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const holder = "aggregator-0-2"
		n := newOutrun(t, false, "")
		n.goBack(true, holder)
		n.startAllBut(holder)
		n.awaitReason("certifier-0", "is a copy")
		n.wantNotSpentAgain()
		n.start("node net/%s", holder)
		n.declareLast("certifier-[0-4]") // which is true of the holder's round
		n.awaitReady("gateway-0")
		n.wantNothingLost()
	})
}

func TestAHolderThatComesAfterTheForkStopsTheNetwork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const holder = "aggregator-0-2"
		n := newOutrun(t, false, "")
		n.goBack(false, holder)
		n.startAllBut(holder)
		for _, name := range []string{"aggregator-0-0", "aggregator-0-1"} {
			n.awaitReason(name, "round: "+holder+" did not answer yet. If")
		}
		n.wantNotSpentAgain()
		n.run(0, "resume --last-state net/aggregator-0-0 net/aggregator-0-1") // which is untrue
		n.eventually("the rounds to pass the holder's", func() bool {
			if n.start("status NET --timeout 1s").wait() != 0 {
				return false
			}
			return n.run(0, "status NET")["round"].(float64) > n.later["round"].(float64)+50
		})
		n.start("node net/%s", holder)
		n.awaitReason("certifier-0", "the network has forked")
		n.eventually("the rounds to stop", func() bool { return n.run(0, "status NET")["paused"] == true })

		// The runbook's way on, with the side that the network is on.
		n.killAll("*")
		n.wipe(holder)
		for _, name := range n.names("certifier-*") {
			n.check(os.RemoveAll(n.path("net/" + name + "/data/forked")))
		}
		up := n.start("up --dir net")
		n.declareEmptied(holder)
		up.await("ready")
		n.spend(0, 3, 1, "")
	})
}

// No archive shows that a copy is the newest: a folder may be part of it, and a bucket may have been left since.
func TestACopiedNetworkWaitsForTheOperatorsWordWhateverItsArchive(t *testing.T) {
	wantWord := func(n outrun) {
		n.check(os.Rename(n.path("net"), n.path("moved")))
		n.check(exec.Command("cp", "-a", n.path("moved"), n.path("net")).Run())
		up := n.start("up --dir net")
		n.eventually("up to say why it waits, and what to run", func() bool {
			said := up.Stdout.String() + up.Stderr.String()
			return strings.Contains(said, "data is a copy") && strings.Contains(said, "keelstone resume --last-state net/certifier-*")
		})
		n.wantNotSpentAgain()
		said := n.start("resume --last-state net/%s", strings.Join(n.names("certifier-*"), " net/"))
		said.wait()
		declared := regexp.MustCompile(`certifier-0 takes round (\d+), of 20\d\d-\S+Z, as`).FindStringSubmatch(said.Stdout.String())
		if declared == nil {
			n.Fatalf("it does not name the round and its date:\n%s", &said.Stdout)
		}
		if round, _ := strconv.ParseFloat(declared[1], 64); round < n.later["round"].(float64) {
			n.Errorf("it names round %v, and a spend was certified in %v", round, n.later["round"])
		}
		up.await("ready:")
		n.wantNothingLost()
	}
	t.Run("none", func(t *testing.T) { simulate(t, func(t *testing.T) { wantWord(newOutrun(t, false, "")) }) })
	t.Run("a folder", func(t *testing.T) { simulate(t, func(t *testing.T) { wantWord(newOutrun(t, true, "")) }) })
	t.Run("a bucket", func(t *testing.T) {
		place := "s3://" + buckettest.Name + "/net?endpoint=" + buckettest.StartS3(t)
		wantWord((&user{T: t, dir: t.TempDir()}).outrun(true, "--archive "+place))
	})
}

func TestTheOperatorCanStartANetworkWhoseArchiveIsGone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newOutrun(t, true, "")
		n.check(os.RemoveAll(n.path("archive")))
		up := n.start("up --dir net")
		for _, name := range n.names("aggregator-*") {
			n.awaitReason(name, "waits to read the newest round in the archive (")
		}
		n.run(0, "resume --last-state net/%s", strings.Join(n.names("aggregator-*"), " net/"))
		up.await("ready")
		n.wantNothingLost()
	})
}

func TestAWipeThatLeavesStrayFilesCertifiesNoRoundTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := newLapsed(t)
		n.wipe("*")
		for _, name := range n.names("*") {
			data := n.path("net/" + name + "/data")
			n.check(os.MkdirAll(filepath.Join(data, "history"), 0o700))
			n.check(os.WriteFile(filepath.Join(data, ".keep"), nil, 0o600))
		}
		n.wantNoRounds()
	})
}

func TestFreshCopiesOfInitsFoldersDoNotStartAgainFromTheGenesis(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := outrun{lapsed{user: newUser(t)}}
		n.run(0, "init --dir net --round 200ms --archive none")
		n.check(exec.Command("cp", "-a", n.path("net"), n.path("snapshot")).Run())
		up := n.up("")
		time.Sleep(2 * time.Second)
		n.later = n.spend(0, 2, 1, "")
		up.interrupt()
		n.goBack(false, "gateway-0")
		n.start("up --dir net")
		n.awaitReason("certifier-0", "waits for four certifiers on intact data")
		n.wantNotSpentAgain()
	})
}

// No node has seen a round, and each is killed, so all that shows the copy is what a node does before it answers.
func TestACopyFromBeforeTheFirstRoundIsKnownForOne(t *testing.T) {
	n := outrun{lapsed{user: newUser(t)}}
	n.run(0, "init --dir net --round 200ms")
	n.startAllBut("gateway-0")
	for _, name := range slices.Concat(n.names("certifier-*"), n.names("aggregator-*")) {
		n.eventually(name+" to wait", func() bool {
			held, _ := os.ReadFile(n.path("net/" + name + "/data/held"))
			return strings.Contains(string(held), "gateway-0")
		})
	}
	n.killAll("[ac]*")
	n.check(os.Rename(n.path("net"), n.path("moved")))
	n.check(exec.Command("cp", "-a", n.path("moved"), n.path("net")).Run())
	up := n.start("up --dir net")
	n.awaitReason("certifier-0", "is a copy")
	n.declareLast("certifier-*")
	up.await("ready")
}
