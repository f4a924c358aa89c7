package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/ops/rollback"
)

func TestRestoresOntoOneDiskKeepApart(t *testing.T) {
	r := start(t)
	b, disk := take(t, r.Folder, false), t.TempDir()
	var dirs []string
	for _, name := range []string{"aggregator-0-1", "aggregator-0-2"} {
		dir := filepath.Join(filepath.Dir(r.Dir), name)
		check(t, os.Rename(filepath.Join(dir, config.DataDir), filepath.Join(disk, name)))
		check(t, os.Symlink(filepath.Join(disk, name), filepath.Join(dir, config.DataDir)))
		dirs = append(dirs, dir)
	}
	var meanwhile sync.Once
	var second error
	first, err := Restore(t.Context(), bytes.NewReader(b), dirs[0], false, func(string, float64) {
		meanwhile.Do(func() { _, second = restore(t, b, dirs[1], false) })
	})
	if err != nil || second != nil || first.Leaves != inspecttest.Leaves {
		t.Fatalf("the first gave %d leaves and %v, and the second %v", first.Leaves, err, second)
	}
}

func TestASettingThatIsNowRefusedDoesNotCostTheBackup(t *testing.T) {
	r := start(t)
	check(t, os.WriteFile(r.Path(config.TokensFile), []byte(`{"version": 1, "anonymous": {}}`), 0o600))
	dir := filepath.Join(t.TempDir(), "new")
	got, err := restore(t, take(t, r.Folder, true), dir, false)
	check(t, err)
	if len(got.ToMend) != 1 || got.ToMend[0].File != config.TokensFile || !config.Exists(filepath.Join(dir, config.KeyFile)) {
		t.Fatalf("%+v", got)
	}
}

func TestARestoreThatWasKilledAmongItsRenamesRunsAgain(t *testing.T) {
	r := start(t)
	b, dir := take(t, r.Folder, true), filepath.Join(t.TempDir(), "new")
	_, err := restore(t, b, dir, false)
	check(t, err)
	// The data comes last, and config.json before it.
	for _, undone := range [][]string{{config.DataDir}, {config.DataDir, config.ConfigFile}, {config.DataDir, config.ConfigFile, config.RosterFile}} {
		for _, name := range undone {
			check(t, os.RemoveAll(filepath.Join(dir, name)))
		}
		got, err := restore(t, b, dir, false)
		if err != nil || got.Leaves != inspecttest.Leaves {
			t.Fatalf("without %v: %d leaves, %v", undone, got.Leaves, err)
		}
	}
	check(t, os.Remove(filepath.Join(dir, config.ConfigFile)))
	check(t, os.WriteFile(filepath.Join(dir, config.NetworkFile), []byte("another's"), 0o600))
	_, err = restore(t, b, dir, true)
	wantError(t, err, "has network.json in it")
}

func TestALinkToDataThatIsNotThereIsNamedUnlessARestoreTookItAway(t *testing.T) {
	r := start(t)
	b, dir, target := take(t, r.Folder, true), t.TempDir(), filepath.Join(t.TempDir(), "on-a-disk")
	check(t, os.Symlink(target, filepath.Join(dir, config.DataDir)))
	_, err := restore(t, b, dir, false)
	wantError(t, err, "is a link to "+target+", which is not there")
	check(t, os.Mkdir(target+stagingSuffix, 0o700))
	_, err = restore(t, b, dir, false)
	check(t, err)
	if !config.Exists(filepath.Join(target, "leaves")) {
		t.Fatal("the data is not where the link leads")
	}
}

func TestAConfigThatIsNowRefusedDoesNotCostTheBackup(t *testing.T) {
	r := start(t)
	text, err := os.ReadFile(r.Path(config.ConfigFile))
	check(t, err)
	text = bytes.Replace(text, []byte("{"), []byte(`{"Log_Level": 7,`), 1)
	check(t, os.WriteFile(r.Path(config.ConfigFile), text, 0o600))
	dir := filepath.Join(t.TempDir(), "new")
	got, err := restore(t, take(t, r.Folder, true), dir, false)
	check(t, err)
	restored, err := os.ReadFile(filepath.Join(dir, config.ConfigFile))
	if len(got.ToMend) != 1 || got.ToMend[0].File != config.ConfigFile || got.Leaves != inspecttest.Leaves || !bytes.Equal(restored, text) {
		t.Fatalf("%+v, with %s, %v", got, restored, err)
	}
}

func TestAReadOnlyFolderKeepsTheRosterThatItsNodeStored(t *testing.T) {
	r := start(t)
	b := take(t, r.Folder, false)
	operator, err := config.Load(filepath.Join(filepath.Dir(r.Dir), "operator"))
	check(t, err)
	key, err := operator.Key()
	check(t, err)
	newer, err := operator.Roster.Next().Sign(operator.Network.ID, key)
	check(t, err)
	check(t, os.Mkdir(filepath.Join(r.Path(config.DataDir), config.SpareDir), 0o700))
	check(t, os.WriteFile(r.Path(config.RosterFile), newer, 0o644))

	_, err = restore(t, b, r.Dir, true)
	check(t, err)
	f, err := config.Load(r.Dir)
	check(t, err)
	if !bytes.Equal(f.SignedRoster, newer) || !rollback.HasRun(f) {
		t.Errorf("it has roster %d, and knows that it has run: %v", f.Roster.Version, rollback.HasRun(f))
	}
}
