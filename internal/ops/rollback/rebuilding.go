package rollback

import (
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
)

// HasRun reports whether the node has followed a network, or may have, whatever its data now holds.
func HasRun(f *config.Folder) bool {
	return config.Exists(filepath.Join(config.WritableDir(f.Dir), HasRunFile))
}

// Unproven reports whether the node has yet to catch up since it was made, wiped or restored.
func Unproven(f *config.Folder) bool {
	marked := func(s standing) bool { return config.Exists(filepath.Join(f.Path(config.DataDir), string(s))) }
	return marked(restored) || marked(unproven)
}
