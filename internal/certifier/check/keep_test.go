package check

import (
	"errors"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func newArchivingRig(t *testing.T, cfg Config) *rig {
	r := newRig(t, cfg)
	r.Roster.Archive = "somewhere"
	r.AddStub(roster.OperatorName, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	return r
}

// handed returns the payload of each state that the checker gives the operator for one step of a slice.
func (r *rig) handed(s slice, step int) map[proof.Hash]proof.Hash {
	r.t.Helper()
	fact, spends := s.Facts[step], map[proof.Hash]proof.Hash{}
	for count := uint64(0); ; {
		r.send(roster.OperatorName, &kept.Request{Shard: s.Shard, Round: fact.Round, Before: fact.Before, After: fact.After, Skip: count})
		page := want[kept.Page](r)
		for _, spend := range page.Spends.All() {
			spends[spend.StateID()] = spend.Payload()
			count++
		}
		if count >= page.Total || len(page.Spends) == 0 {
			return spends
		}
	}
}

func (r *rig) wantKept(s slice, step int, entries ...*wire.Ahead) {
	r.t.Helper()
	wanted := map[proof.Hash]proof.Hash{}
	for _, leaf := range r.slice(s.Shard, entries...).Leaves {
		wanted[leaf.ID] = leaf.Payload
	}
	if got := r.handed(s, step); !maps.Equal(got, wanted) {
		r.t.Fatalf("step %d is handed over as %d spends, want these %d", step, len(got), len(wanted))
	}
}

func (r *rig) wantForgotten(s slice) {
	r.t.Helper()
	if got := r.handed(s, 0); len(got) > 0 {
		r.t.Fatalf("%d spends are still kept", len(got))
	}
}

// archived is what a replica says once the rig's archive has a round.
func archived(round uint64) *wire.Archived {
	return &wire.Archived{Place: "somewhere", Round: round, Based: true}
}

// losePower starts the checker again on what its disk has kept.
func (r *rig) losePower() {
	r.Node(subject).Crash()
	r.Node(subject).Restart()
	r.Run(beat)
	r.subject().Brief(r.brief)
}

func TestEveryAttestedStepIsKeptUntilItIsArchived(t *testing.T) {
	defer func(old int) { kept.PageSpends = old }(kept.PageSpends)
	kept.PageSpends = 7
	r := newArchivingRig(t, Config{})
	a, b, c := r.entry(0, 1, 20), r.entry(0, 2, 11), r.entry(0, 3, 5)
	first := r.deliver(r.stepsOn(nil, 0, []*wire.Ahead{a}, nil, []*wire.Ahead{b}))
	r.wantAttested(first)
	again := r.deliver(r.slice(0, a, c)) // the leader has given up on the first, which may be locked all the same
	r.settle()
	r.losePower()
	r.wantKept(first, 0, a)
	r.wantKept(first, 2, a, b)
	r.wantKept(again, 0, a, c)

	r.send(shard0, archived(100))
	r.send(follower, archived(100))
	r.wantForgotten(first)
	r.wantForgotten(again)
	r.subject().Brief(Brief{Certified: 100}) // which ends the use of their witnesses
	r.Run(beat)
	if files := r.Node(subject).Disk.Files(); len(files) > 0 {
		t.Fatalf("these are left: %v", files)
	}
}

func TestOnlyMostReplicasWordOfTheRostersArchiveFreesASlice(t *testing.T) {
	for name, second := range map[string]func(*rig){
		"one replica, twice":      func(r *rig) { r.send(shard0, archived(100)) },
		"another shard's replica": func(r *rig) { r.send(shard1, archived(100)) },
		"an earlier round":        func(r *rig) { r.send(follower, archived(0)) },
		"another place":           func(r *rig) { r.send(follower, &wire.Archived{Place: "elsewhere", Round: 100, Based: true}) },
		"an archive with no base": func(r *rig) { r.send(follower, &wire.Archived{Place: "somewhere", Round: 100}) },
		"an archive that has moved": func(r *rig) {
			r.Roster.Archive = "elsewhere"
			r.send(follower, &wire.Archived{Place: "elsewhere", Round: 100, Based: true})
		},
		"a replica that has moved": func(r *rig) {
			r.Rekey(shard0)
			r.send(follower, archived(100))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newArchivingRig(t, Config{})
			s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
			r.send(shard0, archived(100))
			second(r)
			r.wantKept(s, 0, s.entries...)
		})
	}
}

func TestNoStepIsAttestedBeforeItIsSynced(t *testing.T) {
	r := newArchivingRig(t, Config{})
	r.Node(subject).Disk.FailSyncs(true)
	r.wantUnattested(r.deliver(r.slice(0, r.entry(0, 1, 5))))
	if !errors.Is(r.Err(), disk.ErrInjected) {
		t.Fatalf("the checker goes on after a failed sync: %v", r.Err())
	}
}

func TestAFullDiskPutsOffTheAttestation(t *testing.T) {
	r := newArchivingRig(t, Config{})
	r.Node(subject).Disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpWrite {
			return disk.ErrFull
		}
		return nil
	})
	s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	r.query(s)
	r.wantUnattested(s)
	if !r.subject().Short(0) {
		t.Error("the shard is not told to refuse spends")
	}
	r.Node(subject).Disk.SetHook(nil)
	r.Run(2 * time.Second)
	r.wantAttested(s)
	r.losePower()
	r.wantKept(s, 0, s.entries...)
}

