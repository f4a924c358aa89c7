package check

import (
	"path"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// planned builds a slice of shard 0 with one entry in each step. Its builds all have one plan.
func (r *rig) planned(entries ...*wire.Ahead) slice {
	var steps [][]*wire.Ahead
	for _, e := range entries {
		steps = append(steps, []*wire.Ahead{e})
	}
	s := r.stepsOn(r.leaves[0], 0, steps...)
	for _, part := range s.Parts {
		part.Plan = 7
	}
	return s
}

// stored counts the bytes of the stash and of the kept spends.
func (r *rig) stored() (bytes int64) {
	files := r.Node(subject).Disk
	for _, name := range files.Files() {
		if f, err := files.Open(name); err == nil && path.Dir(name) != kept.SizesDir {
			bytes += unpaddedSize(r.t.(*testing.T), f)
		}
	}
	return bytes
}

func TestAPlannedSliceIsStoredOnceWhoeverBuildsItAndWhateverRestarts(t *testing.T) {
	r := newArchivingRig(t, Config{})
	a, b := r.entry(0, 1, 20), r.entry(0, 2, 11)
	short := r.deliver(r.planned(a))
	r.losePower()
	s := r.planned(a, b)
	r.wantAttested(r.deliver(s))
	once := r.stored()
	for i := range 6 {
		if i%3 == 2 {
			r.losePower()
		}
		again := r.planned(a, b)
		r.send([]string{shard0, follower}[i%2], append(messages(again.entries), messages(again.Parts)...)...)
		r.wantAttested(again)
	}
	if r.losePower(); r.stored() != once {
		t.Fatalf("it holds %d bytes, and held %d after one build", r.stored(), once)
	}
	ask := asGateway(r)
	r.wantProved(ask, short)
	r.wantProved(ask, s)
	r.wantKept(s, 0, a)
	r.wantKept(s, 1, a, b)
}

func TestADamagedCopyOfAPlannedStepIsStoredAgain(t *testing.T) {
	r := newArchivingRig(t, Config{})
	a, b := r.entry(0, 1, 20), r.entry(0, 2, 11)
	r.deliver(r.planned(a, b))
	files := r.Node(subject).Disk
	for _, name := range files.Files() {
		if path.Dir(name) != kept.SizesDir {
			if err := files.FlipBit(name, 8*500); err != nil {
				t.Fatal(err)
			}
		}
	}
	s := r.planned(a, b)
	r.wantAttested(r.deliver(s))
	r.wantProved(asGateway(r), s)
	r.wantKept(s, 1, a, b)
}

func TestACopyThatAKilledSeatNeverSyncedIsSyncedBeforeItCounts(t *testing.T) {
	for _, dir := range []string{stash.Dir, kept.Dir} {
		r := newArchivingRig(t, Config{})
		a := r.entry(0, 1, 20)
		r.deliver(r.planned(a))
		r.Node(subject).Kill()
		files := r.Node(subject).Disk
		for _, name := range files.Files() {
			if path.Dir(name) == dir {
				unsync(t, files, name)
			}
		}
		r.Node(subject).Restart()
		r.Run(beat)
		r.subject().Brief(r.brief)
		s := r.planned(a)
		r.cutPowerAtItsAnswer(func() { r.deliver(s) })
		r.wantProved(asGateway(r), s)
		r.wantKept(s, 0, a)
	}
}

// unsync leaves a file's contents only in the cache.
func unsync(t *testing.T, files disk.FS, name string) {
	f, err := files.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	data, err := disk.ReadAll(f)
	if err != nil || f.Truncate(0) != nil || f.Sync() != nil {
		t.Fatal("cannot empty", name, err)
	}
	if _, err := f.WriteAt(data, 0); err != nil {
		t.Fatal(err)
	}
}

func TestTheNextRoundsPlannedSliceIsAttestedThoughItsShardHasNoRoom(t *testing.T) {
	for name, fill := range map[string]func(*rig){
		"the stash's limit": func(r *rig) {
			for range 100 {
				r.send(shard0, receipts(0, 100))
			}
		},
		"half of the disk": func(r *rig) {
			for range 12 {
				r.send(shard0, receipts(0, 3<<20/wire.ReceiptSize))
			}
			r.Node(subject).Disk.SetFree(40 << 20)
			r.Run(2 * tickEvery)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newArchivingRig(t, Config{StashBytes: map[string]int64{"the stash's limit": 1 << 20}[name]})
			fill(r)
			a := r.entry(0, 1, 5)
			r.wantUnattested(r.deliver(r.slice(0, a)))
			r.brief.Settled++
			r.wantUnattested(r.deliver(r.planned(a))) // no round waits for it yet
			r.brief.Settled--
			r.wantAttested(r.deliver(r.planned(a)))
		})
	}
}

func TestNoRoundWaitsForEverForRoomThatOnlyLaterRoundsWouldFree(t *testing.T) {
	r := newRig(t, Config{})
	for range 8 {
		r.send(shard0, receipts(0, 3<<20/wire.ReceiptSize))
	}
	for free, stalled := range map[int64]bool{20 << 20: false, 1 << 20: true} { // a seat never leaves that little by itself
		r.Node(subject).Disk.SetFree(free)
		if r.Run(2 * tickEvery); r.subject().Stalled(0) != stalled {
			t.Errorf("with %d bytes free, it may hold the rounds without end: %v", free, !stalled)
		}
	}
}

func TestReceiptsThatANewLeaderSendsAgainAreStoredOnce(t *testing.T) {
	r, m := newRig(t, Config{}), receipts(0, 5)
	for range 3 {
		m.Deposit++
		r.send(shard0, m)
		want[wire.Saved](r)
	}
	r.losePower()
	r.wantHeld(0, 5)
}
