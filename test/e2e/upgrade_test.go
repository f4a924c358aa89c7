package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

// releases are the networks that testdata/store.sh made with each released program.
// Each has an imported state and a token. It was split, and had a certifier replaced
// and a replica moved, with spends before and after.
var releases = []storedRelease{
	{"release-1.tar.bz2", 9600, ""},
	{"release-2.tar.bz2", 9700, ""},
	{"release-3.tar.bz2", 9800, "89"},
	{"release-4.tar.bz2", 9900, "198"},
	{"release-5.tar.bz2", 9500, "90"},
	{"release-6.tar.bz2", 9400, "95"},
	{"release-7.tar.bz2", 9300, "92"},
	{"release-8.tar.bz2", 9200, "104"},
}

type storedRelease struct {
	archive    string
	basePort   int
	archivedTo string // the last round in the network's own archive, if it had one
}

// run gives the newest release real processes, as that is the upgrade that operators make. The others differ only in their files.
func (release storedRelease) run(t *testing.T, test func(*testing.T)) {
	t.Run(release.archive, func(t *testing.T) {
		if release == releases[len(releases)-1] {
			test(t)
		} else {
			simulate(t, test)
		}
	})
}

// storedSpends names the source and the payload of each spend that store.sh made.
func storedSpends() (names []string) {
	for _, period := range []string{"first", "split", "replaced", "last"} {
		for i := 1; i <= 4; i++ {
			names = append(names, fmt.Sprint(period, "-", i))
		}
	}
	return names
}

func TestEveryReleasesNetworkBackupsAndProofsSurviveAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		release.run(t, func(t *testing.T) {
			n := unpack(t, release.archive, release.basePort)
			n.checkStoredFiles()
			auditor := n.ask(exitDone, "token", "add", "--dir", n.Folder(), "auditor", "--audit").text("token")
			n.startStored()
			n.checkStoredBindings()
			round := n.spend(exitDone, "upgraded", "new").text("round")
			n.client("audit", "--from", "0", "--to", round, "--token", auditor).is("inserted", len(storedSpends())+1)

			n.ask(exitDone, "operator", "rotate", "--dir", n.Folder())
			if public, err := proof.LoadNetwork(n.File()); err != nil || len(public.Handovers) != 1 {
				t.Errorf("an operator's command has seen the handover, and the public file does not list it (%v)", err)
			}
			n.grow(0, 5)
			n.restoreStoredBackups()
			n.checkStoredBindings()
			n.spend(exitConflict, "upgraded", "rival").is("payload", hash("new"))
			n.spend(exitDone, "restored", "new")
		})
	}
}

// The third release was the first with an archive. Each stored roster has that stopped.
func TestEveryReleasesArchiveIsWholeAndRecoversEveryShard(t *testing.T) {
	t.Parallel()
	for _, release := range releases[2:] {
		release.run(t, release.checkArchive)
	}
}

func (release storedRelease) checkArchive(t *testing.T) {
	n := &archived{network: unpack(t, release.archive, release.basePort)}
	n.place = n.Path("archive")
	n.Patience *= 4
	stored := n.files(n.place)
	checked := n.ask(exitDone, "archive", "check", "--network", n.File(), "--archive", n.place, "--to", release.archivedTo).is("intact", true, "leaves", len(storedSpends())+1)
	n.client("mirror", "--archive", n.place, "--dir", n.Path("mirror"), "--to", checked.text("round")).is("root", checked.text("root"), "trusted_to", 0)

	n.startStored()
	n.change("archive", "set", "--archive", n.place)
	n.awaitArchive("current")
	n.unarchived(func() { n.spend(exitDone, "upgraded", "new") }, 0, 1)
	// Without the bases that were written since, every stored binding comes from the release's own objects.
	for path, data := range n.files(n.place) {
		switch was, old := stored[path]; {
		case old && was != data:
			t.Errorf("%s was written again", path)
		case !old && strings.HasPrefix(path, filepath.Join(n.place, "bases")):
			n.must(os.Remove(path))
		}
	}
	n.change("recover", "--shard", "all").is("shards", []int{0, 1})
	n.AwaitReady(n.Nodes("")...)
	n.checkStoredBindings()
	n.spend(exitConflict, "upgraded", "rival").is("payload", hash("new"))
	n.mirror()
}

