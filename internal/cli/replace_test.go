package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

func (u *user) writeText(name, text string) { u.check(os.WriteFile(u.path(name), []byte(text), 0o644)) }

// wantRefusal requires that a command fails for this reason.
func (u *user) wantRefusal(reason, format string, a ...any) {
	u.Helper()
	if got := u.run(exitError, format, a...)["error"].(string); !strings.Contains(got, reason) {
		u.Fatalf("it says %q, want %q", got, reason)
	}
}

func (u *user) awaitAllReady() {
	u.Helper()
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
}

func (u *user) logOf(dir string) string {
	log, _ := os.ReadFile(u.path(dir + "/" + config.LogFile))
	return string(log)
}

// awaitShutOut waits until a running node has learned that it is retired, and serves nobody.
func (u *user) awaitShutOut(dir string) {
	u.Helper()
	u.eventually(dir+" to be shut out", func() bool { return strings.Contains(u.logOf(dir), config.ErrRetired.Error()) })
}

// wantRetired starts an old folder, whose node must find out that it was replaced.
func (u *user) wantRetired(dir string) {
	u.Helper()
	u.check(os.RemoveAll(u.path(dir + "/" + config.LogFile)))
	node := u.start("node %s", dir)
	u.eventually(dir+" to say that it is retired", func() bool { return node.Done() || strings.Contains(u.logOf(dir), config.ErrRetired.Error()) })
	if node.interrupt() == 0 || !strings.Contains(node.Stderr.String(), config.ErrRetired.Error()) {
		u.Fatalf("%s did not stop as retired", dir)
	}
}

