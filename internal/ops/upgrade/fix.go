package upgrade

import (
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Between upgrades a node may run a fix in place of the network's program, and going back must return it to that.
// The roster cannot tell a fix from the program that the network has left, as both may have the old protocol. So the node notes its fix.

// fixFile is in ProgramsDir. It only chooses among programs that the node's operator has staged or installed.
const fixFile = "fix.json"

// Fix is the program that a node runs where the roster names another.
type Fix struct {
	Program roster.Program `json:"program"`
	For     roster.Program `json:"for"`
}

type storedFix struct {
	Version int `json:"version"`
	Fix
}

// readFix is zero if there is none. The node then needs the roster's own program, and says so.
func readFix(f *config.Folder) Fix {
	var stored storedFix
	if config.ReadJSON(filepath.Join(programsOf(f), fixFile), &stored) != nil {
		return Fix{}
	}
	return stored.Fix
}

// noteOwnAsFix has the node return to this program when a network goes back from a release, or has done so.
func noteOwnAsFix(f *config.Folder, r roster.Release) error {
	fix, was := Fix{Own(), formerOf(r)}, readFix(f)
	if fix == was || fix.Program == fix.For && was.For != fix.For || !mayFix(Own(), r) {
		return nil
	}
	if err := sudo.MkdirAll(programsOf(f), 0o700); err != nil {
		return err
	}
	return config.WriteJSON(filepath.Join(programsOf(f), fixFile), storedFix{config.Version, fix})
}

// formerOf returns the program from which an unfinished upgrade began.
func formerOf(r roster.Release) roster.Program {
	switch {
	case r.WentBack():
		return r.Program
	case r.Unfinished && len(r.Former) > 0:
		return r.Former[len(r.Former)-1]
	}
	return roster.Program{}
}

// mayFix reports whether a node could run a program, had an unfinished upgrade never begun.
func mayFix(p roster.Program, r roster.Release) bool {
	r.Program, r.Unfinished = formerOf(r), false
	return !r.IsZero() && r.Admits(p)
}

// installedAsFix reports whether this program, which the node's operator has installed, is a fix for the one
// that the network has gone back to. One that is staged was meant for a switch, and may be the one that has failed.
func installedAsFix(f *config.Folder, r roster.Release) bool {
	return r.WentBack() && mayFix(Own(), r) && !config.Exists(dirOf(f, Own()))
}

// ForNode returns a release as the node in a folder is to obey it. On the way back, its fix takes the place of the roster's program.
func ForNode(f *config.Folder, r roster.Release) roster.Release {
	if !r.WentBack() || r.Program == Own() {
		return r
	}
	fix := readFix(f)
	if fix.For == r.Program && mayFix(fix.Program, r) && (fix.Program == Own() || config.Exists(dirOf(f, fix.Program))) {
		r.Program, r.Former = fix.Program, append(slices.Clone(r.Former), fix.Program)
	}
	return r
}
