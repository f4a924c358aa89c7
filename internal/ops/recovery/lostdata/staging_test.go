package lostdata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var allHonest = [roster.Seats]seat{honest, honest, honest, honest, honest, honest, honest}

func TestAShardsLeavesFromBeforeItsBirthComeFromItsParentsTail(t *testing.T) {
	for _, seats := range [][roster.Seats]seat{allHonest, {swaps, swaps, honest}} {
		w := newWorld(t, 3, seats)
		parent := w.Latest()
		split := parent.Child(parent.Header.Time+1, proof.EvenCut(2), parent.Roots, parent.Header.Leaves, nil)
		w.Rounds = append(w.Rounds, chain.Round{Block: split, Certificate: w.Keys.Sign(split.Header).Certificate})
		w.search.Shards = []uint16{1, 0}
		w.must(w.search.Prepare(t.Context(), w.Latest()))
		w.wantArchived()
	}
}

// A certifier keeps no roots while the network has no archive, and a new replica takes no such round from it.
func TestRoundsThatOnlyCertifiersHaveAreWrittenToTheArchive(t *testing.T) {
	w := archivedWorld(t)
	w.remove(objectOf("rounds", 1), objectOf("rounds", 2))
	w.flip(objectOf("rounds", 4))
	w.search.Consult = func(ctx context.Context, to roster.Node, m any) ([]any, error) {
		replies, err := w.consult(ctx, to, m)
		for _, reply := range replies {
			if recent, is := reply.(*wire.Recent); is {
				recent.Rounds = slices.Clone(recent.Rounds)
				for i := range recent.Rounds {
					recent.Rounds[i].Roots = nil
				}
			}
		}
		return replies, err
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	if v := w.drill(nil); len(v.Problems) > 0 {
		t.Errorf("the archive alone has %v", v.Problems)
	}
}

func TestLostLastRunsAreWrittenAgainFromTheirSpendsAndLeaveNoGap(t *testing.T) {
	w := archivedWorld(t)
	w.remove(objectOf("leaves/000", 5), objectOf("leaves/000", 6))
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}

// Three seats agree, so their slice is not checked before it is staged.
func TestNothingIsWrittenThatANewReplicaCouldNotLoad(t *testing.T) {
	w := newWorld(t, 3, [roster.Seats]seat{omits, omits, omits})
	if err := w.search.Prepare(t.Context(), w.Latest()); err == nil || len(w.bucket.Names("")) != 1 {
		t.Errorf("it gives %v, and the archive has %v", err, w.bucket.Names(""))
	}
}

func TestARecoveryGoesOnFromWhatAnOldReplicaWroteMeanwhile(t *testing.T) {
	w := newWorld(t, 3, allHonest)
	stored, late := w.search.Archive, true
	w.search.Consult = func(ctx context.Context, to roster.Node, m any) ([]any, error) {
		if _, slice := m.(*kept.Request); slice && to.Index == 0 && late {
			late = false
			_, _ = stored.PutRounds(ctx, w.Rounds[0].Header, w.Rounds[1:2]) // wantArchived reads it
		}
		return w.consult(ctx, to, m)
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}

// unreadable is a bucket that fails for one object or folder.
type unreadable struct {
	bucket.Bucket
	name string
}

var errSlowDown = errors.New("slow down")

func (u unreadable) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if name == u.name {
		return nil, errSlowDown
	}
	return u.Bucket.Read(ctx, name, limit)
}

func (u unreadable) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	if folder == u.name {
		return nil, errSlowDown
	}
	return u.Bucket.List(ctx, folder)
}

func TestACheckGivesNoVerdictOnWhatItCouldNotRead(t *testing.T) {
	w := archivedWorld(t)
	for _, name := range []string{w.busyBase(3), objectOf("leaves/000", 5), objectOf("rounds", 2), "bases/200", "leaves/000/000000/000"} {
		a, err := archive.Open(t.Context(), unreadable{w.bucket, name}, w.Network.ID)
		w.must(err)
		v, err := Drill{Network: w.Network, Archive: a, Scratch: disk.NewMem(), To: 6, Waiting: func(string) {}}.Run(t.Context())
		if !errors.Is(err, errSlowDown) || !strings.Contains(fmt.Sprint(err), "cannot tell") {
			t.Errorf("without %s it gives %v, and the problems %v", name, err, v.Problems)
		}
	}
}

// After a long outage of the archive, the seats' disks hold more than fits in memory.
func TestSpendsThatThreeSeatsAgreeOnAreNotHeldInMemory(t *testing.T) {
	w := newWorld(t, 6, allHonest)
	var most atomic.Int64
	w.search.Consult = func(ctx context.Context, to roster.Node, m any) ([]any, error) {
		if to.Index == 0 {
			most.Store(max(most.Load(), int64(len(w.search.variants))))
		}
		return w.consult(ctx, to, m)
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
	if most.Load() > 0 {
		t.Errorf("it held %d rounds while it fetched another", most.Load())
	}
}
