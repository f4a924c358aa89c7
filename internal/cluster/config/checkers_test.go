package config_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// A container's folder is read-only, so its node makes config.SpareDir at its first start.
func TestTheApprovalThatCameWithAReadOnlyFolderCounts(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	key := cast.Keys["certifier-0"]
	f := &config.Folder{Dir: t.TempDir(), Config: config.Config{Name: "certifier-0", PublicKey: config.PublicKey(key)}, Network: cast.Network, Roster: cast.Roster}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	wantApproved := func(count int) {
		t.Helper()
		if keys, err := f.ApprovedCheckers(); err != nil || len(keys) != count {
			t.Fatalf("%d checkers are approved, want %d (%v)", len(keys), count, err)
		}
	}
	must(config.WriteKey(f.Path(config.KeyFile), key))
	must(f.ApproveCheckers(config.CheckerKeys{"checker-0-0": config.PublicKey(config.NewKey())}))
	must(os.MkdirAll(filepath.Join(f.Dir, config.DataDir, config.SpareDir), 0o700))
	wantApproved(1)
	old, err := os.ReadFile(f.Path(config.CheckersFile))
	must(err)
	must(f.ApproveCheckers(config.CheckerKeys{}))
	wantApproved(0)

	// An old copy does not bring the withdrawn key back.
	must(os.WriteFile(f.Path(config.CheckersFile), old, 0o600))
	wantApproved(0)
}

func TestOnlyTheCertifiersOwnSignatureApprovesAChecker(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	own, planted := config.PublicKey(config.NewKey()), config.PublicKey(config.NewKey())
	for name, swap := range map[string][2]string{
		"another key":     {own.String(), planted.String()},
		"another name":    {"checker-0-0", "checker-0-1"},
		"a further entry": {`"checkers": {`, `"checkers": {"checker-0-1": "` + planted.String() + `",`},
	} {
		key := cast.Keys["certifier-0"]
		f := &config.Folder{Dir: t.TempDir(), Config: config.Config{Name: "certifier-0", PublicKey: config.PublicKey(key)}, Network: cast.Network, Roster: cast.Roster}
		path := f.Path(config.CheckersFile)
		err := errors.Join(config.WriteKey(f.Path(config.KeyFile), key), f.ApproveCheckers(config.CheckerKeys{"checker-0-0": own}))
		text, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(path, []byte(strings.Replace(string(text), swap[0], swap[1], 1)), 0o644))
		if err != nil {
			t.Fatal(err)
		}
		if keys, err := f.ApprovedCheckers(); err == nil || len(keys) > 0 {
			t.Errorf("with %s, the list is %v (%v)", name, keys, err)
		}
	}
}
