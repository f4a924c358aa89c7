package shard

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// harms are what a store can do to one object.
var harms = map[string]func([]byte) []byte{
	"deleted":        func([]byte) []byte { return nil },
	"empty":          func([]byte) []byte { return []byte{} },
	"truncated":      func(b []byte) []byte { return b[:len(b)-1] },
	"flipped header": func(b []byte) []byte { b[40] ^= 1; return b },
	"flipped body":   func(b []byte) []byte { b[len(b)-3] ^= 1; return b },
}

// useSmallParts makes small bases have parts. It sets a global, so no parallel test may call it.
func useSmallParts(t *testing.T) {
	usual := archive.PartLeaves
	archive.PartLeaves = 2
	t.Cleanup(func() { archive.PartLeaves = usual })
}

// archivedNetwork returns a network whose archive has every kind of object, and the spends that are in it.
func archivedNetwork(t *testing.T, shards int) (*network, *buckettest.Memory, []*request) {
	useSmallParts(t)
	return archivedWithoutParts(t, shards)
}

func archivedWithoutParts(t *testing.T, shards int) (*network, *buckettest.Memory, []*request) {
	n := newNetwork(t, shards)
	signed := n.certify(1, 100)
	b := n.startArchive()
	n.untilArchived()
	signed = append(signed, n.certify(8, 20)...)
	n.untilArchived()
	return n, b, signed
}

// outlastTheLogs makes every log forget what has been certified so far.
func (n *network) outlastTheLogs() {
	n.t.Helper()
	cut := n.cut
	n.certify(120, 40)
	for _, node := range n.Roster.Aggregators() {
		span, _ := cut.Of(node.Shard)
		n.until(node.Name+" trims its log", func() bool { return n.replica(node.Name).log.First() > span.Index })
	}
}

// untilNoticed waits for a replica to say that the archive is not whole.
func (n *network) untilNoticed() {
	n.t.Helper()
	n.until("a replica notices", func() bool {
		return slices.ContainsFunc(n.Roster.Aggregators(), func(node roster.Node) bool {
			known := n.replica(node.Name).Status().Archived
			return known.Hole != "" || known.Baseless > 0
		})
	})
}

func TestAnyHoleIsMendedWithItsSignedSpendsWhileTheLogHasThem(t *testing.T) {
	for how, harm := range harms {
		t.Run(how, func(t *testing.T) {
			n, b, signed := archivedNetwork(t, 2)
			for _, folder := range []string{"rounds/", "leaves/000", "spends/001", "bases/", "parts/", bucket.Label} {
				for _, eighths := range []int{0, 4, 8} { // the start, the middle and the end
					names := b.Names(folder)
					name := names[(len(names)-1)*eighths/8]
					b.Tamper(name, harm)
					signed = append(signed, n.certify(1, 10)...)
					if folder == bucket.Label {
						n.Run(3 * time.Second)
					}
				}
			}
			n.Run(90 * time.Second)
			n.checkWholeArchive(b, signed)
		})
	}
}

func TestAHoleThatNoLogReachesIsCoveredByNewBases(t *testing.T) {
	for _, how := range []string{"deleted", "flipped header", "flipped body"} {
		t.Run(how, func(t *testing.T) {
			n, b, _ := archivedNetwork(t, 1)
			old := b.Names("leaves/")
			n.outlastTheLogs()
			b.Tamper(old[len(old)-2], harms[how])
			b.Tamper(b.Names("rounds/")[3], harms[how])
			n.untilNoticed()
			n.Run(90 * time.Second)
			n.checkRestores(b)
		})
	}
}

// The runs pass their checksums, so only a comparison with the tree can tell.
func TestAWrongLeafInARunIsCoveredByANewBase(t *testing.T) {
	n, b, _ := archivedNetwork(t, 1)
	a, err := archive.Open(t.Context(), b, n.Network.ID)
	n.must(err)
	run, err := a.RunsFrom(0, n.round-3).Next(t.Context())
	n.must(err)
	run.Leaves[0].Payload[0] ^= 1
	_, err = a.Replacing().PutRun(t.Context(), run, nil)
	n.must(err)
	n.untilNoticed()
	n.checkRestores(b)
}

func TestAnArchiveThatGoesBackToAnOlderCopyIsNotCurrentUntilItIsWhole(t *testing.T) {
	n := newNetwork(t, 2)
	b := n.startArchive()
	goBack := b.Snapshot() // to before it had bases, or any run
	n.untilArchived()
	signed := n.certify(20, 20)
	goBack()
	n.Run(1500 * time.Millisecond)
	n.checkWholeArchive(b, append(signed, n.certify(3, 20)...))
}

