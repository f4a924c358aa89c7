package config

import (
	"os"
	"path/filepath"
)

// The folder of a machine that has joined is a Folder too, under the name of its service and with the machine's
// key. Its settings are those of its new nodes, whose folders lie in it. Only MachineFile tells it from a node's.
const MachineFile = "machine.json"

// IsMachine reports whether dir is the folder of a machine that has joined, or is about to.
func IsMachine(dir string) bool { return Exists(filepath.Join(dir, MachineFile)) }

// MachineDirs lists the machines' folders directly under dir, in order of name.
func MachineDirs(dir string) (dirs []string) {
	entries, _ := os.ReadDir(dir) // what cannot be listed holds none
	for _, e := range entries {
		if path := filepath.Join(dir, e.Name()); e.IsDir() && IsMachine(path) {
			dirs = append(dirs, path)
		}
	}
	return dirs
}
