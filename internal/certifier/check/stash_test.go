package check

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// held counts the states in the checker's parts, and its receipts of shard 0.
func (r *rig) held() (held [2]int) {
	for _, p := range r.subject().stash.Parts() {
		held[0] += len(p.States)
	}
	for _, entry := range r.subject().stash.Receipts(0) {
		held[1] += len(entry.Data) / wire.ReceiptSize
	}
	return held
}

func (r *rig) wantHeld(states, receipts int) {
	r.t.Helper()
	if held := r.held(); held != [2]int{states, receipts} {
		r.t.Fatalf("it holds %d states and %d receipts, want %d and %d", held[0], held[1], states, receipts)
	}
}

var (
	deposits   uint64 // how many have been made
	receiptsAt = proof.Position{Term: 2, Index: 7}
)

// receipts returns those of an entry that was logged in a round.
func receipts(round uint64, count int) *wire.Receipts {
	deposits++
	entry := wire.EntryReceipts{Position: receiptsAt, Deadline: round + wire.DeadlineRounds, Data: make([]byte, count*wire.ReceiptSize)}
	for i := range count {
		binary.BigEndian.PutUint64(entry.Data[i*wire.ReceiptSize:], deposits)
	}
	return &wire.Receipts{Deposit: deposits, Bulk: wire.Bulk{Data: entry.Append(nil)}}
}

// cutPowerAtItsAnswer leaves the checker with what was synced at the instant of its first answer to send.
func (r *rig) cutPowerAtItsAnswer(send func()) {
	r.t.Helper()
	var whenAnswering *disk.Mem
	r.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Saved, *wire.Attestation:
			if whenAnswering == nil {
				r.Node(subject).Disk.Crash(nil) // which spares nothing that is not synced
				whenAnswering = r.Node(subject).Disk.Clone()
			}
		}
	}
	send()
	if r.Run(tickEvery); whenAnswering == nil {
		r.t.Fatal("there is no answer")
	}
	r.Hook, r.Node(subject).Disk = nil, whenAnswering
	r.losePower()
}

func TestASeatAnswersForNoEvidenceThatAPowerCutWouldTake(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 5))
	r.cutPowerAtItsAnswer(func() { r.deliver(s) })
	r.wantProved(asGateway(r), s)
	r.cutPowerAtItsAnswer(func() { r.send(shard0, receipts(0, 5)) })
	r.wantHeld(5, 5)
}

func TestEvidenceOutlastsAPowerCutAtAnyLoadOnASharedMachine(t *testing.T) {
	const each = 3 << 20 / wire.ReceiptSize
	r := newRig(t, Config{})
	r.Roster = r.Roster.Next()
	for i := range r.Roster.Nodes {
		r.Roster.Nodes[i].Address = fmt.Sprint("127.0.0.1:", 7000+i)
	}
	for range 8 {
		r.send(shard0, receipts(0, each))
		want[wire.Saved](r)
	}
	s := r.slice(0, r.entry(0, 1, 5))
	r.cutPowerAtItsAnswer(func() { r.deliver(s) })
	r.wantHeld(5, 8*each)
}

func TestASeatStoresEveryWitnessAndAttestsFirstOnlyIfItIsOneOfAtMostTwoThatAreExcused(t *testing.T) {
	for excused, syncedFirst := range map[uint8]int{0b11: 0, 0b110: 5, 0b111: 5} {
		r := newRig(t, Config{})
		r.excused = excused
		r.wantAttested(r.deliver(r.slice(0, r.entry(0, 1, 5))))
		r.losePower()
		r.wantHeld(5, 0)

		r = newRig(t, Config{})
		r.excused = excused
		r.cutPowerAtItsAnswer(func() { r.deliver(r.slice(0, r.entry(0, 1, 5))) })
		r.wantHeld(syncedFirst, 0)
	}
}