// Each site is one machine, and the folders under "far" are what runs there. The lost one has two seats.
func TestOneCommandReplacesALostSite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.writeText("hosts", "127.0.1.1 site=a\n127.0.2.1 site=b\n127.0.3.1 site=c\n127.0.4.1 site=d\n")
		u.writeText("new", "\ufeff127.0.5.1 site=e\r\n127.0.5.2  site=E \r\n")
		u.writeText("crowded", "127.0.2.2 site=b\n")
		u.writeText("unfit", "127.0.5.1 site=e gateway\n")
		u.run(0, "init --dir net --hosts hosts --archive %s --shards 2 --gateways 4 --checkers 1", u.path("archive"))
		u.env = []string{fmt.Sprint("KEELSTONE_TOKEN=", u.run(0, "token add --dir net shop")["token"])}
		u.run(0, "keygen --out owner")
		before, urls := u.load("net/operator").Roster, u.publicFile().Gateways
		far := func(n roster.Node) string { return filepath.Join("far", n.Machine(), n.Name) }
		ship := func(n roster.Node) {
			here := u.path(filepath.Join("net", n.Machine(), n.Name))
			u.check(os.CopyFS(u.path(far(n)), os.DirFS(here)))
			u.check(os.RemoveAll(filepath.Join(here, config.KeyFile)))
		}
		var lost []roster.Node
		var approvers []string
		running := map[string]*process{}
		for _, n := range before.Servers() {
			ship(n)
			if n.Site == "a" {
				lost = append(lost, n)
			}
			if n.Role == roster.Certifier && n.Site == "a" {
				u.run(0, "backup %s --with-keys --out %s.backup", far(n), n.Name)
			} else if n.Role == roster.Certifier {
				approvers = append(approvers, far(n))
			}
			running[n.Name] = u.start("node %s", far(n))
		}
		if len(approvers) != 5 {
			t.Fatalf("%d certifiers are outside site a", len(approvers))
		}
		u.awaitAllReady()
		bound := u.spend(0, 1, 1, "")

		u.wantRefusal("not lost", "replace --dir net --site a --hosts new")
		for _, n := range lost {
			running[n.Name].Signal(syscall.SIGKILL)
		}
		u.wantRefusal(`no node is in the site "z"`, "replace --dir net --site a,z --hosts new")
		u.wantRefusal("say where with --hosts", "replace --dir net --site a")
		u.wantRefusal("no machine that may run", "replace --dir net --site a --hosts unfit")
		u.wantRefusal("--allow-fragile", "replace --dir net --site a --hosts crowded")
		u.want(u.run(0, "roster show --dir net"), "version", 1)

		first := u.start("replace --dir net --site a --hosts new")
		u.eventually("the steps", func() bool {
			return strings.Contains(first.Stdout.String(), "The old nodes are shut out") || first.Done()
		})
		first.interrupt()
		after := before.Next()
		for _, n := range lost {
			folders, _ := filepath.Glob(u.path("net/127.0.5.*/" + n.Name))
			after.Put(u.load(strings.TrimPrefix(folders[0], u.dir)).Self())
		}
		var moved []roster.Node
		for _, old := range lost {
			n, _ := after.Node(old.Name)
			if step := fmt.Sprintf("%s to %s\n", n.Name, n.Machine()); n.Site != "e" || !strings.Contains(first.Stdout.String(), step) {
				t.Fatalf("%s is in site %q, or the steps leave it out", n.Name, n.Site)
			}
			ship(n)
			if n.Role == roster.Certifier {
				u.run(0, "restore %s --from %s.backup", far(n), n.Name)
				moved = append(moved, n)
			}
			if n.Role == roster.Checker {
				u.run(0, "checker approve %s %s", far(after.Certifiers()[n.Seat()]), far(n))
			}
			running[n.Name] = u.start("node %s", far(n))
		}

		// Four approvals are too few, even beside that of the other moved seat.
		u.wantRefusal("check the address", "certifier approve --seat %d --address 127.0.5.9:1 %s", moved[0].Index, approvers[0])
		for _, n := range moved {
			u.run(0, "certifier approve --seat %d --address %s %s %s %s", n.Index, n.Address, strings.Join(approvers[1:], " "), far(moved[0]), far(moved[1]))
		}
		time.Sleep(tenure.Lapse + time.Second)
		for _, n := range moved {
			if got := u.node(n.Name); got["ready"] == true || u.load(approvers[1]).Roster.ListsInstance(n.Name, n.Key, n.Instance) {
				t.Fatalf("with four approvals: %v", got)
			}
		}
		for _, n := range moved {
			u.run(0, "certifier approve --seat %d --address %s %s", n.Index, n.Address, approvers[0])
		}
		u.awaitAllReady()
		if replaced := u.run(0, "replace --dir net --site A --hosts new")["replaced"].([]any); len(replaced) != len(lost) {
			t.Fatalf("replaced %v", replaced)
		}
		u.want(u.run(0, "roster show --dir net"), "version", 3) // the certifiers have one of their own
		for i := range urls {
			urls[i] = strings.Replace(urls[i], "127.0.1.1", after.Gateways()[i].Machine(), 1)
			u.spend(0, 10+i, 1, "--gateway "+urls[i])
		}
		if handovers := u.wantListed(urls...).Handovers; len(handovers) > 0 {
			t.Fatal("the committee has changed")
		}

		for _, n := range lost {
			old := u.load(far(n))
			old.ClientListen = ":1024" // a gateway's successor has its port, and all machines here share their ports
			u.check(config.WriteJSON(old.Path(config.ConfigFile), old.Config))
			u.wantRetired(far(n))
		}
		// The new site stands in for any other, and a restart needs no fifth approver.
		for _, n := range slices.DeleteFunc(after.Servers(), func(n roster.Node) bool { return n.Site != "b" }) {
			running[n.Name].Signal(syscall.SIGKILL)
		}
		running[moved[0].Name].interrupt()
		u.start("node %s", far(moved[0]))
		u.spend(0, 2, 1, "")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
	})
}

func TestReplaceRefusesWhatItCannotBringBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 3 --round 1s")
		u.run(exitUsage, "replace --dir net")
		u.signal("aggregator-2-0", syscall.SIGKILL)
		u.signal("aggregator-2-1", syscall.SIGKILL)
		u.wantRefusal("keelstone recover", "replace --dir net --node aggregator-2-0,aggregator-2-1 --timeout 2s")
		for seat := range 3 {
			u.signal(roster.CertifierName(seat), syscall.SIGKILL)
		}
		u.wantRefusal("5 certifiers must be ready", "replace --dir net --node certifier-0 --timeout 2s")
		u.wantRefusal("has not moved", "certifier approve --seat 0 --address %s net/certifier-4", u.load("net/certifier-0").Self().Address)
		u.want(u.run(0, "roster show --dir net"), "version", 1)
	})
}

