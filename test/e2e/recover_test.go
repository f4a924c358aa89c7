package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

// archived is a network with an archive, and what it has lost.
type archived struct {
	*network
	place  string
	losses []promises.Loss
}

func startArchived(t *testing.T, initFlags ...string) *archived {
	place := filepath.Join(t.TempDir(), "archive")
	return &archived{network: startPatient(t, append(initFlags, "--archive", place)...), place: place}
}

// startPatient allows for a recovery's fixed waits, and for the hundreds of syncs that bases take on a busy disk.
func startPatient(t *testing.T, initFlags ...string) *network {
	n := start(t, append(initFlags, "--round", "250ms")...)
	n.Patience *= 4
	return n
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// awaitArchive waits until the archive has all that is certified now, and is in one of some states.
func (n *archived) awaitArchive(states ...string) {
	round := n.client("status").number("round")
	n.Await("the archive", func() bool {
		status := answer{n.t, n.client("status").keys["archive"].(map[string]any)}
		return slices.Contains(states, status.text("state")) && status.number("round") >= round
	})
}

// unarchived runs work, and then destroys shards, while the archive is out of reach.
func (n *archived) unarchived(work func(), shards ...int) {
	n.awaitArchive("copying", "current")
	n.must(os.Rename(n.place, n.place+".away"))
	work()
	n.destroy(shards...)
	for _, shard := range shards {
		n.losses = append(n.losses, promises.Loss{Shard: uint16(shard), At: time.Now()})
	}
	n.must(os.Rename(n.place+".away", n.place))
}

func (n *network) destroy(shards ...int) {
	var replicas []*testnet.Node
	for _, shard := range shards {
		replicas = append(replicas, n.Replicas(shard)...)
	}
	testnet.Kill(replicas...)
	for _, replica := range replicas {
		n.must(os.RemoveAll(replica.Data()))
	}
}

// mirror requires that the archive has every round and signature so far, with no gap.
func (n *archived) mirror() {
	status := n.client("status")
	n.client("mirror", "--archive", n.place, "--dir", n.Path("mirror"), "--to", status.text("round"), "--timeout", n.Patience.String()).
		is("root", status.text("root"), "trusted_to", 0)
}

// awaitLeaves waits for the load to add to each shard.
func (n *network) awaitLeaves() {
	before := n.client("status").number("leaves")
	n.Await("more leaves", func() bool { return n.client("status").number("leaves") > before+200 })
}

func TestShardsThatLoseEveryDiskUnderLoadComeBackWithEveryProof(t *testing.T) {
	n := startArchived(t, "--leaves", "20000")
	history := n.Path("history.jsonl")
	bench := n.Go("bench", "--network", n.File(), "--rate", "200", "--duration", "20m", "--seed", "1", "--history", history, "--history-proofs", "--json")
	n.awaitLeaves()
	n.change("split", "--shard", "0") // so one shard has no genesis, and the other has ceded a range

	n.unarchived(n.awaitLeaves, 1)
	n.change("recover", "--shard", "1").is("shards", []int{1}).has("round", "folders")
	n.unarchived(n.awaitLeaves, 0)
	n.change("recover", "--shard", "0")
	n.unarchived(n.awaitLeaves, 0, 1)
	n.change("recover", "--shard", "all").is("shards", []int{0, 1})

	n.awaitLeaves()
	n.AwaitReady(n.Nodes("")...)
	n.parse(exitDone, bench.Interrupt()).is("wrong", 0)
	n.checkAll(history, n.losses...)
	n.mirror()
}

func TestARecoveryThatIsKilledAtEachStepIsRunAgain(t *testing.T) {
	n := startArchived(t)
	n.Go("bench", "--network", n.File(), "--rate", "200", "--duration", "20m")
	n.awaitLeaves()
	n.unarchived(func() {
		n.spend(exitDone, "proven", "bob")
		// The committee signs a round, and nobody hears of it. So it is locked, and must be certified again.
		for _, replica := range n.Replicas(0) {
			replica.Set("sequencer.lose", testnet.Fault{})
		}
		n.Await("a certificate to be lost", func() bool {
			return slices.ContainsFunc(n.Replicas(0), func(r *testnet.Node) bool { return r.Faults()["sequencer.lose"].Fired > 0 })
		})
	}, 0)
	for _, step := range []string{"prepared", "staged", "committed", "suspended", "adopted", "published", "retired", "installed", "restarted", "archived"} {
		n.crashRecovery(step)
		if step == "prepared" { // from here on it needs nothing from their memory
			n.restartCertifiers()
		}
	}
	n.change("recover", "--shard", "0")
	n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 2)
	n.spend(exitConflict, "proven", "carol").is("payload", hash("bob"))
	n.mirror()
}

