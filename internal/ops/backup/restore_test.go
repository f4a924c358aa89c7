package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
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
