package kept

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// keeper is a seat that has kept two steps in each of two files.
type keeper struct {
	*simloop.World
	*Slices
	node *simloop.Node
}

func newKeeper(t *testing.T) *keeper {
	k := &keeper{World: simloop.New(1, simloop.Options{Shards: 1})}
	k.Roster.Archive, k.node = "somewhere", k.AddStub("certifier-0", nil)
	k.start(t)
	for _, round := range []uint64{1, 1, sliceSpan, sliceSpan} {
		if !k.save(round) {
			t.Fatal("a step was not saved")
		}
	}
	return k
}

func (k *keeper) start(t *testing.T) {
	k.node.Restart()
	var err error
	if k.Slices, err = OpenSlices(k.node.Env, nothingStashed); err != nil {
		t.Fatal(err)
	}
	k.Run(time.Second)
}

func (k *keeper) save(round uint64) (saved bool) {
	k.Save([]Step{{Fact: attest.Fact{Round: round}, Spends: [][]byte{make([]byte, 100)}}}, false, func(ok bool) { saved = ok })
	k.Run(time.Second)
	return saved
}

func (k *keeper) archiveUpTo(round uint64) {
	for _, replica := range k.Roster.Replicas(0) {
		k.Handle(replica, &wire.Archived{Place: "somewhere", Round: round, Based: true})
	}
}

// losses each return how many bytes they took.
var losses = map[string]func(*disk.Mem, *file) (int64, error){
	"deleted":             func(d *disk.Mem, f *file) (int64, error) { return f.size, d.Remove(f.name) },
	"cut between records": func(d *disk.Mem, f *file) (int64, error) { return cut(d, f, f.size/2) },
	"cut in a record":     func(d *disk.Mem, f *file) (int64, error) { return cut(d, f, 1) },
}

func cut(d *disk.Mem, f *file, bytes int64) (int64, error) {
	opened, err := d.Open(f.name)
	if err != nil {
		return 0, err
	}
	return bytes, opened.Truncate(f.size - bytes)
}

func TestALostFileIsNamedUntilTheArchiveHasItsRounds(t *testing.T) {
	for name, lose := range losses {
		k := newKeeper(t)
		s, before := k.shard(0), k.shard(0).bytes
		lost, err := lose(k.node.Disk, s.files[0])
		if err != nil || !damaged(k.node.Disk) {
			t.Fatalf("%s: it passes: %v", name, err)
		}
		k.Run(measureEvery)
		k.Tick()
		if k.Run(time.Second); s.bytes != before-lost {
			t.Errorf("%s: it claims %d bytes, of %d less %d", name, s.bytes, before, lost)
		}
		if k.start(t); !damaged(k.node.Disk) {
			t.Errorf("%s: it passes after a start", name)
		}
		k.archiveUpTo(sliceSpan - 1)
		if k.Run(time.Second); damaged(k.node.Disk) || k.shard(0).bytes != before/2 {
			t.Errorf("%s: once it is archived, it is still named, or %d bytes are claimed", name, k.shard(0).bytes)
		}
	}
}

func TestNoStepCountsAsKeptBehindOnesThatAreLost(t *testing.T) {
	for name, lose := range losses {
		k := newKeeper(t)
		if _, err := lose(k.node.Disk, k.shard(0).files[1]); err != nil {
			t.Fatal(err)
		}
		if k.save(sliceSpan) || k.node.Err == nil {
			t.Errorf("%s: the next step was saved", name)
		}
	}
}

func TestAPowerCutAtAnyStepIsNoLoss(t *testing.T) {
	for seed := range uint64(300) {
		k, rng := newKeeper(t), rand.New(rand.NewPCG(seed, 0))
		left := rng.IntN(14)
		k.node.Disk.SetHook(func(op disk.Op, _ string) error {
			if op.Mutates() {
				left--
			}
			if left < 0 {
				return errors.New("the power is off")
			}
			return nil
		})
		k.archiveUpTo(sliceSpan - 1)
		k.save(2 * sliceSpan)
		k.node.Disk.SetHook(nil)
		if k.node.Disk.Crash(rng); damaged(k.node.Disk) {
			t.Fatalf("seed %d: a power cut is called damage", seed)
		}
	}
}