// restartCertifiers takes from them all that they keep for the archive. They go one at a time, so that each learns the newest round from the rest.
func (n *network) restartCertifiers() {
	for _, certifier := range n.Nodes("certifier") {
		certifier.Kill()
		n.must(os.RemoveAll(filepath.Join(certifier.Data(), "kept")))
		certifier.Start()
		n.AwaitReady(certifier)
	}
}

// files returns the contents of every file under some folders, but for locks.
func (n *network) files(dirs ...string) map[string]string {
	contents := map[string]string{}
	for _, dir := range dirs {
		n.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "pid" {
				return err
			}
			data, err := os.ReadFile(path)
			contents[path] = string(data)
			return err
		}))
	}
	return contents
}

// refusesToRecover requires an error that matches some patterns, and no change to the archive or the operator's folder.
func (n *archived) refusesToRecover(patterns ...string) {
	n.t.Helper()
	watched := []string{n.place, filepath.Join(n.Folder(), "operator")}
	before := n.files(watched...)
	refusal := n.ask(exitError, "recover", "--dir", n.Folder(), "--shard", "0").text("error")
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(refusal) {
			n.t.Errorf("%q does not say %q", refusal, pattern)
		}
	}
	if !maps.Equal(before, n.files(watched...)) {
		n.t.Fatalf("it changed something, and said %q", refusal)
	}
}

// objects lists the names in one folder of the archive, in order.
func (n *archived) objects(folder string) (names []string) {
	for _, path := range slices.Sorted(maps.Keys(n.files(filepath.Join(n.place, folder)))) {
		if !strings.HasPrefix(filepath.Base(path), ".") && !strings.HasSuffix(path, ".tmp") {
			names = append(names, strings.TrimPrefix(path, n.place+"/"))
		}
	}
	return names
}

func TestRecoverNamesWhatIsWrongOrMissingAndChangesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--leaves", "5000")
		if refusal := n.ask(exitError, "recover", "--dir", n.Folder(), "--shard", "0").text("error"); !strings.Contains(refusal, "not lost") {
			t.Errorf("a shard that is running is refused with %q", refusal)
		}
		n.awaitArchive("current")
		for i := range 3 {
			n.spend(exitDone, i, "bob")
		}
		n.awaitArchive("current")
		n.restartCertifiers() // so that the seats have let go of those
		var last answer
		n.unarchived(func() { last = n.spend(exitDone, "last", "bob") }, 0)

		// Without its signed spends, nothing can stand in for a run.
		bases, name := n.objects("bases"), n.objects("leaves")[1]
		read := func(name string) []byte {
			data, err := os.ReadFile(filepath.Join(n.place, name))
			n.must(err)
			return data
		}
		spends := filepath.Join(n.place, "spends")
		n.must(os.Rename(spends, spends+".away"))
		path, intact := filepath.Join(n.place, name), read(name)
		flipped := bytes.Clone(intact)
		flipped[len(flipped)-1] ^= 1
		for why, data := range map[string][]byte{"damaged": flipped, "cut short": intact[:len(intact)-9], "does not belong": read(bases[0])} {
			n.must(os.WriteFile(path, data, 0o600))
			n.refusesToRecover(name, why)
		}
		n.must(os.Remove(path))
		n.refusesToRecover(name)
		n.must(os.WriteFile(path, intact, 0o600))
		n.must(os.Rename(spends+".away", spends))

		// They forget the last spend's round too, unless it is the newest.
		n.restartCertifiers()
		n.refusesToRecover(fmt.Sprintf(`round %d.* no checker has kept them|round \d+ is missing`, last.number("round")))
	})
}

func TestAShardComesBackPastTheDamageThatACheckNames(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--leaves", "5000")
		n.awaitArchive("current")
		for i := range 3 {
			n.spend(exitDone, i, "bob")
		}
		check := []string{"archive", "check", "--network", n.File(), "--archive", n.place}
		n.ask(exitDone, check...).is("intact", true, "recoverable", true, "leaves", 5003)
		n.unarchived(func() { n.spend(exitDone, "last", "bob") }, 0)

		bases := n.objects("bases") // a subtree may have several, and a recovery reads only the newest
		damaged := []string{bases[len(bases)-1], n.objects("leaves")[1], n.objects("rounds")[1]}
		for _, name := range damaged {
			n.must(os.Truncate(filepath.Join(n.place, name), 90))
		}
		problems := fmt.Sprint(n.ask(exitError, append(check, "--timeout", "1s")...).is("intact", false).keys["problems"])
		for _, name := range damaged {
			if !strings.Contains(problems, name) {
				t.Errorf("%s is not among %s", name, problems)
			}
		}
		n.change("recover", "--shard", "0")
		for _, source := range []any{0, 1, 2, "last"} {
			n.spend(exitConflict, source, "carol").is("payload", hash("bob"))
		}
	})
}

