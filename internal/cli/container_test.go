//go:build linux

package cli

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

const nobody = 65534

// container runs nodes as a container would: as a user who can write only to data/.
type container struct {
	*user
	binary string
}

func newContainer(u *user) container {
	c := container{u, u.program().Binary}
	if os.Geteuid() == 0 { // root ignores permissions, and nobody else can reach the test's files
		c.binary = u.path("keelstone")
		u.check(exec.Command("cp", u.program().Binary, c.binary).Run())
		u.check(os.Chmod(filepath.Dir(u.dir), 0o755))
		u.check(os.Chmod(u.dir, 0o755))
		u.check(os.Chmod(u.path("net"), 0o755))
	}
	return c
}

// start runs a node after a line of shell, and returns what stops it.
func (c container) start(name, before, flags string) (stop func()) {
	dir := c.path("net/" + name)
	cmd := c.program().Command(context.Background())
	cmd.Path, cmd.Args = "/bin/sh", []string{"sh", "-ec", before + `; exec "$0" node "$1" ` + flags, c.binary, dir}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		c.check(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, nobody, nobody) }))
	}
	var said strings.Builder
	cmd.Stderr = &said
	c.check(os.Chmod(dir, 0o500))
	c.check(cmd.Start())
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		_ = cmd.Wait()
		c.check(os.Chmod(dir, 0o700))
	}
	c.Cleanup(func() {
		stop()
		if c.Failed() {
			c.Log(said.String())
		}
	})
	return stop
}

// readiness returns a node's answer to /readyz, or nothing if it does not run.
func (u *user) readiness(name string) string {
	f, err := config.Load(u.path("net/" + name))
	u.check(err)
	response, err := http.Get("http://" + f.AdminAddress() + "/livez")
	if err != nil {
		return ""
	}
	response.Body.Close()
	_, body := u.admin(f.AdminAddress(), "/readyz")
	return body
}

func TestANetworkRunsFromReadOnlyFoldersAndNeverRestartsOnEmptyVolumes(t *testing.T) {
	u := newUser(t)
	u.run(0, "keygen --out owner")
	folders := u.run(0, "init --dir net --round 200ms --replicas 1 --archive none")["folders"].(object)
	c, stops := newContainer(u), map[string]func(){}
	startWaiting := func() {
		for name := range folders {
			stops[name] = c.start(name, "ulimit -d 3145728", "")
		}
		for name := range folders {
			u.eventually(name+" to wait", func() bool {
				return !strings.HasPrefix(name, "certifier") || strings.Contains(u.readiness(name), "resume --last-state")
			})
		}
	}
	startWaiting()
	u.run(0, "resume --last-state net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-3 net/certifier-4")
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
	u.spend(0, 1, 1, "")

	// Commands find the lock, and a node keeps the rosters that it adopts.
	u.run(exitError, "node net/certifier-0")
	u.want(u.run(0, "backup net/aggregator-0-0 --out running.backup"), "running", true)
	u.run(exitError, "restore net/aggregator-0-0 --from running.backup --replace")
	u.start("gateway add --dir net")
	u.eventually("a new roster", func() bool { return u.run(0, "roster show --dir net/certifier-6")["version"] == 2.0 })
	stops["certifier-6"]()
	u.want(u.run(0, "check net/certifier-6"), "intact", true)
	u.run(0, "backup net/certifier-6 --out stopped.backup")
	u.run(0, "restore elsewhere --from stopped.backup")
	u.want(u.run(0, "roster show --dir elsewhere"), "version", 2)
	stops["certifier-6"] = c.start("certifier-6", ":", "")
	u.eventually("it to be ready again", func() bool { return u.readiness("certifier-6") == "ready\n" })

	for name, stop := range stops {
		stop()
		data := u.path("net/" + name + "/data")
		u.check(os.RemoveAll(data))
		u.check(os.Mkdir(data, 0o700))
	}
	startWaiting()
}

func TestReadOnlyFoldersNeedNoOperatorBesideAnEmptyArchive(t *testing.T) {
	u := newUser(t)
	u.run(0, "keygen --out owner")
	folders := u.run(0, "init --dir net --round 200ms --replicas 1 --archive %s", u.path("archive"))["folders"].(object)
	c, stops := newContainer(u), map[string]func(){}
	u.check(exec.Command("chmod", "-R", "a+rwX", u.path("archive")).Run())
	startAll := func() {
		for name := range folders {
			stops[name] = c.start(name, "ulimit -d 3145728", "")
		}
	}
	startAll()
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
	u.spend(0, 1, 1, "")
	u.eventually("the archive to have a round", func() bool { return config.Exists(u.path("archive/rounds/000000/000/001")) })

	for name, stop := range stops {
		stop()
		data := u.path("net/" + name + "/data")
		u.check(os.RemoveAll(data))
		u.check(os.Mkdir(data, 0o700))
	}
	startAll()
	u.eventually("a certifier to hear of the rounds in the archive", func() bool {
		return strings.Contains(u.readiness("certifier-0"), "restored or wiped")
	})
}