// testdata/store-archive.sh made it. Its first thousand rounds, with all four spends, are only in that release's packs.
func TestTheSeventhReleasesPackedArchiveIsWholeBeforeAndAfterAPrune(t *testing.T) {
	t.Parallel()
	const rounds, root = "3200", "bd84a9e6924956bc3e0a77bb7a9c5f1acf3f3743b36b47e3ed207c07cd7a76f4"
	n := &network{testnet.Unpack(t, testnet.Config{Binary: binary, Dir: t.TempDir()}, "testdata/release-7-packed.tar.bz2", 9200), t}
	stored := []string{"--network", n.Path("network.json"), "--archive", n.Path("archive")}
	for _, mirror := range []string{"before", "after"} {
		n.ask(exitDone, append([]string{"archive", "check", "--to", rounds}, stored...)...).is("intact", true, "leaves", 4, "root", root)
		n.ask(exitDone, append([]string{"mirror", "--to", rounds, "--dir", n.Path(mirror)}, stored...)...).is("root", root, "trusted_to", 0)
		n.ask(exitDone, append([]string{"archive", "prune"}, stored...)...)
	}
}

// unpack returns a stored network, with no node running.
func unpack(t *testing.T, archive string, basePort int) *network {
	inParallel(t)
	config := testnet.Config{Binary: binary, Dir: t.TempDir()}
	n := &network{testnet.Unpack(t, config, filepath.Join("testdata", archive), basePort), t}
	token, err := os.ReadFile(n.Path("token"))
	n.must(err)
	n.Env = []string{"KEELSTONE_TOKEN=" + strings.TrimSpace(string(token))}
	n.writeNetworkFiles()
	return n
}

// startStored starts an unpacked network. That is a copy, so it asks for the word, also if its release left no stamps.
func (n *network) startStored() {
	nodes := n.Adopt()
	n.declareCopyLast()
	n.AwaitReady(nodes...)
}

// glob lists the files beside the network's folder that match, and requires their number.
func (n *network) glob(pattern string, want int) []string {
	n.t.Helper()
	paths, err := filepath.Glob(n.Path(pattern))
	if err != nil || len(paths) != want {
		n.t.Fatalf("%s matches %d files, want %d (%v)", pattern, len(paths), want, err)
	}
	return paths
}

// checkStoredFiles needs no running node.
func (n *network) checkStoredFiles() {
	for _, stored := range []struct {
		pattern string
		count   int
	}{{"net/certifier-*", 7}, {"net/aggregator-*", 6}, {"backups/*", 5}} {
		for _, path := range n.glob(stored.pattern, stored.count) {
			n.ask(exitDone, "check", path).is("intact", true)
		}
	}
	n.verifyStored(n.Path("proofs/unspent.json"), "--max-age", "0").is("outcome", "unspent")
	n.ask(exitError, "verify", "--network", n.Path("before.json"), n.Path("proofs/unspent.json")) // by default it is too old
	n.client("verify", n.Path("proofs/consistency.json")).is("from", 1)
	n.ask(exitDone, "verify", "--network", n.Path("after.json"), n.Path("proofs/consistency.json")).is("from", 1)
}

// verifyStored returns what a state's proof shows to a network file from before
// store.sh replaced seat 3. With a file that lists that handover, it must need a
// refresh if it has fewer than five signers besides that seat's former key, and verify otherwise.
func (n *network) verifyStored(path string, flags ...string) answer {
	n.t.Helper()
	file, err := proof.LoadFile(path)
	if err != nil {
		n.t.Fatal(err)
	}
	c, err := proof.ParseCheckpoint(file.Checkpoint)
	if err != nil {
		n.t.Fatal(err)
	}
	const exitNeedsRefresh = 7
	want := exitDone
	if c.Epoch == 0 && len(slices.DeleteFunc(c.Votes, func(v proof.Vote) bool { return v.Signer == 3 })) < 5 {
		want = exitNeedsRefresh
	}
	n.ask(want, append([]string{"verify", "--network", n.Path("after.json"), path}, flags...)...)
	return n.ask(exitDone, append([]string{"verify", "--network", n.Path("before.json"), path}, flags...)...)
}

