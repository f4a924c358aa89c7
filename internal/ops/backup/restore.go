package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// stagingSuffix, after the name of the data folder, is where a restore is held until it is whole and
// checked. So whoever has that folder's lock has this one to itself, though other nodes share the disk.
const stagingSuffix = ".restoring.tmp"

// Restored describes a finished restore.
type Restored struct {
	Manifest
	Leaves uint64 `json:"leaves"`
	// SetAside is where the data that was replaced went, if there was any.
	SetAside string `json:"set_aside,omitempty"`
	// MissingKeys must be copied into the folder before the node can start.
	MissingKeys []string `json:"missing_keys"`
	// ToMend are edited files that this release cannot read as the backup has them.
	ToMend []inspect.Damage `json:"to_mend,omitempty"`
}

// Restore brings a backup back into dir, which is new or is the folder of the
// same node. That folder keeps its own settings, roster and keys. Data that is
// there already is an error, unless replace is set, which sets it aside. Nothing
// is ever deleted, and nothing changes until all of the backup has been checked.
func Restore(ctx context.Context, in io.Reader, dir string, replace bool, progress inspect.Progress) (result Restored, err error) {
	r, err := newReader(in)
	if err != nil {
		return result, err
	}
	result.Manifest = r.Manifest
	if !config.Exists(dir) {
		if err := makeFolder(dir, r.Node); err != nil {
			return result, err
		}
		defer func() { _ = sudo.Remove(dir) }() // which fails, unless nothing was restored
	}
	lock, err := pidfile.Acquire(config.PathIn(dir, config.PIDFile))
	if errors.Is(err, pidfile.ErrHeld) {
		return result, fmt.Errorf("the node in %s is %w: stop it first", dir, err)
	} else if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, lock.Release()) }()

	unlock, err := lockData(filepath.Join(dir, config.DataDir))
	if err != nil {
		return result, err
	}
	defer unlock()
	p := &place{dir: dir, owner: config.Owner{Node: r.Node, Network: r.Network, Key: r.PublicKey}}
	if err := p.survey(r.Manifest, replace); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, sudo.RemoveAll(p.staging)) }()
	if err := sudo.MkdirAll(p.staging, 0o700, p.dir, p.data); err != nil {
		return result, err
	}
	staged, found, err := stage(ctx, r, p.staging, progress)
	if err != nil {
		return result, err
	}
	result.Leaves = found.Leaves
	if err := dropTokens(staged); err != nil {
		return result, err
	}
	if err := p.checkLeftovers(); err != nil {
		return result, err
	}
	for _, d := range found.Damage {
		if p.own && config.Exists(filepath.Join(p.staging, d.File)) && !config.Exists(filepath.Join(dir, d.File)) {
			d.Problem = strings.ReplaceAll(d.Problem, p.staging, dir)
			result.ToMend = append(result.ToMend, d)
		}
	}
	if result.SetAside, err = p.install(); err != nil {
		return result, err
	}
	f, err := config.Load(dir)
	if slices.ContainsFunc(result.ToMend, func(d inspect.Damage) bool { return d.File == config.ConfigFile }) {
		f, staged.Dir, err = staged, dir, nil
	}
	if err != nil {
		return result, err
	}
	result.MissingKeys = missingKeys(f)
	if f.Self().Role == roster.Operator { // the roster that it next takes from the nodes may be a thief's
		return result, setup.StartOwn(f)
	}
	return result, nil
}

// makeFolder makes a folder, and those above it. Outside a network's folder, the
// operator's keys are not given to the folder's user, as whom nodes may run.
func makeFolder(dir, node string) error {
	if node == roster.OperatorName && !config.Exists(filepath.Join(filepath.Dir(filepath.Clean(dir)), config.NetworkFile)) {
		return sudo.MkdirAllForRoot(dir, 0o700)
	}
	return sudo.MkdirAll(dir, 0o700)
}

// place is where a restore goes.
type place struct {
	dir     string
	owner   config.Owner
	data    string // dir's data folder, or where that links to
	staging string // on data's file system
	own     bool   // the folder is new, or has the same name and key as the backup
	taken   bool   // data has something in it
	// leftovers are settings in a folder that has no config.json, as a killed restore leaves them.
	leftovers []string
}

// survey refuses a folder that the backup does not belong in.
func (p *place) survey(m Manifest, replace bool) (err error) {
	if p.data, err = resolveData(filepath.Join(p.dir, config.DataDir)); err != nil {
		return err
	}
	p.staging = p.data + stagingSuffix
	if config.Exists(filepath.Join(p.dir, config.ConfigFile)) {
		err = p.surveyNode(m)
	} else {
		p.own, err = true, p.surveyNew()
	}
	if err != nil {
		return err
	}
	if _, err := p.owner.Owns(p.data); err != nil {
		return err
	}
	stored, err := os.ReadDir(p.data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p.taken = len(stored) > 0
	if p.taken && !replace {
		return fmt.Errorf("%s is not empty, and may be newer than the backup: --replace sets it aside", p.data)
	}
	return sudo.RemoveAll(p.staging) // of a restore that was killed
}

// resolveData follows a link. One that leads nowhere may be to a disk that is not
// mounted, so it is refused, unless a killed restore had taken its folder away.
func resolveData(data string) (string, error) {
	if !config.Exists(data) {
		return data, nil
	}
	resolved, err := sudo.EvalSymlinks(data)
	target, linkErr := os.Readlink(data)
	if !errors.Is(err, fs.ErrNotExist) || linkErr != nil {
		return resolved, err
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(data), target)
	}
	if target = filepath.Clean(target); config.Exists(target + stagingSuffix) {
		return target, nil
	}
	return "", fmt.Errorf("%s is a link to %s, which is not there: mount its disk, or make that folder", data, target)
}