// moveSeat stops certifier-3, and moves it with the operator's folder under root. It returns the new address.
func (u *user) moveSeat(root string) string {
	u.signal("certifier-3", syscall.SIGKILL)
	u.wantRefusal("stopped waiting", "replace --dir %s --node certifier-3 --timeout 2s", root)
	u.check(os.Link(u.path("net/certifier-3/"+config.KeyFile), u.path(root+"/certifier-3/"+config.KeyFile)))
	return u.load(root + "/certifier-3").Self().Address
}

func TestARotationUndoesOnlyAMoveThatWasNotApproved(t *testing.T) {
	for _, approved := range []bool{false, true} {
		t.Run(fmt.Sprint("approved=", approved), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				u := newUser(t)
				u.up("--replicas 1 --round 1s")
				u.steal()
				old, address := u.load("net/certifier-3").Self().Address, u.moveSeat("thief")
				u.start("node thief/certifier-3")
				if approved {
					u.run(0, "certifier approve --seat 3 --address %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-4 net/certifier-5", address)
					u.awaitReady("certifier-3")
					u.wantRetired("net/certifier-3")
				} else {
					address = old
					u.start("node net/certifier-3")
				}
				rotate := u.start("operator rotate --dir net")
				if code, got := rotate.wait(), u.load("net/operator").Roster.Certifiers()[3].Address; code != 0 || got != address {
					t.Fatalf("rotate exited with %d, and left the seat at %s, want %s", code, got, address)
				}
				u.awaitAllReady()
			})
		})
	}
}

func TestAMovedCertifierTakesItsOldDiskForACopy(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1 --round 1s")
		u.spend(0, 1, 1, "")
		u.check(os.CopyFS(u.path("elsewhere/operator"), os.DirFS(u.path("net/operator"))))
		address := u.moveSeat("elsewhere")
		u.run(0, "certifier approve --seat 3 --address %s %s", address, fiveApprovers)
		u.eventually("the move to count", func() bool { return u.load("net/gateway-0").Roster.Version == 2 })
		for _, approver := range strings.Fields(fiveApprovers) {
			u.check(os.Remove(u.path(approver + "/" + config.MovesFile)))
		}
		time.Sleep(2 * time.Second)
		u.check(syscall.Rename(u.path("net/certifier-3/data"), u.path("elsewhere/certifier-3/data")))
		node := u.start("node elsewhere/certifier-3")
		u.eventually("it to wait", func() bool { return strings.Contains(fmt.Sprint(u.node("certifier-3")), "0 of the five") })
		if config.Exists(u.path("elsewhere/certifier-3/data/stamp")) {
			t.Fatal("its data still passes for intact")
		}
		node.interrupt()
		u.run(exitUsage, "certifier approve --seat 3 --address %s --only-instance net/certifier-0", address)
		u.run(0, "certifier approve --seat 3 --address %s --only-instance elsewhere/certifier-3", address)
		u.start("node elsewhere/certifier-3")
		u.awaitReady("certifier-3")
	})
}

func TestAnOnlyInstanceThatHasNeverStartedTakesItsOldDiskForACopy(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1 --round 1s")
		u.check(os.CopyFS(u.path("elsewhere/operator"), os.DirFS(u.path("net/operator"))))
		address := u.moveSeat("elsewhere")
		u.check(syscall.Rename(u.path("net/certifier-3/data"), u.path("elsewhere/certifier-3/data")))
		stamp := u.path("elsewhere/certifier-3/data/stamp")
		stamped := config.Exists(stamp)
		u.run(0, "certifier approve --seat 3 --address %s --only-instance elsewhere/certifier-3", address)
		if !stamped || config.Exists(stamp) {
			t.Fatalf("its data still passes for intact, or never did (%v)", stamped)
		}
	})
}