// writeNetworkFiles writes before.json and after.json: the public file without the
// handover, and with it. The handover is taken from a stored proof, as the third
// release's own file lacks it.
func (n *network) writeNetworkFiles() {
	public, errNetwork := proof.LoadNetwork(n.File())
	span, errFile := proof.LoadFile(n.Path("proofs/consistency.json"))
	if err := errors.Join(errNetwork, errFile); err != nil {
		n.t.Fatal(err)
	}
	handover, err := proof.ParseHandover(span.Handovers[0])
	if err != nil {
		n.t.Fatal(err)
	}
	for name, handovers := range map[string][]proof.Handover{"before.json": nil, "after.json": {handover}} {
		public.Handovers = handovers
		if err := os.WriteFile(n.Path(name), public.Encode(), 0o644); err != nil {
			n.t.Fatal(err)
		}
	}
}

// checkStoredBindings requires that the network says what each stored proof says, and refuses a rival.
func (n *network) checkStoredBindings() {
	for _, name := range append(storedSpends(), "imported") {
		payload := hash("payload " + name)
		path, refreshed := n.Path("proofs/spent-"+name+".json"), n.Path("refreshed.json")
		stored := n.verifyStored(path).is("payload", payload)
		n.client("refresh", path, "--out", refreshed)
		n.ask(exitDone, "verify", "--network", n.Path("after.json"), refreshed).is("payload", payload, "round", stored.text("round"))
		n.client("lookup", "--state-id", stored.text("state_id")).is("outcome", "spent", "payload", payload, "round", stored.text("round"))
		if name != "imported" {
			n.spend(exitConflict, "source "+name, "rival").is("payload", payload)
		}
	}
}

// restoreStoredBackups puts each backup in its node's place. It then stops a
// minority of each shard, and two more certifiers, so that nothing is certified
// without the restored nodes. Shard 0 has grown since its backup was taken.
func (n *network) restoreStoredBackups() {
	n.ask(exitDone, "restore", n.Path("operator"), "--from", n.Path("backups/stopped-operator"))
	for _, backup := range []string{"running-aggregator-0-1", "stopped-aggregator-1-1", "stopped-certifier-1", "stopped-gateway-0"} {
		_, name, _ := strings.Cut(backup, "-")
		node := n.Nodes(name)[0]
		node.Stop()
		n.ask(exitDone, "restore", node.Dir, "--from", n.Path("backups/"+backup), "--replace").is("node", name)
		node.Start()
		n.AwaitReady(node)
	}
	for _, name := range []string{"aggregator-0-0", "aggregator-0-2", "aggregator-1-0", "certifier-0", "certifier-2"} {
		n.Nodes(name)[0].Stop()
	}
}

// The first two releases' disks name no owner, so two seats may have each other's. Neither is then counted as intact.
func TestSwappedDisksOfAnEarlyReleaseAreDoubtful(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := unpack(t, releases[1].archive, releases[1].basePort)
		a, b := filepath.Join(n.Folder(), "certifier-1", "data"), filepath.Join(n.Folder(), "certifier-2", "data")
		n.must(errors.Join(os.Rename(a, a+".swapping"), os.Rename(b, a), os.Rename(a+".swapping", b)))
		nodes := n.Adopt()
		n.awaitDoubt()
		for _, certifier := range n.Nodes("certifier") {
			if certifier.Ready() {
				t.Errorf("%s votes unasked", certifier.Name)
			}
		}
		n.declareCopyLast()
		n.AwaitReady(nodes...)
		n.checkStoredBindings()
	})
}
