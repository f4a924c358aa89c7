package supervisor

import (
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// A learner whose folder lies beside that of the replica which it succeeds cannot have that one's name.
// It gets it once it is the replica, and the operator's command has moved the old folder aside.

// dueName returns the path that such a folder is now to have, or "".
func dueName(dir string) string {
	n, _ := roster.ParseName(filepath.Base(dir))
	due := filepath.Join(filepath.Dir(dir), n.Place())
	if n.Role != roster.Learner || config.Exists(due) {
		return ""
	}
	if f, err := config.Load(dir); err != nil || f.Name != n.Place() || !f.ListedIn(f.Roster) {
		return ""
	}
	return due
}

// WillRename reports whether a folder has a learner's name, and lies where a supervisor runs.
func WillRename(dir string) bool {
	n, _ := roster.ParseName(filepath.Base(dir))
	return n.Role == roster.Learner && pidfile.Held(filepath.Join(filepath.Dir(dir), lockFile))
}

// renamePromoted renames the folders that are due, for scan to start. A node opens its files by path, so it must stop first.
func (s *Supervisor) renamePromoted() {
	dirs, _ := config.NodeDirs(s.Dir) // what cannot be listed now is found next time
	for _, dir := range dirs {
		due := dueName(dir)
		if due == "" {
			continue
		}
		if c := s.current()[filepath.Base(dir)]; c != nil {
			c.dismissed.Store(true)
			s.end(c)
		}
		if pidfile.Held(config.PathIn(dir, config.PIDFile)) { // it was started by hand
			continue
		}
		delete(s.seen, dir) // so that it starts again, whatever its name
		if err := config.Rename(dir, due); err != nil {
			s.Report("cannot rename a promoted learner's folder: " + err.Error())
		}
	}
}
