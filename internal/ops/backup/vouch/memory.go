package vouch

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// memoryFile, in a gateway's data folder, holds a wire.Latest.
	memoryFile    = "newest"
	memoryVersion = 1
	// memoryCapacity fits a round of 256 shards and a few dozen handovers. The cell grows if there are more.
	memoryCapacity = 64 << 10

	rereadEvery = time.Second
)

// Confirm returns a round with the handovers that lead to it, if a gateway has verified its header.
type Confirm func(chain.Round) (wire.Latest, bool)

// Memory keeps a gateway's newest round on its disk, so that the gateway is a holder also after
// a restart. No client waits for it: a gateway that cannot read or write serves them all the same.
type Memory struct {
	env     loop.Env
	confirm Confirm
	latest  wire.Latest
	// unread is why the stored round is unknown, if it is. The file is then kept, unless it is damaged.
	unread error

	cell           *disk.Cell // which only the job touches; nil after a failure
	dirty, storing bool
	complained     bool
	whenStored     []func()
}

// OpenMemory returns a gateway's Memory, behind a Gate that never waits.
func OpenMemory(env loop.Env, confirm Confirm) (*Gate, *Memory) {
	m := &Memory{env: env, confirm: confirm, latest: genesisOf(env)}
	m.env.FS = disk.Guard(env.FS, env.Log)
	m.takeStored(m.read())
	loop.Every(env, rereadEvery, m.reread)
	g := newGate(env, Config{}, roster.Gateway)
	g.logic, g.watch, g.standing = m, newWatch(env, roster.Gateway, m.latest), unproven
	return g, m
}

// read returns no round if none was ever stored.
func (m *Memory) read() (wire.Latest, error) {
	var problem error
	data := disk.InspectCell(m.env.FS, memoryFile, func(_ string, err error) { problem = err })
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

func (m *Memory) takeStored(stored wire.Latest, err error) {
	if err != nil && m.unread == nil {
		m.env.Log.Error("cannot read the newest round that this gateway has stored, so a network that starts cold waits for it; trying again", "error", err)
	}
	m.unread = err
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

// Concerns reports whether a gateway's message is one for its Memory's Gate too.
func Concerns(m any) bool {
	_, request := m.(*Request)
	return request || wire.RoundsIn(m) != nil
}

// Status implements Logic. A gateway vouches for nobody, so it is never ready to.
func (m *Memory) Status() wire.Status { return wire.Status{} }

// Latest implements Logic.
func (m *Memory) Latest() wire.Latest { return m.latest }

// Handle implements Logic. The gateway has been given the message already.
func (m *Memory) Handle(_ roster.Node, message any) {
	rounds := wire.RoundsIn(message)
	if len(rounds) != 1 {
		return
	}
	// A later epoch also replaces what retired keys may have signed for an earlier one.
	header, known := rounds[0].Header, m.latest.Round.Header
	if header.Round <= known.Round && header.Epoch <= known.Epoch {
		return
	}
	if latest, ok := m.confirm(rounds[0]); ok {
		_ = m.Learn(&latest) // never fails
	}
}

// Learn implements Logic.
func (m *Memory) Learn(latest *wire.Latest) error {
	m.latest, m.dirty = *latest, true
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
	}
	return err
}

// note logs the first failure in a row.
func (m *Memory) note(err error) {
	if err != nil && !m.complained {
		m.env.Log.Warn("cannot keep the newest round on disk, so a restart forgets it: give this gateway a writable data folder", "error", err)
	}
	m.complained = err != nil
}
