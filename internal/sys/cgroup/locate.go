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
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // id:controllers:path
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
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if path == "" || len(mount) < 5 || len(system) < 3 {
			continue
		}
		wanted := system[0] == "cgroup2"
		if !v2 {
			wanted = system[0] == "cgroup" && hasMemory(system[2])
		}
		if !wanted {
			continue
		}
		// A container's mount may show only a part of the hierarchy.
		root, point := mount[3], mount[4]
		if rel, err := filepath.Rel(root, path); err == nil && filepath.IsLocal(rel) && !strings.HasPrefix(path, "/..") {
			dir := filepath.Join(point, rel)
			return &Parent{dir: dir, home: dir, top: point, v2: v2}, nil
		}
	}
	return nil, errors.New("a memory cap needs the memory control group, which is not mounted here")
}

func hasMemory(list string) bool { return slices.Contains(strings.Split(list, ","), "memory") }