func TestADamagedEndIsContinuedAfterARestartThoughNoLogReachesIt(t *testing.T) {
	n, b, _ := archivedNetwork(t, 1)
	place := n.Roster.Archive
	n.Roster = n.Roster.Next()
	n.Roster.Archive = ""
	n.outlastTheLogs()
	for _, folder := range []string{"leaves/", "rounds/"} {
		names := b.Names(folder)
		b.Tamper(names[len(names)-1], harms["empty"])
	}
	n.Roster = n.Roster.Next()
	n.Roster.Archive = place
	n.restartReplicas()
	n.checkRestores(b)
}

// idleAndLogless returns a network that has stopped spending, and whose logs no longer reach its last run.
func idleAndLogless(t *testing.T) (n *network, b *buckettest.Memory, lastRun string) {
	n, b, _ = archivedNetwork(t, 1)
	n.outlastTheLogs() // or a new replica would be sent the whole log
	n.untilArchived()
	runs := b.Names("leaves/")
	for _, node := range n.Roster.Replicas(0) {
		n.rebuild(node.Name)
	}
	return n, b, runs[len(runs)-1]
}

// timingOut fails to read one object, as a network share does when its server is slow.
type timingOut struct {
	*buckettest.Memory
	name string
}

func (b *timingOut) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if name == b.name {
		return nil, syscall.EIO
	}
	return b.Memory.Read(ctx, name, limit)
}

func TestARunThatCannotBeReadForAWhileIsNotDestroyed(t *testing.T) {
	t.Parallel()
	n, b, lastRun := idleAndLogless(t)
	before, err := b.Read(t.Context(), lastRun, 1<<20)
	n.must(err)
	share := &timingOut{b, lastRun}
	n.buckets = func(string) bucket.Bucket { return share }
	n.restartReplicas()
	n.Run(time.Minute)
	if after, err := b.Read(t.Context(), lastRun, 1<<20); err != nil || !bytes.Equal(before, after) {
		t.Fatalf("%s had %d bytes, and has %d (%v)", lastRun, len(before), len(after), err)
	}
	n.checkRestores(share) // it may be a bad sector, and never pass
	share.name = ""
	n.certify(3, 20)
	n.checkRestores(b)
}

func TestAnIncompleteCopyIsNotCurrentUntilItIsWhole(t *testing.T) {
	n, b, _ := archivedNetwork(t, 2)
	n.outlastTheLogs()
	moved := new(buckettest.Memory)
	for i, name := range b.Names("") {
		if data, err := b.Read(t.Context(), name, 1<<20); i%7 != 3 && err == nil {
			n.must(moved.Create(t.Context(), name, data))
		}
	}
	n.buckets = func(string) bucket.Bucket { return moved }
	n.Roster = n.Roster.Next()
	n.Roster.Archive = "elsewhere"
	n.Run(500 * time.Millisecond)
	n.checkRestores(moved)
}

func TestNothingIsWrittenOrCalledArchivedWhereTheArchiveIsNot(t *testing.T) {
	n, b, signed := archivedNetwork(t, 1)
	mount := b.Snapshot()
	for _, name := range b.Names("") {
		b.Tamper(name, harms["deleted"])
	}
	gone := n.round
	signed = append(signed, n.certify(100, 20)...)
	for _, node := range n.Roster.Replicas(0) {
		if known := n.replica(node.Name).Status().Archived; known.Based || known.Round > gone || len(b.Names(bucket.Label)) > 0 {
			t.Fatalf("the archive went in round %d, and %s says %+v", gone, node.Name, known)
		}
	}
	mount()
	n.checkWholeArchive(b, signed)
}

func TestAnEmptiedArchiveIsFilledAgainOnceTheOperatorHasClaimedIt(t *testing.T) {
	n, b, signed := archivedNetwork(t, 2)
	for _, name := range b.Names("") {
		b.Tamper(name, harms["deleted"])
	}
	signed = append(signed, n.certify(10, 20)...)
	_, err := archive.Claim(t.Context(), b, n.Network.ID)
	n.must(err)
	n.checkWholeArchive(b, append(signed, n.certify(3, 20)...))
}

// The marker stands for one by a replica with no log, while those that have the spends were away.
func TestAGapIsFilledByAReplicaThatStillHasItsSpends(t *testing.T) {
	n, b, signed := archivedNetwork(t, 1)
	b.SetDown(true)
	signed = append(signed, n.certify(5, 20)...)
	n.Run(2 * time.Second)
	b.SetDown(false)
	a, err := archive.Open(t.Context(), b, n.Network.ID)
	n.must(err)
	end, err := a.LeavesChain(0).Find(t.Context(), archive.Newest)
	n.must(err)
	_, err = a.PutRun(t.Context(), archive.Run{Link: archive.Link{First: end.Last + 1, Last: n.round, NeedsBase: n.round}, Gap: true}, nil)
	n.must(err)
	n.checkWholeArchive(b, append(signed, n.certify(3, 20)...))
}

