package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// A program that is staged in a machine's folder has its operator's consent for the nodes that the machine gets later.

// Inherit stages a machine's programs for one of its new nodes.
func Inherit(machine, node *config.Folder) error {
	err := unstageFormer(machine, machine.Roster.Release)
	if _, noKey := consentKey(node); noKey != nil {
		return err // whoever brings it the key must also stage
	}
	for _, p := range Staged(machine) {
		path, failure := find(machine, p)
		if failure == nil {
			c, _ := readConsent(machine, dirOf(machine, p)) // find has read it
			failure = keep(node, path, c.SHA256, p)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// Consenting leaves out, and names, the nodes that have no key and whose joined machine is among the folders, as after
// a lost disk. They can neither consent nor run, and the machine needs the program before it can take their successors.
func Consenting(folders []*config.Folder) (able []*config.Folder, keyless []string) {
	keyless = []string{}
	for _, f := range folders {
		parent := filepath.Dir(filepath.Clean(f.Dir))
		withMachine := config.IsMachine(parent) && slices.ContainsFunc(folders, func(m *config.Folder) bool { return filepath.Clean(m.Dir) == parent })
		if _, err := os.Lstat(f.Path(config.KeyFile)); errors.Is(err, fs.ErrNotExist) && withMachine {
			keyless = append(keyless, f.Name)
		} else {
			able = append(able, f)
		}
	}
	return able, keyless
}

// MachineNeed says what a machine's new nodes would lack to run the roster's program, if anything.
func MachineNeed(machine *config.Folder) string {
	r := machine.Roster.Release
	if r.Admits(Own()) || installedAsFix(machine, r) || slices.ContainsFunc(Staged(machine), func(p roster.Program) bool { return p == r.Program }) {
		return ""
	}
	return fmt.Sprintf("the network runs %v, so it takes no new node until you run `%s`, or install that and restart its service", r.Program, StageCommand(machine.Dir))
}
