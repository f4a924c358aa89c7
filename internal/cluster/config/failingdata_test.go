package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAGatewayDoesWithoutADataFolderThatFails(t *testing.T) {
	for name, want := range map[string]bool{"gateway-0": true, "certifier-0": false} {
		dir := t.TempDir()
		loop := os.Symlink(DataDir, filepath.Join(dir, DataDir)) // every lookup there fails, as on a broken disk
		if err := errors.Join(loop, WriteJSON(filepath.Join(dir, ConfigFile), Config{Version: Version, Name: name})); err != nil {
			t.Fatal(err)
		}
		if got := WritableDir(dir); got == dir != want {
			t.Errorf("%s writes to %s", name, got)
		}
	}
}