func TestAShardWithNoRoomIsNotAttestedAndLosesNothing(t *testing.T) {
	r := newArchivingRig(t, Config{})
	first := r.deliver(r.slice(0, r.entry(0, 1, 100)))
	r.wantAttested(first)
	r.settle(first)
	r.Node(subject).Disk.SetFree(16<<20 + r.subject().stash.Bytes(0) + 50*proof.SpendSize)
	r.Run(2 * tickEvery)
	second := r.deliver(r.slice(0, r.entry(0, 2, 5)))
	r.wantUnattested(second)
	r.wantAttested(r.deliver(r.slice(1, r.entry(1, 1, 5))))
	if got := r.handed(first, 0); len(got) != 100 {
		t.Fatalf("%d of 100 spends are kept", len(got))
	}

	r.send(shard0, archived(100))
	r.send(follower, archived(100))
	r.Run(2 * tickEvery)
	r.wantAttested(second)
}

func TestARoundThatNoArchiveWillSoonReachTakesNoRoom(t *testing.T) {
	r := newArchivingRig(t, Config{})
	r.brief.Settled = 1 << 40
	r.wantUnattested(r.deliver(r.slice(0, r.entry(0, 1, 5))))
	if files := r.Node(subject).Disk.Files(); len(files) > 0 {
		t.Fatalf("it has written %v", files)
	}
}

func TestADamagedCopyOfAStepHidesNoOther(t *testing.T) {
	for spoiled := range 2 {
		r := newArchivingRig(t, Config{})
		a := r.entry(0, 1, 20)
		s := r.deliver(r.slice(0, a))
		r.losePower()
		r.deliver(r.slice(0, a))
		files := r.Node(subject).Disk
		isNote := func(name string) bool { return path.Dir(name) == kept.SizesDir }
		if err := files.FlipBit(slices.DeleteFunc(files.Files(), isNote)[spoiled], 8*10*proof.SpendSize); err != nil {
			t.Fatal(err)
		}
		r.wantKept(s, 0, a)
	}
}

func TestAFailedReadGivesNoAnswerAndDeletesNothing(t *testing.T) {
	r := newArchivingRig(t, Config{})
	s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	r.Node(subject).Disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			return disk.ErrInjected
		}
		return nil
	})
	r.send(roster.OperatorName, &kept.Request{Round: 1, Before: s.Facts[0].Before, After: s.Facts[0].After})
	wantNo[kept.Page](r)
	r.losePower()
	r.Node(subject).Disk.SetHook(nil)
	r.wantKept(s, 0, s.entries...)
}

func TestWithoutAnArchiveNothingMoreIsKept(t *testing.T) {
	r := newArchivingRig(t, Config{})
	before := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	r.settle()
	r.Roster.Archive = ""
	after := r.deliver(r.slice(0, r.entry(0, 2, 5)))
	r.wantAttested(after)
	r.wantForgotten(after)
	r.wantKept(before, 0, before.entries...) // its shard may be lost

	r.send(shard0, &wire.Archived{Round: 100, Based: true})
	r.send(follower, &wire.Archived{Round: 100, Based: true})
	r.wantForgotten(before)
}
