package cgroup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// find locates the caller's group, and changes nothing.
func find() (*Parent, error) {
	groups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, errors.New("a memory cap needs Linux control groups, which this system does not have")
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	return locate(string(groups), string(mounts))
}

// locate finds the folder of the caller's memory group from the text of
// /proc/self/cgroup and /proc/self/mountinfo. A system may mount both versions;
// the memory controller then belongs to version 1 if it is listed there.
func locate(groups, mounts string) (*Parent, error) {
	path, v2 := "", true
	for line := range strings.Lines(groups) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3) // id:controllers:path, with nothing escaped
		if len(fields) != 3 {
			continue
		}
		if hasMemory(fields[1]) {
			path, v2 = fields[2], false
			break
		}
		if fields[0] == "0" {
			path = fields[2]
		}
	}
	all := parseMounts(mounts)
	var found *Parent
	longest := -1
	for _, m := range all {
		wanted := v2 && m.system == "cgroup2" || !v2 && m.system == "cgroup" && hasMemory(m.options)
		// A container's mount may show only a part of the hierarchy. The one that shows most has the most limits.
		rest, within := below(m.root, path)
		dir := filepath.Join(m.point, rest)
		if path != "" && filepath.IsAbs(dir) && wanted && within && len(rest) > longest && m.shows(dir, all) {
			found, longest = &Parent{dir: dir, home: dir, top: m.point, v2: v2}, len(rest)
		}
	}
	if found == nil {
		return nil, errors.New("a memory cap needs this process's memory control group, which is not mounted here")
	}
	return found, nil
}

func hasMemory(list string) bool { return slices.Contains(strings.Split(list, ","), "memory") }
