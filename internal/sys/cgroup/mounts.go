package cgroup

import (
	"slices"
	"strings"
)

// mount is a line of /proc/self/mountinfo, as proc_pid_mountinfo(5) describes it.
type mount struct {
	id, parent string
	// root is the folder of the file system that shows at point.
	root, point     string
	system, options string
}

// unescape undoes the kernel's octal escapes. systemd's names for groups often hold a backslash.
var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

func parseMounts(text string) (mounts []mount) {
	for line := range strings.Lines(text) {
		before, after, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " - ")
		// Single spaces part the fields, and the source after the system's type may be empty.
		if own, super := strings.Split(before, " "), strings.Split(after, " "); len(own) >= 5 && len(super) >= 3 {
			mounts = append(mounts, mount{own[0], own[1], unescape(own[3]), unescape(own[4]), super[0], super[2]})
		}
	}
	return mounts
}

// shows reports whether a path under m's point leads into m. A mount stays listed when another is put over it, or over a folder above it.
func (m mount) shows(path string, mounts []mount) bool {
	coveredOn := func(id, path string) bool {
		return slices.ContainsFunc(mounts, func(over mount) bool {
			_, above := below(over.point, path)
			return above && over.parent == id && over.id != m.id && over.point != "/"
		})
	}
	if coveredOn(m.id, path) {
		return false
	}
	for range mounts { // which ends a loop of parents
		if coveredOn(m.parent, m.point) {
			return false
		}
		parent := slices.IndexFunc(mounts, func(p mount) bool { return p.id == m.parent })
		if parent < 0 {
			break
		}
		m = mounts[parent]
	}
	return true
}

// below returns the rest of a path that lies at or under dir. It cleans neither, since a
// control group namespace writes the groups outside it with leading ".." names.
func below(dir, path string) (rest string, ok bool) {
	rest, ok = strings.CutPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
	return rest, ok && !slices.Contains(strings.Split(rest, "/"), "..")
}
