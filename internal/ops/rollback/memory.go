package rollback

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// memoryFile, in the data folder of a gateway or checker, holds a wire.Latest.
	memoryFile    = "newest"
	memoryVersion = 1
	// memoryCapacity fits a round of 256 shards and a few dozen handovers. The cell grows if there are more.
	memoryCapacity = 64 << 10

	// hasRoundFile is an empty file beside the data folder, which says that a round has been stored in that.
	hasRoundFile = "has-round"

	rereadEvery = time.Second
)

// Confirm returns a round with the handovers that lead to it, if a gateway has verified its header.
type Confirm func(chain.Round) (wire.Latest, bool)

// Disks is what a Memory uses beside the data folder. Either may be nil.
type Disks struct {
	// Folder is the node's own, if that outlives its data. Without it, empty data may be a new node's or a lost disk's.
	Folder disk.FS
	// Reader reads the data folder even when that has become read-only.
	Reader disk.FS
}

// Memory keeps the newest round of a gateway or checker on its disk, so that the node is a holder also
// after a restart. Nothing waits for it: a node that cannot read or write works all the same.
type Memory struct {
	env     loop.Env
	disks   Disks
	confirm Confirm
	latest  wire.Latest
	// unread is why the stored round is unknown, if it is. The file is then kept, unless it is damaged.
	unread error
	// hadRound says that an earlier run has stored a round. emptied says that one may have, and the data folder has none.
	hadRound, emptied bool

	marked         bool       // hasRoundFile is there; only the job touches it
	cell           *disk.Cell // which only the job touches; nil after a failure
	dirty, storing bool
	complained     bool
	whenStored     []func()
}

// OpenMemory returns a node's Memory, behind a Gate that never waits. A checker needs no confirm.
func OpenMemory(env loop.Env, disks Disks, confirm Confirm) (*Gate, *Memory) {
	m := &Memory{env: env, disks: disks, confirm: confirm, latest: genesisOf(env)}
	m.env.FS, m.disks.Reader = disk.Guard(env.FS, env.Log), disk.Guard(cmp.Or(disks.Reader, env.FS), env.Log)
	if disks.Folder != nil {
		beside, _ := disks.Folder.List(".") // the node has just read its key from there
		m.hadRound = slices.Contains(beside, hasRoundFile)
	}
	m.marked = m.hadRound
	m.takeStored(m.read())
	loop.Every(env, rereadEvery, m.reread)
	self, _ := env.Roster().Node(env.Name)
	g := newGate(env, Config{}, self.Role)
	g.logic, g.watch, g.standing = m, newWatch(env, self.Role, m.latest), unproven
	return g, m
}

// describe says in an answer why the node's disk may hold a later round.
func (m *Memory) describe(a *Answer) {
	a.Unreadable, a.Emptied = m.unread != nil, m.emptied
	a.MayBeNew = !m.hadRound && (m.emptied || errors.Is(m.unread, fs.ErrPermission)) // a new volume may belong to another user
}

// read returns no round if none was ever stored.
func (m *Memory) read() (wire.Latest, error) {
	var problem error
	data := disk.InspectCell(m.disks.Reader, memoryFile, func(_ string, err error) { problem = err })
	if len(data) == 0 && errors.Is(problem, syscall.ENOTDIR) {
		return wire.Latest{}, nil // it has no data folder
	}
	if len(data) == 0 {
		return wire.Latest{}, problem
	}
	var stored wire.Latest
	if err := wire.Unpack(memoryVersion, data, &stored); err != nil {
		return wire.Latest{}, err
	}
	if stored, ok := verified(m.env, stored); ok {
		return stored, nil
	}
	return wire.Latest{}, fmt.Errorf("%s holds no round of this network: %w", memoryFile, disk.ErrCorrupt)
}

// InspectMemory reports damage to a stopped gateway's or checker's stored round, or its loss.
func InspectMemory(f *config.Folder, report disk.Report) {
	sound := true
	stored := disk.InspectCell(disk.Frozen(f.Path(config.DataDir)), memoryFile, func(name string, err error) {
		sound = false
		report(name, err)
	})
	if sound && len(stored) == 0 && config.Exists(f.Path(hasRoundFile)) {
		report(memoryFile, fmt.Errorf("the round that it held is missing: %w", disk.ErrCorrupt))
	}
}