func TestEvidenceStaysOnDiskForAsLongAsItCanProveAnything(t *testing.T) {
	const round = 40 // which the seat has yet to hear of
	r := newRig(t, Config{})
	r.brief.Settled = round - 1
	s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	r.send(shard0, receipts(round, 5))
	r.brief.Certified = round + wire.DeadlineRounds
	r.losePower()
	r.wantHeld(5, 5)
	r.brief.Certified = round + wire.CarriedRounds(r.Network)
	r.losePower()
	r.wantProved(asGateway(r), s)
	r.subject().Brief(Brief{Certified: round + wire.CarriedRounds(r.Network) + 8})
	if r.Run(beat); len(r.Node(subject).Disk.Files()) > 0 || r.subject().stash.Bytes(0) != 0 {
		t.Fatalf("these are left: %v", r.Node(subject).Disk.Files())
	}
}

func TestADepositFromAFarRoundIsNeitherStoredNorAnswered(t *testing.T) {
	r := newRig(t, Config{})
	r.send(shard0, receipts(1<<40, 5))
	if wantNo[wire.Saved](r); len(r.Node(subject).Disk.Files()) > 0 {
		t.Fatalf("it has written %v", r.Node(subject).Disk.Files())
	}
}

func TestASeatThatIsFarBehindAnswersForNoWitnessUntilItHasStoredIt(t *testing.T) {
	const round = 1000
	r := newRig(t, Config{})
	r.brief.Settled, r.brief.Certified = round, round // which the seat has yet to hear of
	s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	if wantNo[wire.Attestation](r); len(r.Node(subject).Disk.Files()) > 0 {
		t.Fatalf("it has written %v", r.Node(subject).Disk.Files())
	}

	r.subject().Brief(r.brief)
	r.query(s)
	r.Run(partQuiet)
	r.query(s)
	want[wire.SliceNeed](r)
	r.cutPowerAtItsAnswer(func() { r.deliver(s) })
	r.wantHeld(5, 0)
}

func TestASeatWithAFullDiskAnswersOnlyOnceItHasRoom(t *testing.T) {
	r := newRig(t, Config{})
	s, files := r.slice(0, r.entry(0, 1, 5)), r.Node(subject).Disk
	files.SetFree(0) // which it finds out by writing
	r.send(shard0, append(append(messages(s.entries), messages(s.Parts)...), receipts(0, 5))...)
	r.Run(3 * time.Second)
	wantNo[wire.Attestation](r)
	if wantNo[wire.Saved](r); !r.subject().Short(0) || !r.subject().Stalled(0) {
		t.Fatal("it does not say that it has no room")
	}
	files.SetFree(1 << 30)
	r.Run(2 * time.Second)
	r.wantAttested(s)
	if want[wire.Saved](r); r.subject().Short(0) || r.subject().Stalled(0) {
		t.Fatal("it still says that it has no room")
	}
	r.losePower()
	r.wantHeld(5, 5)
}

// Rounds are paused, so no file is deleted.
func TestAReplicaThatFloodsTheStashMeetsItsOwnLimitAndCrowdsOutNoOtherShard(t *testing.T) {
	const limit, each = 1 << 20, 100
	r := newRig(t, Config{StashBytes: limit})
	for range 100 {
		r.send(shard0, receipts(0, each))
	}
	answered, c := len(take[wire.Saved](r)), r.subject()
	if r.wantHeld(0, answered*each); answered == 0 || answered == 100 || c.stash.Bytes(0) > limit {
		t.Fatalf("it has answered %d deposits of 100, and holds %d bytes", answered, c.stash.Bytes(0))
	}
	if !c.Short(0) || c.Stalled(0) || c.Short(1) {
		t.Fatal("not just that shard is short of room, or it may hold the rounds")
	}
	flooded := r.slice(0, r.entry(0, 1, 5))
	r.wantUnattested(r.deliver(flooded))
	r.wantAttested(r.deliver(r.slice(1, r.entry(1, 1, 5))))

	r.brief.Certified = wire.CarriedRounds(r.Network) + 8
	c.Brief(r.brief)
	r.Run(2 * tickEvery)
	r.wantAttested(flooded)
}