func TestACapNeedsNoGroupOfItsOwnUnderAContainersLimit(t *testing.T) { wantCapUnderLimit(t, false) }

func TestACapInAGroupOfItsOwnIsNoHigherThanTheLimitAboveIt(t *testing.T) { wantCapUnderLimit(t, true) }

func wantCapUnderLimit(t *testing.T, mayMakeGroups bool) {
	u := newUser(t)
	const limit = 768 << 20
	name := fmt.Sprint("keelstone-test-", os.Getpid(), "-", mayMakeGroups)
	own, _ := os.ReadFile("/proc/self/cgroup")
	_, path, v1 := strings.Cut(string(own), ":memory:")
	if !v1 || os.Geteuid() != 0 {
		t.Skip("it needs root and control groups of version 1, to make a group that the node cannot change")
	}
	groups, err := cgroup.Own()
	if err != nil || groups.Create(name, limit) != nil {
		t.Skip("control groups are read-only here")
	}
	t.Cleanup(func() { u.check(groups.Remove(name)) })
	path, _, _ = strings.Cut(path, "\n")
	members := filepath.Join("/sys/fs/cgroup/memory", path, name, "cgroup.procs")
	u.check(os.Chown(members, nobody, nobody))

	u.run(0, "init --dir net --replicas 1")
	if mayMakeGroups {
		u.check(os.Chown(filepath.Dir(members), nobody, nobody))
		t.Cleanup(func() { // of a node that was killed
			left, _ := filepath.Glob(filepath.Join(filepath.Dir(members), "*", "cgroup.procs"))
			for _, inner := range left {
				u.check(os.Remove(filepath.Dir(inner)))
			}
		})
	}
	newContainer(u).start("aggregator-0-0", "echo $$ >"+members, "--memory-cap 2GiB")
	u.eventually("the node to answer", func() bool { return u.readiness("aggregator-0-0") != "" })
	_, metrics := u.admin(u.targets()["aggregator-0-0"], "/metrics")
	if want := fmt.Sprintf("\nkeelstone_node_memory_cap_bytes %g\n", float64(limit)); !strings.Contains(metrics, want) {
		t.Errorf("the metrics lack%s", want)
	}
}

func TestOrdinarySignalsDoNotStopANode(t *testing.T) {
	u := newUser(t)
	u.up("--replicas 1")
	for _, name := range []string{"certifier-0", "aggregator-0-0", "gateway-0"} {
		for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGPIPE, syscall.SIGALRM, syscall.SIGWINCH} {
			u.check(syscall.Kill(u.pid(name), signal))
		}
		u.spend(0, 1, 1, "")
		if !pidfile.Held(u.path("net/" + name + "/pid")) {
			t.Fatal(name, "has ended")
		}
	}
}

func TestTheUnitRestartsANodeHoweverItEnds(t *testing.T) {
	if unit := newUser(t).read("../../deploy/systemd/keelstone@.service"); !strings.Contains(unit, "\nRestart=always\n") {
		t.Error("a node exits with 0 on SIGTERM, which only Restart=always follows with a restart")
	}
}

func TestInitSetsTheAdminAddressOfPresentAndLaterNodes(t *testing.T) {
	u := newUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("127.0.0.2\n"), 0o644))
	u.run(exitUsage, "init --dir bad --admin-on everywhere")
	for choice, host := range map[string]string{"loopback": "127.0.0.1:", "host": "127.0.0.2:", "all": ":"} {
		u.run(0, "init --dir %s --hosts hosts --archive none --admin-on %[1]s", choice)
		operator, err := config.Load(u.path(choice + "/operator"))
		u.check(err)
		later, _ := operator.Roster.Node("certifier-1")
		u.check(setup.NewProvisioner(operator).Write(u.path(choice+"-later"), later, nil))
		for _, dir := range []string{choice + "/127.0.0.2/gateway-0", choice + "-later/127.0.0.2/certifier-1"} {
			f, err := config.Load(u.path(dir))
			u.check(err)
			if !strings.HasPrefix(f.AdminListen, host) {
				t.Errorf("%s listens on %s", dir, f.AdminListen)
			}
		}
	}
}

// If the test is root's, so is the command, as under sudo, and the nodes are another user's.
func TestNodesTakeTheWordOfAnotherUser(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --round 200ms --replicas 1 --archive none")
	c, present := newContainer(u), u.names("[ac]*")
	for _, name := range present {
		c.start(name, "true", "")
	}
	for _, name := range present { // the word covers only what a node has named, so it must have named everything
		u.eventually(name+" to wait for the gateway, and a certifier for its count too", func() bool {
			held, _ := os.ReadFile(u.path("net/" + name + "/data/held"))
			return strings.Contains(string(held), "gateway-0") && (name == "aggregator-0-0" || strings.Contains(string(held), "intact certifiers"))
		})
	}
	u.run(0, "resume --last-state net/%s", strings.Join(present, " net/"))
	u.eventually("the replica to be ready", func() bool { return u.readiness("aggregator-0-0") == "ready\n" })
}