func (m *Memory) takeStored(stored wire.Latest, err error) {
	if err != nil && m.unread == nil {
		m.env.Log.Error("cannot read the newest round that this node has stored, so a network that starts cold waits for it; trying again", "error", err)
	}
	m.unread = err
	m.emptied = (m.hadRound || m.disks.Folder == nil) && err == nil && max(stored.Round.Header.Round, m.latest.Round.Header.Round) == 0
	if stored.Round.Header.Round > m.latest.Round.Header.Round {
		m.latest = stored
	}
}

func (m *Memory) reread() {
	if m.unread == nil || m.storing {
		return
	}
	m.storing = true
	var stored wire.Latest
	var err error
	m.env.Go(func() { stored, err = m.read() }, func() {
		m.storing = false
		m.takeStored(stored, err)
		m.store()
	})
}

// Concerns reports whether a message is one for its Memory's Gate too.
func Concerns(m any) bool {
	_, request := m.(*Request)
	return request || wire.RoundsIn(m) != nil
}

// Status implements Logic. A Memory vouches for nobody, so it is never ready to.
func (m *Memory) Status() wire.Status { return wire.Status{} }

// Latest implements Logic.
func (m *Memory) Latest() wire.Latest { return m.latest }

// Handle implements Logic. A gateway has been given the message already. A checker takes rounds from its voter.
func (m *Memory) Handle(from roster.Node, message any) {
	rounds := wire.RoundsIn(message)
	if len(rounds) != 1 {
		return
	}
	// A later epoch also replaces what retired keys may have signed for an earlier one.
	header, known := rounds[0].Header, m.latest.Round.Header
	if header.Round <= known.Round && header.Epoch <= known.Epoch {
		return
	}
	if latest, ok := m.believed(from, message, rounds[0]); ok {
		_ = m.Learn(&latest) // never fails
	}
}

func (m *Memory) believed(from roster.Node, message any, round chain.Round) (wire.Latest, bool) {
	self, _ := m.env.Roster().Node(m.env.Name)
	if self.Role != roster.Checker {
		return m.confirm(round)
	}
	if latest, ok := message.(*wire.Latest); ok && from.Name == roster.CertifierName(self.Seat()) {
		return verified(m.env, *latest)
	}
	return wire.Latest{}, false
}

// Learn implements Logic.
func (m *Memory) Learn(latest *wire.Latest) error {
	m.latest, m.dirty, m.emptied = *latest, true, false
	m.store()
	return nil
}

// WhenStored calls f once the newest round has been written, or could not be.
func (m *Memory) WhenStored(f func()) {
	m.whenStored = append(m.whenStored, f)
	m.store()
}

func (m *Memory) store() {
	switch {
	case m.storing:
	case m.dirty && (m.unread == nil || errors.Is(m.unread, disk.ErrCorrupt)):
		latest, damaged := m.latest, m.unread != nil
		m.dirty, m.storing = false, true
		var err error
		m.env.Go(func() { err = m.write(wire.Pack(memoryVersion, latest), damaged) }, func() {
			m.storing = false
			if err == nil {
				m.unread = nil
			}
			m.note(err)
			m.store()
		})
	default:
		for _, f := range m.whenStored {
			f()
		}
		m.whenStored = nil
	}
}

func (m *Memory) write(data []byte, damaged bool) (err error) {
	if m.cell != nil && m.cell.Capacity() < len(data) {
		_, m.cell = m.cell.Close(), nil // all that it holds is synced
	}
	if damaged {
		err = disk.SetAside(m.env.FS, memoryFile)
	}
	if m.cell == nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		m.cell, _, err = disk.OpenCell(m.env.FS, memoryFile, max(2*len(data), memoryCapacity))
	}
	if err != nil {
		return err
	}
	err = m.cell.Store(data)
	if err != nil {
		err, m.cell = errors.Join(err, m.cell.Close()), nil
	} else if m.disks.Folder != nil && !m.marked {
		m.marked = touch(m.disks.Folder, hasRoundFile) == nil // or with the next round
	}
	return err
}

// note logs the first failure in a row.
func (m *Memory) note(err error) {
	if err != nil && !m.complained {
		m.env.Log.Warn("cannot keep the newest round on disk, so a restart forgets it: give this node a writable data folder", "error", err)
	}
	m.complained = err != nil
}
