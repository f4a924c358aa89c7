package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/test/testnet"
)

var shardZero = []string{"aggregator-0-0", "aggregator-0-1", "aggregator-0-2"}

// stop has its machine stop a node, and returns the node's folder.
func (f *fleet) stop(name string) string {
	machine, dir := f.holder(name)
	f.MustRun("machine", "stop", name, "--dir", f.home(machine))
	f.Await(name+" to stop", func() bool { return !pidfile.Held(filepath.Join(dir, config.PIDFile)) })
	return dir
}

// lose deletes some nodes' folders, as when their disks fail.
func (f *fleet) lose(names ...string) {
	for _, name := range names {
		dir := f.stop(name)
		f.must(os.RemoveAll(dir))
		f.Await("a folder with no key", func() bool { return config.Exists(dir) })
		f.MustRun("machine", "start", name, "--dir", filepath.Dir(dir))
	}
}

func (f *fleet) roster() *roster.Roster {
	own, err := config.Load(filepath.Join(f.Folder(), "operator"))
	f.must(err)
	return own.Roster
}

// interruptRecovery stops `recover` of shard 0 once its roster is out, and before the new replicas can do any work.
func (f *fleet) interruptRecovery() {
	published := make(chan struct{})
	defer func(usual func(string)) { operator.CrashPoint = usual }(operator.CrashPoint)
	operator.CrashPoint = func(step string) {
		if step == "published" {
			close(published)
			time.Sleep(time.Second) // for the interrupt to come first
		}
	}
	command := f.Go("recover", "--dir", f.Folder(), "--shard", "0")
	<-published
	if out := command.Interrupt(); out.Code == exitDone || strings.Contains(out.Stderr, "the restart is certified") {
		f.t.Fatalf("it went on: %+v", out)
	}
}

func TestRecoverStartsOverIfMostOfItsNewReplicasAreLostAgain(t *testing.T) {
	for name, lostAgain := range map[string][]string{"all": shardZero, "most": shardZero[1:]} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				f := newFleet(t)
				token := f.deploy("--round", "500ms")
				f.Await("a first spend", func() bool { return f.honours(0, token) })
				f.lose(shardZero...)
				f.interruptRecovery()
				f.Await("the new folders", func() bool {
					made, _ := filepath.Glob(f.Path("machine*/aggregator-0-?/" + config.KeyFile))
					return len(made) == len(shardZero)
				})
				f.lose(lostAgain...)
				f.Await("the machines to miss the keys", func() bool {
					return strings.Count(f.Run("machine", "list", "--dir", f.Folder(), "--json").Stdout, "does not have its key") == len(lostAgain)
				})
				f.operate(exitDone, "recover", "--shard", "0", "--timeout", "30s")
				f.spend(exitConflict, "a state", 2, "--token", token)
			})
		})
	}
}

func TestABackupsReplicaListensWithinItsMachinesPorts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		token := f.deploy("--round", "500ms")
		f.Await("a first spend", func() bool { return f.honours(0, token) })
		machine, dir := f.holder(shardZero[0])
		f.MustRun("backup", dir, "--out", f.Path("backup"))
		f.lose(shardZero...)
		command := f.Go("recover", "--dir", f.Folder(), "--shard", "0", "--backup", f.Path("backup"), "--json")
		written := filepath.Join(f.Folder(), hostOf(machine), shardZero[0])
		f.Await("the folder, and room for it", func() bool { return config.Exists(written) && !config.Exists(dir) })
		f.must(os.Rename(written, dir))
		f.parse(exitDone, command.Wait())
		f.awaitAll()
		f.spend(exitConflict, "a state", 2, "--token", token)

		r := f.roster()
		for _, n := range r.Replicas(0) {
			m := r.Machines[slices.IndexFunc(r.Machines, func(m roster.Machine) bool { return m.Host == n.Machine() })]
			if setup.PortOf(n.Address) < m.Ports.First || setup.PortOf(n.Admin) > m.Ports.Last {
				t.Errorf("%s is at %s and %s, and its machine's ports are %v", n.Name, n.Address, n.Admin, m.Ports)
			}
		}
	})
}

func TestAShardIsRecoveredFromALearnerThatAloneOutlivedIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startPatient(t, "--leaves", "5000")
		n.spend(exitDone, "first", "bob")
		n.Run("grow", "--dir", n.Folder(), "--shard", "0", "--timeout", "3s") // nobody starts the learners yet
		n.must(os.RemoveAll(filepath.Join(n.Folder(), "aggregator-0-4")))     // so the other cannot be promoted
		n.Adopt()
		learner := n.Nodes("learner")[0]
		n.AwaitReady(learner)
		n.spend(exitDone, "second", "bob")
		round := n.Leader(0).Round()
		n.Await("idle rounds", func() bool { return n.Leader(0).Round() > round+8 })
		n.wantError("stop it first", "backup", learner.Dir, "--out", n.Path("backup"))
		testnet.Kill(learner)
		n.destroy(0)

		n.MustRun("backup", learner.Dir, "--out", n.Path("backup"))
		n.change("recover", "--shard", "0", "--backup", n.Path("backup"))
		n.spend(exitConflict, "second", "carol").is("payload", hash("bob"))
		n.spend(exitDone, "third", "bob")
	})
}

func TestRecoverStartsOverIfTheReplicaThatGotTheBackupIsLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startPatient(t)
		n.spend(exitDone, "first", "bob")
		leader := n.Leader(0)
		round := leader.Round()
		n.Await("idle rounds", func() bool { return leader.Round() > round+8 })
		testnet.Kill(leader)
		n.MustRun("backup", leader.Dir, "--out", n.Path("backup"))
		n.destroy(0)

		command := []string{"recover", "--shard", "0", "--backup", n.Path("backup")}
		n.Run(append(command, "--dir", n.Folder(), "--timeout", "20s")...) // nobody starts the new replicas
		n.must(os.Remove(filepath.Join(n.Folder(), shardZero[0], config.KeyFile)))
		n.must(os.RemoveAll(filepath.Join(n.Folder(), shardZero[0])))
		n.Run(append(command, "--dir", n.Folder(), "--timeout", "20s")...)
		if !config.Exists(filepath.Join(n.Folder(), shardZero[0], config.KeyFile)) {
			t.Fatal("it waited for the lost replica, and made no other")
		}
		n.change(command...)
		n.spend(exitConflict, "first", "carol").is("payload", hash("bob"))
		n.spend(exitDone, "second", "bob")
	})
}
