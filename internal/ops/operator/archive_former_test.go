package operator

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAnArchiveThatWasLeftAtAnUnknownRoundIsNeverTakenForOld(t *testing.T) {
	o := &Home{Folder: &config.Folder{Dir: t.TempDir(), Roster: &roster.Roster{Archive: "/left"}}}
	if err := o.NoteLeavingArchive(&Draft{Roster: o.Roster.Next()}, new(Survey)); err != nil {
		t.Fatal(err)
	}
	o.Roster.Archive = ""
	if left, err := o.FormerArchives(); err != nil || len(left) != 1 || left[0].IsBehind(1000) {
		t.Errorf("got %+v, %v", left, err)
	}
}
