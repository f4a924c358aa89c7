package cli

import (
	"encoding/json"
	"os"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestPruneUnderLoad(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1 --gateways 1 --leaves 5000 --archive kept")
		u.prunesUnderLoad(u.path("kept"), 0, func() { u.run(0, "split --dir net --shard 0") })
	})
}

func TestPruneUnderLoadOnS3(t *testing.T) {
	place := "s3://" + buckettest.Name + "/net?endpoint=" + buckettest.StartS3(t)
	u := &user{T: t, dir: t.TempDir()}
	u.up("--shards 2 --replicas 1 --gateways 1 --leaves 5000 --round 50ms --archive " + place)
	u.prunesUnderLoad(place, 1250, func() {}) // when the first thousand may be packed
}

// renewBases gives the first subtrees new bases, as millions of spends would.
func (u *user) renewBases(place string, subtrees uint8) {
	u.awaitArchive("current")
	ctx, network := u.Context(), u.load("net/operator").Network
	b, err := bucket.Open(place)
	u.check(err)
	a, err := archive.Open(ctx, b, network.ID)
	u.check(err)
	end, err := a.LeavesChain(0).Tip(ctx)
	u.check(err)
	u.eventually("the run's round", func() bool { _, err := a.Block(ctx, end.Last); return err == nil })
	round, err := a.Round(ctx, end.Last, proof.NewVerifier(network))
	u.check(err)
	source, err := a.Source(ctx, archive.Want{Round: round.Block, Last: subtrees - 1, Shape: proof.Standard, Scratch: disk.NewMem()})
	u.check(err)
	for subtree := range subtrees {
		_, err := a.PutBase(ctx, subtree, end.Last, func(visit func([]proof.Leaf) error) error { return source.Scan(subtree, visit) })
		u.check(err)
	}
}

// prunesUnderLoad prunes once the network has reached a round.
func (u *user) prunesUnderLoad(place string, round int, meanwhile func()) {
	wantKept := u.spendSome(0)
	load := u.start("bench NET --rate 40 --duration %ds --json", 6+round/18)
	for range 3 {
		time.Sleep(time.Second)
		u.renewBases(place, 4)
	}
	meanwhile()
	follower := u.start("mirror NET --archive %s --dir follower", place)
	for u.run(0, "status NET")["round"].(float64) < float64(round) {
		time.Sleep(time.Second)
	}
	u.spendSome(100)

	dry := u.run(0, "archive prune NET --archive %s --dry-run", place)
	pruned := u.runUnderLoad("archive prune --dir net")
	u.want(pruned, "bases_deleted", dry["bases_deleted"], "dry_run", false)
	next := u.runUnderLoad("archive prune --dir net") // which deletes what the first has packed
	for folder, least := range map[string]int{"bases": 4, "leaves": round / 4, "spends": round / 4, "rounds": round / 4} {
		deleted := func(result object) float64 {
			return result["folders"].(object)[folder].(object)["objects_deleted"].(float64)
		}
		if deleted(pruned)+deleted(next) < float64(least) {
			u.Errorf("in %s, they deleted only %v and %v", folder, deleted(pruned), deleted(next))
		}
	}
	u.want(u.run(0, "archive check NET --archive %s", place), "intact", true)
	if load.wait() != 0 || follower.interrupt() != 0 {
		u.Fatal("the load or the running mirror has failed")
	}
	u.mirrorAnew(place, "before")

	for _, n := range u.load("net/operator").Roster.Aggregators() {
		u.halt(n.Name, syscall.SIGKILL)
		u.check(os.RemoveAll(u.path("net/" + n.Name)))
	}
	u.run(0, "recover --dir net --shard all")
	wantKept()
	u.awaitArchive("current")
	u.want(u.run(0, "archive check NET --archive %s", place), "intact", true)
	u.mirrorAnew(place, "after")
}

// runUnderLoad keeps spends coming until a command has ended, however long it takes. None may fail.
func (u *user) runUnderLoad(line string) (result object) {
	const load = "bench NET --rate 40 --duration 3s --json"
	first, command := u.start(load), u.start("%s --json", line)
	for bench := first; ; bench = u.start(load) {
		if bench.wait() != 0 {
			u.Fatal("the load has failed")
		}
		if command.Done() {
			break
		}
	}
	if command.wait() != 0 {
		u.Fatalf("%s has failed", line)
	}
	u.check(json.Unmarshal([]byte(command.Stdout.String()), &result))
	return result
}

// mirrorAnew requires a new mirror to check every signed spend up to the newest round.
func (u *user) mirrorAnew(place, dir string) {
	status := u.run(0, "status NET")
	u.want(u.run(0, "mirror NET --archive %s --dir %s --to %v", place, dir, status["round"]), "root", status["root"], "trusted_to", 0)
}

func TestPruneRefusesWhatIsNotTheNetworksArchive(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --archive none")
	u.run(0, "init --dir other --archive theirs")
	u.run(2, "archive prune")
	u.run(2, "archive prune NET")
	u.run(2, "archive prune NET --dir net")
	for _, flags := range []string{"--dir nowhere", "--dir net", "--dir net --archive theirs", "NET --archive nowhere"} {
		u.run(1, "archive prune %s", flags)
	}
	u.want(u.run(0, "archive prune --dir other"), "objects_deleted", 0)
}
