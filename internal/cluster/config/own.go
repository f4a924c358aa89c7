package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// SpareDir is the folder inside data/ that takes the files a node would write
// beside data/, if its folder is read-only. The node makes it. From then on every
// command uses it, also one that sees the same folder as writable, so that all
// agree on the lock.
const SpareDir = "node"

// writtenFiles are those of a folder that change on the node's own machine.
var writtenFiles = []string{PIDFile, LogFile, RosterFile, ChainFile, ProposedFile, LeaveFile, ApprovedFile, ColdStartFile, MovesFile, AdmittedFile, StampFile}

// WritableDir returns where the node in dir keeps the files that it writes.
func WritableDir(dir string) string {
	spare := filepath.Join(dir, DataDir, SpareDir)
	if !Exists(spare) {
		return dir
	}
	// A data folder that may not be opened is of no use to a node whose own folder can be written.
	// One that fails may hide a seat's newer approvals and moves, so only a gateway does without that.
	if _, err := os.Lstat(spare); err != nil && (errors.Is(err, fs.ErrPermission) || isGateways(dir)) && unix.Access(dir, unix.W_OK) == nil {
		return dir
	}
	return spare
}

func isGateways(dir string) bool {
	var c Config
	err := ReadJSON(filepath.Join(dir, ConfigFile), &c)
	n, _ := roster.ParseName(c.Name)
	return err == nil && n.Role == roster.Gateway
}

// writtenOrGiven finds the file that came with a read-only folder, if none was written since. That one outlasts the data.
func (f *Folder) writtenOrGiven(name string) string {
	if path := f.Path(name); Exists(path) {
		return path
	}
	return filepath.Join(f.Dir, name)
}

// PathIn returns the path of a name in the node's folder dir.
func PathIn(dir, name string) string {
	if slices.Contains(writtenFiles, name) {
		dir = WritableDir(dir)
	}
	return filepath.Join(dir, name)
}