func TestAWholeRoundThatDiffersIsReportedAndNeverOverwritten(t *testing.T) {
	n, b, _ := archivedNetwork(t, 1)
	a, err := archive.Open(t.Context(), b, n.Network.ID)
	n.must(err)
	run, err := a.RoundsChain().Read(t.Context(), 1)
	n.must(err)
	run.Rounds[0].Header.Time++
	_, err = a.Replacing().PutRounds(t.Context(), n.Genesis.Header, run.Rounds)
	n.must(err)
	n.untilNoticed()
	n.Run(2 * time.Minute)
	after, err := a.RoundsChain().Read(t.Context(), 1)
	n.must(err)
	if known := n.replica(n.leader(0)).Status().Archived; known.Based || known.Hole == "" || after.Rounds[0].Header != run.Rounds[0].Header {
		t.Fatalf("the leader says %+v, and the archive has %+v", known, after.Rounds[0].Header)
	}
}

// forgetful acknowledges every third write of a run, and drops it.
type forgetful struct {
	*buckettest.Memory
	writes int
	cured  bool
}

func (f *forgetful) Create(ctx context.Context, name string, data []byte) error {
	if f.writes++; f.writes%3 == 0 && !f.cured && !strings.HasPrefix(name, "bases/") {
		return nil
	}
	return f.Memory.Create(ctx, name, data)
}

func TestWritesThatAreAcknowledgedAndDroppedAreMadeAgainAcrossASplit(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b := n.startArchive()
	store := &forgetful{Memory: b}
	n.buckets = func(string) bucket.Bucket { return store }
	signed := n.certify(10, 20)
	n.startSplit()
	n.until("the shard has split", func() bool { return len(n.cut) == 2 && n.open() })
	signed = append(signed, n.certify(10, 20)...)
	store.cured = true
	n.Run(90 * time.Second)
	n.checkWholeArchive(b, signed)
}

func TestABaseIsNotWrittenFromLeavesThatMissTheirRoot(t *testing.T) {
	useSmallParts(t) // which are written before the root is known
	n := newNetwork(t, 1)
	bound := n.certify(30, 60)
	n.Run(time.Minute)
	name := n.leader(0)
	store := n.replica(name).ledger.Store()
	round, _ := store.Head(0)
	leaves, _, err := store.ScanFrom(proof.Hash{}, 0, round, 1000)
	n.must(err)
	leaves[0].Payload[0] ^= 1
	n.must(store.Drop(0))
	n.must(store.FillFrom(0, 0, round, func(_ uint8, visit func([]proof.Leaf) error) error { return visit(leaves) }))
	b := n.startArchive()
	n.checkRestores(b)
	if bases := b.Names("bases/000"); len(bases) != 1 {
		t.Errorf("subtree 0 has the bases %v", bases)
	}
	n.proves(name, bound) // it has been repaired
}

func TestAReplicaThatCannotReachTheArchiveTrimsItsLogOnItsPeersWord(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b, cutOff, follower := n.startArchive(), new(buckettest.Memory), n.follower(0)
	cutOff.SetDown(true)
	n.buckets = func(name string) bucket.Bucket {
		if name == follower {
			return cutOff
		}
		return b
	}
	n.certify(5, 40)
	n.outlastTheLogs()
}

func TestNoLogIsTrimmedOnTheWordOfANewReplicaThatLeftAGap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b, cutOff, newcomer := n.startArchive(), new(buckettest.Memory), n.follower(0)
	signed := n.certify(120, 40) // so that no log starts at the genesis
	cutOff.SetDown(true)
	n.buckets = func(string) bucket.Bucket { return cutOff }
	n.restartReplicas()
	signed = append(signed, n.certify(30, 40)...)

	n.buckets = func(name string) bucket.Bucket {
		if name == newcomer {
			return b
		}
		return cutOff
	}
	n.rebuild(newcomer)
	signed = append(signed, n.certify(200, 40)...)
	if n.replica(newcomer).Status().Archived.GapEnd == 0 {
		t.Fatal("the new replica has left no gap")
	}

	n.buckets = func(string) bucket.Bucket { return b }
	n.restartReplicas()
	n.Run(time.Minute)
	n.checkWholeArchive(b, signed)
}
