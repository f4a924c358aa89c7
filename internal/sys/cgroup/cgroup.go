// Package cgroup caps the memory of the calling process, page cache included,
// in a Linux control group nested under its own. It handles both versions of
// the control group interface, and touches no group outside the caller's.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// uncapped names the version 2 group that holds our uncapped processes. A
// version 2 group can limit its children only if it has no process itself.
const uncapped = "keelstone-uncapped"

// Parent is the caller's own group, under which capped groups are made.
type Parent struct {
	dir string
	v2  bool
	// home is the group to which a process returns when it leaves a capped one.
	home string
	// top is the highest group that the caller can see.
	top string
}

// Own finds the caller's group and prepares it for capped children.
func Own() (*Parent, error) {
	p, err := find()
	if err != nil {
		return nil, err
	}
	if p.v2 {
		if err := p.delegate(); err != nil {
			return nil, fmt.Errorf("cannot cap memory under %s: %w; give the command a group of its own, "+
				"for example with `systemd-run --user --scope -p Delegate=yes keelstone ...`", p.dir, err)
		}
	}
	return p, nil
}

// delegate turns on the memory controller for the children of a version 2 group.
func (p *Parent) delegate() error {
	if filepath.Base(p.dir) == uncapped {
		p.dir = filepath.Dir(p.dir)
	}
	enabled, err := os.ReadFile(filepath.Join(p.dir, "cgroup.subtree_control"))
	if err != nil || slices.Contains(strings.Fields(string(enabled)), "memory") {
		return err
	}
	p.home = filepath.Join(p.dir, uncapped)
	if err := os.MkdirAll(p.home, 0o755); err != nil {
		return err
	}
	if err := join(p.home); err != nil {
		return errors.Join(err, os.Remove(p.home))
	}
	if err := set(p.dir, "cgroup.subtree_control", "+memory"); err != nil {
		return errors.Join(err, join(p.dir), os.Remove(p.home))
	}
	return nil
}

// Create makes the named child group, or reuses it, and sets its cap.
// The group may not swap, or the cap would not bind.
func (p *Parent) Create(name string, limit int64) error {
	dir := filepath.Join(p.dir, name)
	if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("cannot cap memory: %w; run as a user who may write to that group, give the container a memory limit, or leave the cap out", err)
	}
	swapFile := "memory.swappiness"
	if p.v2 {
		swapFile = "memory.swap.max"
	}
	if err := set(dir, p.limitFile(), strconv.FormatInt(limit, 10)); err != nil {
		return errors.Join(fmt.Errorf("cannot cap memory: %w", err), p.Remove(name))
	}
	if err := set(dir, swapFile, "0"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("cannot turn off swapping: %w", err), p.Remove(name))
	}
	return nil
}

// Enter creates the named group and moves the calling process into it.
func (p *Parent) Enter(name string, limit int64) error {
	if err := p.Create(name, limit); err != nil {
		return err
	}
	if err := join(filepath.Join(p.dir, name)); err != nil {
		return errors.Join(fmt.Errorf("cannot enter the capped group: %w", err), p.Remove(name))
	}
	return nil
}

// Leave undoes Enter.
func (p *Parent) Leave(name string) error {
	if err := join(p.home); err != nil {
		return err
	}
	return p.Remove(name)
}

// Escape moves the calling process out of the named group, if it was started by a process in there.
func Escape(name string) error {
	p, err := find()
	if err != nil || filepath.Base(p.dir) != name {
		return nil //nolint:nilerr // where there are no groups, it is in none
	}
	home := filepath.Dir(p.dir)
	if _, err := os.Stat(filepath.Join(home, uncapped)); err == nil {
		home = filepath.Join(home, uncapped)
	}
	return join(home)
}

// Remove deletes the named group if it exists. It fails while the group holds a process.
func (p *Parent) Remove(name string) error {
	if err := os.Remove(filepath.Join(p.dir, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// OutOfMemory reports whether the kernel has killed a process in the named
// group for reaching its cap.
func (p *Parent) OutOfMemory(name string) bool {
	file := "memory.oom_control"
	if p.v2 {
		file = "memory.events"
	}
	kills, _ := keyed(filepath.Join(p.dir, name, file), "oom_kill")
	return kills > 0
}

func join(dir string) error { return set(dir, "cgroup.procs", strconv.Itoa(os.Getpid())) }

func set(dir, file, value string) error {
	f, err := os.OpenFile(filepath.Join(dir, file), os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString(value)
	return errors.Join(err, f.Close())
}