// A leader that hears no answers repeats a deposit for as long as rounds are paused, and no file is deleted meanwhile.
func TestARepeatedDepositIsAnsweredAndNotStoredAgain(t *testing.T) {
	r, m := newRig(t, Config{}), receipts(0, 5)
	r.cutPowerAtItsAnswer(func() { r.send(shard0, m, m) })
	r.wantHeld(0, 5)
	m = receipts(0, 5)
	take[wire.Saved](r)
	for range 5 {
		r.send(shard0, m)
		want[wire.Saved](r)
	}
	r.losePower()
	r.wantHeld(0, 10)
}

// unpaddedSize leaves out the zeros that end a file, as damage to those changes nothing.
func unpaddedSize(t *testing.T, f disk.File) int64 {
	size, _ := f.Size()
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		t.Fatal(err)
	}
	return int64(len(bytes.TrimRight(data, "\x00")))
}

// A power cut can tear a witness that its seat had not answered for. The seat then checks that step again, and attests it.
func TestADamagedCopyOfAWitnessHidesNoOther(t *testing.T) {
	for spoiled := range 2 {
		r := newRig(t, Config{})
		s := r.deliver(r.slice(0, r.entry(0, 1, 1)))
		r.losePower()
		r.wantAttested(r.deliver(s))
		files := r.Node(subject).Disk
		f, err := files.Open(files.Files()[spoiled])
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(f.Truncate(unpaddedSize(t, f)-1), f.Sync()); err != nil {
			t.Fatal(err)
		}
		r.losePower()
		r.wantProved(asGateway(r), s)
	}
}

func TestDamageToTheStashCostsOnlyWhatLiesBehindIt(t *testing.T) {
	r := newRig(t, Config{})
	first, second := r.deliver(r.slice(0, r.entry(0, 1, 5))), r.deliver(r.slice(0, r.entry(0, 2, 5)))
	files := r.Node(subject).Disk
	f, err := files.Open(files.Files()[0])
	if err != nil {
		t.Fatal(err)
	}
	size := unpaddedSize(t, f)
	if _, err := f.WriteAt(make([]byte, size/3), size-size/3); err != nil || f.Sync() != nil {
		t.Fatal(err)
	}
	r.losePower()
	ask := asGateway(r)
	r.wantProved(ask, first)
	for _, leaf := range second.Leaves {
		carried(r, ask, leaf.ID, &r.roots, nil)
	}
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
}

// A release that saved evidence only once a shard had stopped wrote this file: a step of two spends, their absence proofs and their receipts.
func TestAnEarlierReleasesStashOpensWhole(t *testing.T) {
	r := newRig(t, Config{})
	data, err := os.ReadFile("testdata/stash-of-a-stopped-shard")
	if err != nil {
		t.Fatal(err)
	}
	files := r.Node(subject).Disk
	if err := files.MkdirAll(stash.Dir); err != nil {
		t.Fatal(err)
	}
	err = disk.Replace(files, path.Join(stash.Dir, "00000000000000000002-0-1893456000360006792"), func(f disk.File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	r.brief.Certified = 2
	ask := asGateway(r)
	for range 2 { // the second time from the files that the first wrote
		r.losePower()
		r.wantProved(ask, r.slice(0, r.entry(0, 1, 2)))
		parts, entries := r.subject().stash.Parts(), r.subject().stash.Receipts(0)
		if r.held()[0] != 2 || string(parts[len(parts)-1].Read().Absences) != "absences" || len(entries) != 1 || entries[0].Deadline != 10 {
			t.Fatalf("it holds %v, and the receipts %v", r.held(), entries)
		}
	}
	r.subject().Brief(Brief{Certified: 10 + wire.CarriedRounds(r.Network)})
	if r.Run(beat); len(files.Files()) > 0 {
		t.Fatalf("these are left: %v", files.Files())
	}
}
