package config

import (
	"path/filepath"
	"slices"
)

// SpareDir is the folder inside data/ that takes the files a node would write
// beside data/, if its folder is read-only. The node makes it. From then on every
// command uses it, also one that sees the same folder as writable, so that all
// agree on the lock.
const SpareDir = "node"

// writtenFiles are those of a folder that change on the node's own machine.
var writtenFiles = []string{PIDFile, LogFile, RosterFile, ApprovedFile, StampFile}

// WritableDir returns where the node in dir keeps the files that it writes.
func WritableDir(dir string) string {
	if spare := filepath.Join(dir, DataDir, SpareDir); Exists(spare) {
		return spare
	}
	return dir
}

// PathIn returns the path of a name in the node's folder dir.
func PathIn(dir, name string) string {
	if slices.Contains(writtenFiles, name) {
		dir = WritableDir(dir)
	}
	return filepath.Join(dir, name)
}
