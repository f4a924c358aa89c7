package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAnAdmissionIsOneInstancesOwnAndOutlastsItsData(t *testing.T) {
	f, _ := consenting(t)
	f.Roster, f.Instance = new(roster.Roster), 7
	want := func(admitted bool, when string, steps ...error) {
		t.Helper()
		if got, _ := f.Admitted(); got != admitted || errors.Join(steps...) != nil {
			t.Fatalf("%s, admitted is %v (%v)", when, got, steps)
		}
	}
	want(false, "at first")
	want(false, "with an approval in its place", f.ApproveMove(f.ownMove()), os.Rename(f.Path(MovesFile), f.Path(AdmittedFile)))
	want(true, "once recorded", f.Admit())
	want(true, "read-only, on a new volume", os.MkdirAll(filepath.Join(f.Dir, DataDir, SpareDir), 0o700))
	f.Instance++
	want(false, "after the next move")
}

func TestOnlyACertifiersOwnKeyApprovesAMove(t *testing.T) {
	f, _ := consenting(t)
	moves := []roster.Move{{Seat: 3, Instance: 1}, {Seat: 4, Instance: 1}, {Seat: 3, Instance: 2}}
	for _, move := range moves {
		if err := f.ApproveMove(move); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := f.ApprovedMoves(); err != nil || !slices.Equal(got, moves[1:]) {
		t.Fatalf("got %v, %v", got, err)
	}
	f.PublicKey = f.Network.Committee[1]
	if got, err := f.ApprovedMoves(); !errors.Is(err, errNotSigned) || got != nil {
		t.Fatalf("another key's file gives %v, %v", got, err)
	}
}
