package check

import (
	"fmt"
	"os"
	"path"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// wantAnsweredAbsencesSaved cuts the power, and fails if that takes absence proofs that the seat has answered for.
func (r *rig) wantAnsweredAbsencesSaved() {
	r.t.Helper()
	answered := want[wire.Saved](r).Absences
	r.Node(subject).Disk.Crash(nil) // which spares nothing that is not synced
	if r.losePower(); answered && r.held()[1] == 0 {
		r.t.Fatal("it has answered for absence proofs that were not on its disk")
	}
}

// A new leader's receipts are answered on the strength of an earlier leader's absence proofs, which are not sent again.
func TestAbsenceProofsThatAKillLeftUnsyncedAreSyncedBeforeTheyAreAnsweredFor(t *testing.T) {
	r, earlier := newRig(t, Config{}), deposit(0, 64<<10)[0].(*wire.Absences)
	earlier.Term = 1
	files := r.Node(subject).Disk
	r.Node(subject).Kill()
	if err := files.MkdirAll(stashFolder); err != nil {
		t.Fatal(err)
	}
	f, err := files.Create(path.Join(stashFolder, fmt.Sprintf(stashName, stashSpan, 1)))
	if err == nil {
		_, err = f.WriteAt(disk.AppendRecord(nil, evidence{absences: []*wire.Absences{earlier}}.encode()), 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Node(subject).Restart()
	r.Run(beat)
	if r.subject().Brief(r.brief); r.held()[1] != 1 {
		t.Fatalf("after the kill it holds %v, so this shows nothing", r.held())
	}
	r.send(follower, deposit(0, 0)[1])
	r.wantAnsweredAbsencesSaved()
}

func TestASeatThatCatchesUpAnswersForNoAbsenceProofsThatItWasTooFarBehindToStore(t *testing.T) {
	const round = 1000
	r, messages := newRig(t, Config{}), deposit(round, 500)
	r.send(shard0, messages[0])
	r.brief.Certified = round
	r.subject().Brief(r.brief)
	r.send(shard0, messages[1])
	r.wantAnsweredAbsencesSaved()
}

// With no write to wait for, its word would be among the first three.
func TestASeatThatIsFarBehindAnswersForNoWitnessUntilItHasStoredIt(t *testing.T) {
	const round = 1000
	r := newRig(t, Config{})
	r.brief.Settled, r.brief.Certified = round, round // which the seat has yet to hear of
	s := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	wantNo[wire.StepSaved](r)

	r.subject().Brief(r.brief)
	r.query(s)
	r.Run(partQuiet)
	r.query(s)
	want[wire.SliceNeed](r)
	r.deliver(s)
	want[wire.StepSaved](r)
	if r.losePower(); r.held()[0] != len(s.Parts) {
		t.Fatalf("a power cut leaves %v", r.held())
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
	if err := files.MkdirAll(stashFolder); err != nil {
		t.Fatal(err)
	}
	err = disk.Replace(files, path.Join(stashFolder, "00000000000000000002-0-1893456000360006792"), func(f disk.File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	r.brief.Certified = 2
	r.losePower()
	leaves := 0
	for _, p := range r.subject().carrier.parts.Of(0) {
		leaves += len(p.Leaves)
	}
	if held := r.held(); leaves != 2 || held[1] != 1 || held[2] != 1 {
		t.Fatalf("it holds %v, with %d leaves", held, leaves)
	}
	if got := r.subject().carrier.absences.Of(0)[0]; string(got.Data) != "absences" || got.Index != 1 || got.Deadline != 10 {
		t.Fatalf("its absence proofs are %+v", got)
	}
	r.subject().Brief(Brief{Certified: 3 + carriedRounds})
	if r.Run(beat); len(files.Files()) > 0 {
		t.Fatalf("these are left: %v", files.Files())
	}
}

// A leader that hears no answers repeats a deposit for as long as rounds are paused, and no file is deleted meanwhile.
func TestARepeatedDepositIsAnsweredAndNotStoredAgain(t *testing.T) {
	r, messages := newRig(t, Config{}), deposit(0, 500)
	r.send(shard0, messages...)
	take[wire.Saved](r)
	for range 5 {
		r.send(shard0, messages[0])
		take[wire.Saved](r)
		if r.send(shard0, messages[1]); !want[wire.Saved](r).Absences {
			t.Fatal("it does not answer for the absence proofs")
		}
	}
	if r.losePower(); r.held() != [3]int{0, 1, 1} {
		t.Fatalf("its disk has %v", r.held())
	}
}
