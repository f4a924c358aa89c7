package inspect_test

import (
	"os"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/ops/setup"
)

func TestAnEmptyRecordIsDamage(t *testing.T) {
	r := inspecttest.New(t)
	for _, name := range []string{
		setup.ReachedFile, setup.OwnFile, setup.DisplacedFile, setup.FormerArchivesFile, config.CheckersFile, "checkers-newest.json", config.AttestKeyFile,
	} {
		check(t, os.WriteFile(r.Path(name), nil, 0o600))
		result, err := inspect.Everything(t.Context(), r.Folder, func(string, float64) {})
		check(t, err)
		if len(result.Damage) != 1 || result.Damage[0].File != name {
			t.Errorf("with an empty %s: %v", name, result.Err())
		}
		check(t, os.Remove(r.Path(name)))
	}
}
