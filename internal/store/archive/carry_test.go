package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

func TestACopyGetsTheRunsAndSpendsThatItLacks(t *testing.T) {
	for name, copied := range map[string]func(*record){
		"none":                     func(*record) {},
		"the first runs":           func(c *record) { c.run(0, 1, 2) },
		"a run without its spends": func(c *record) { c.run(0, 1, 2); c.lose(c.run(0, 3, 5).SpendsName()) },
		"a run that ends earlier":  func(c *record) { c.run(0, 1, 4) },
		"an idle run of its own":   func(c *record) { c.run(0, 1, 2); c.run(0, 3, 3) },
	} {
		r := newRecord(t)
		for _, subtrees := range [][]uint8{{1}, {}, {2, 3}, {4, 5}, {6}, {7}} {
			r.certify(subtrees...)
		}
		for _, run := range [][2]uint64{{1, 2}, {3, 5}, {6, 6}, {7, 7}} {
			r.run(0, run[0], run[1])
		}
		c := *r
		c.memory = new(buckettest.Memory)
		var err error
		c.Archive, err = Claim(t.Context(), c.memory, r.Network.ID)
		must(t, err)
		copied(&c)
		must(t, c.CarryOver(t.Context(), r.Archive, 0, 0, 6, func(uint64) {}))

		var signed []proof.Leaf
		runs := c.RunsFrom(0, 1)
		for run, err := runs.Next(t.Context()); err == nil; run, err = runs.Next(t.Context()) {
			spends, err := c.Spends(t.Context(), run)
			must(t, err)
			for i, spend := range spends.All() {
				signed = append(signed, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: run.Leaves[i].Round})
			}
		}
		if want := r.leaves[:len(r.leaves)-1]; !slices.Equal(signed, want) {
			t.Errorf("a copy with %s has %d spends, and needs %d", name, len(signed), len(want))
		}
	}
}

// unreadable fails each read of one object.
type unreadable struct {
	*buckettest.Memory
	name string
}

func (u unreadable) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if name == u.name {
		return nil, syscall.EIO
	}
	return u.Memory.Read(ctx, name, limit)
}

// The fault may pass, and the original is about to be deleted.
func TestACopyDoesNotGoOnWithoutSpendsThatCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t)
		r.certify(1)
		original, err := Open(t.Context(), unreadable{r.memory, r.run(0, 1, 2).SpendsName()}, r.Network.ID)
		must(t, err)
		target, err := Claim(t.Context(), new(buckettest.Memory), r.Network.ID)
		must(t, err)
		if target.CarryOver(t.Context(), original.Patient(), 0, 0, 2, func(uint64) {}) == nil {
			t.Fatal("the copy is called complete")
		}
	})
}

func TestACopyDoesNotFetchTheSpendsThatAreGivenUp(t *testing.T) {
	r := newRecord(t)
	r.certify(1)
	r.run(0, 1, 2)
	r.certify(200)
	must(t, r.memory.Create(t.Context(), spendsFromName, []byte("3")))
	c := *r
	c.memory = new(buckettest.Memory)
	for _, name := range slices.DeleteFunc(r.memory.Names(""), func(name string) bool { return strings.HasPrefix(name, "spends/") }) {
		data, err := r.memory.Read(t.Context(), name, maxObject)
		must(t, errors.Join(err, c.memory.Create(t.Context(), name, data)))
	}
	r.certify(2)
	later := r.run(0, 3, 4)
	original, err := Open(t.Context(), cold{r.memory, spendsName(0, 1, 2)}, r.Network.ID)
	must(t, err)
	c.Archive, err = Open(t.Context(), c.memory, r.Network.ID)
	must(t, errors.Join(err, c.CarryOver(t.Context(), original, 0, 0, 4, func(uint64) {})))
	if names := c.memory.Names("spends/"); !slices.Equal(names, []string{later.SpendsName()}) {
		t.Errorf("the copy has %v", names)
	}
}

// slowToWrite is distant for a writer too.
type slowToWrite struct{ distant }

func (d slowToWrite) Create(ctx context.Context, name string, data []byte) error {
	time.Sleep(roundTrip)
	return d.distant.Create(ctx, name, data)
}

// Rounds of 250 ms leave time for six requests of 40 ms, and the copy must gain on them.
func TestACopyInADistantBucketGainsOnShortRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runs = 60
		r := newRecord(t)
		for last := uint64(1); last <= runs; last++ {
			r.certify(1)
			r.run(0, last, last)
		}
		original, err := Open(t.Context(), distant{r.memory}, r.Network.ID)
		must(t, err)
		copied := new(buckettest.Memory)
		target, err := Claim(t.Context(), slowToWrite{distant{copied}}, r.Network.ID)
		must(t, err)
		began := time.Now()
		must(t, target.CarryOver(t.Context(), original, 0, 0, runs, func(uint64) {}))
		if each := time.Since(began) / runs; each > 4*roundTrip {
			t.Errorf("a run takes %v to copy, and a request %v", each, roundTrip)
		}
		for _, folder := range []string{"leaves/", "spends/"} {
			if got, want := copied.Names(folder), r.memory.Names(folder); !slices.Equal(got, want) {
				t.Errorf("the copy has %v, and the original %v", got, want)
			}
		}
	})
}