func TestAMoveWaitsWhileItsReplicaAloneHasUnarchivedSpends(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.awaitArchive("current")
		n.must(os.Rename(n.place, n.place+".away"))
		n.spend(exitDone, "unarchived", "bob")
		// A new replica would be sent the whole of so short a log. One that starts alone
		// from a running replica's backup begins its log at the backup's round.
		replicas := n.Replicas(0)
		for _, replica := range replicas[:2] {
			round := n.Leader(0).Round()
			n.Await("a later round", func() bool { return replica.Round() > round })
			n.MustRun("backup", replica.Dir, "--out", n.Path(replica.Name))
			testnet.Kill(replicas...)
			n.MustRun("restore", replica.Dir, "--from", n.Path(replica.Name), "--replace")
			replica.Start()
			n.Await("its tree", func() bool { return replica.Round() > round })
			for _, other := range replicas {
				other.Start()
			}
			n.AwaitReady(replicas...)
		}

		replicas[2].MayDie()
		move := n.Go("move", "--dir", n.Folder(), "--node", replicas[2].Name, "--at-once", "--json")
		n.Await("the move to wait", func() bool { return move.Stderr.String() != "" })
		if said := move.Stderr.String(); !strings.Contains(said, "waiting for the archive") {
			t.Fatalf("it said %q", said)
		}
		n.must(os.Rename(n.place+".away", n.place))
		n.Await("the move to end", func() bool {
			n.Adopt()
			return move.Done()
		})
		n.parse(exitDone, move.Wait())
		n.mirror()
	})
}

func (n *network) backUp(name string) string {
	n.MustRun("backup", n.Leader(0).Dir, "--out", n.Path(name))
	return n.Path(name)
}

func TestABackupServesOnlyIfItReachesTheCertifiedRoots(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startPatient(t, "--leaves", "5000")
		n.spend(exitDone, "first", "bob")
		stale := n.backUp("stale")
		n.spend(exitDone, "second", "bob")
		newest := n.backUp("newest")
		round := n.Leader(0).Round()
		n.Await("idle rounds", func() bool { return n.Leader(0).Round() > round+3 })
		n.destroy(0)

		for why, flags := range map[string][]string{"--backup": nil, "does not reach its certified root": {"--backup", stale}} {
			refusal := n.ask(exitError, append([]string{"recover", "--dir", n.Folder(), "--shard", "0"}, flags...)...).text("error")
			if !strings.Contains(refusal, why) {
				t.Errorf("%q does not say %q", refusal, why)
			}
		}
		n.change("recover", "--shard", "0", "--backup", newest)
		n.AwaitReady(n.Replicas(0)...)
		n.spend(exitConflict, "second", "carol").is("payload", hash("bob"))
		n.spend(exitDone, "third", "bob")
	})
}

func TestABackupStandsInForADamagedBase(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--leaves", "5000")
		old := n.backUp("old")
		n.awaitArchive("current")
		n.spend(exitDone, "archived", "bob")
		n.unarchived(func() { n.spend(exitDone, "last", "bob") }, 0)
		n.must(os.Truncate(filepath.Join(n.place, n.objects("bases")[3]), 10))

		n.change("recover", "--shard", "0", "--backup", old)
		n.AwaitReady(n.Replicas(0)...)
		n.spend(exitConflict, "archived", "carol")
		n.spend(exitConflict, "last", "carol")
		n.awaitArchive("current") // a mirror stops at the base until the new replicas have mended it
		n.mirror()
	})
}

func TestAShardComesBackBeforeItsFirstBasesAreWritten(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--leaves", "5000")
		n.unarchived(func() { n.spend(exitDone, "last", "bob") }, 0)
		n.must(os.RemoveAll(filepath.Join(n.place, "bases")))
		n.change("recover", "--shard", "0")
		n.spend(exitConflict, "last", "carol")
	})
}

// The new replicas must start from the bases, as the command's check does.
func TestAShardComesBackWithoutTheRunsThatItsBasesCover(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &archived{network: startPatient(t), place: filepath.Join(t.TempDir(), "archive")}
		n.spend(exitDone, "early", "bob")
		n.change("archive", "set", "--archive", n.place)
		n.awaitArchive("current")
		covered := n.objects("leaves")[0]
		n.spend(exitDone, "late", "bob")
		n.unarchived(func() {}, 0)
		n.must(os.Remove(filepath.Join(n.place, covered)))
		n.change("recover", "--shard", "0")
		n.spend(exitConflict, "early", "carol")
	})
}