func (p *place) surveyNode(m Manifest) error {
	f, err := config.Load(p.dir)
	if err != nil {
		return fmt.Errorf("%w\nMend that, or restore into a new folder", err)
	}
	p.owner = f.Owner()
	p.own = f.Name == m.Node && f.PublicKey == m.PublicKey
	of, _ := roster.ParseName(m.Node)
	self := f.Self()
	sameShard := of.Role == roster.Aggregator && self.Role == of.Role && self.Shard == of.Shard
	switch {
	case f.Network.ID != m.Network:
		return fmt.Errorf("the backup is of network %s, and %s is of network %s", m.Network, p.dir, f.Network.ID)
	case p.own:
	case m.Running && sameShard:
		// It holds only what is certified, which is the same for every replica of the shard.
	case f.Name == m.Node:
		return fmt.Errorf("the backup is of an earlier %s, which had another key", m.Node)
	default:
		return fmt.Errorf("the backup is of %s, and %s is the folder of %s", m.Node, p.dir, f.Name)
	}
	return nil
}

// surveyNew allows a folder that has only been given its keys and its disk, and what a killed restore leaves.
func (p *place) surveyNew() error {
	entries, err := os.ReadDir(p.dir)
	for _, e := range entries {
		switch name := e.Name(); {
		case slices.Contains(settingFiles, name):
			p.leftovers = append(p.leftovers, name)
		case slices.Contains(keyFiles, name), strings.HasSuffix(name, disk.TempSuffix):
		case !slices.Contains([]string{config.PIDFile, config.DataDir, rollback.HasRunFile, lostAndFound}, name):
			return p.notANodesFolder(name)
		}
	}
	return err
}

func (p *place) notANodesFolder(name string) error {
	return fmt.Errorf("%s has %s in it, but is not a node's folder: restore into a new or empty folder", p.dir, name)
}

// checkLeftovers requires each to be the backup's own.
func (p *place) checkLeftovers() error {
	for _, name := range p.leftovers {
		left, err := digest(filepath.Join(p.dir, name))
		if err != nil {
			return err
		}
		if staged, err := digest(filepath.Join(p.staging, name)); err != nil || !bytes.Equal(left, staged) {
			return p.notANodesFolder(name)
		}
	}
	return nil
}

func digest(name string) ([]byte, error) {
	in, err := sudo.Open(name)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, in)
	return sum.Sum(nil), err
}

// install moves in the files that the folder lacks, and last the staged data. Until then the same command can run again.
func (p *place) install() (setAside string, err error) {
	if err := p.keepStoredRoster(); err != nil {
		return "", err
	}
	if p.taken {
		setAside = p.data + ".before-restore-" + time.Now().UTC().Format("20060102T150405.000")
		err = config.Rename(p.data, setAside)
	} else if config.Exists(p.data) {
		err = sudo.Remove(p.data)
	}
	if err != nil {
		return "", fmt.Errorf("%w; if data is a mount point, mount the disk elsewhere and make data a link to a folder on it", err)
	}
	// First, so that a node that is started without the data knows that it has lost some.
	if readOnly := config.WritableDir(p.dir) != p.dir; !readOnly { // or else nothing in it can outlive the data
		if err := rollback.MarkHasRun(disk.OS(p.dir)); err != nil {
			return setAside, err
		}
	}
	if p.own {
		if err := p.installFiles(); err != nil {
			return setAside, err
		}
	}
	return setAside, config.Rename(filepath.Join(p.staging, config.DataDir), p.data)
}

// keepStoredRoster stages the roster and the chain of a read-only folder, whose node stores them among the data that is about to be set aside.
func (p *place) keepStoredRoster() error {
	if config.WritableDir(p.dir) == p.dir {
		return nil
	}
	spare := filepath.Join(p.staging, config.DataDir, config.SpareDir)
	for _, name := range []string{config.RosterFile, config.ChainFile} {
		stored, err := sudo.ReadFile(config.PathIn(p.dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = disk.OS(spare).MkdirAll(".")
		}
		if err == nil { // the node makes that mark only where it finds no roster
			err = errors.Join(rollback.MarkHasRun(disk.OS(spare)), config.WriteFile(filepath.Join(spare, name), stored, 0o644))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *place) installFiles() error {
	for _, name := range slices.Concat(keyFiles, settingFiles) {
		if from, to := filepath.Join(p.staging, name), filepath.Join(p.dir, name); config.Exists(from) && !config.Exists(to) {
			if err := moveFile(from, to); err != nil {
				return err
			}
		}
	}
	return config.SyncDir(filepath.Dir(filepath.Clean(p.dir)))
}

// moveFile copies where the two names are on different file systems.
func moveFile(from, to string) error {
	if config.Rename(from, to) == nil {
		return nil
	}
	in, err := sudo.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	return CreateFile(to, func(out io.Writer) error {
		_, err := io.Copy(out, in)
		return err
	})
}
