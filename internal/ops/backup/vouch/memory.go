package vouch

import (
	"errors"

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
)

// Confirm returns a round with the handovers that lead to it, if a gateway has verified its header.
type Confirm func(chain.Round) (wire.Latest, bool)

// Memory keeps a gateway's newest round on its disk, so that the gateway is a holder also after
// a restart. Nothing waits for it: a gateway that cannot write serves its clients all the same.
type Memory struct {
	env     loop.Env
	confirm Confirm
	latest  wire.Latest

	cell           *disk.Cell // which only the job touches; nil after a failure
	dirty, storing bool
	complained     bool
	whenStored     []func()
}

// OpenMemory returns a gateway's Memory, behind a Gate that never waits.
func OpenMemory(env loop.Env, confirm Confirm) (*Gate, *Memory) {
	m := &Memory{env: env, confirm: confirm, latest: genesisOf(env)}
	var stored wire.Latest
	data, err := m.openCell(0)
	if err == nil && len(data) > 0 {
		err = wire.Unpack(memoryVersion, data, &stored)
	}
	m.note(err)
	if stored, ok := verified(env, stored); ok {
		m.latest = stored
	}
	g := newGate(env, Config{}, roster.Gateway)
	g.logic, g.watch, g.standing = m, newWatch(env, roster.Gateway, m.latest), unproven
	return g, m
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
	case m.dirty:
		latest := m.latest
		m.dirty, m.storing = false, true
		var err error
		m.env.Go(func() { err = m.write(wire.Pack(memoryVersion, latest)) }, func() {
			m.storing = false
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

func (m *Memory) write(data []byte) error {
	if m.cell != nil && m.cell.Capacity() < len(data) {
		_, m.cell = m.cell.Close(), nil // all that it holds is synced
	}
	if m.cell == nil {
		if _, err := m.openCell(2 * len(data)); err != nil {
			return err
		}
	}
	err := m.cell.Store(data)
	if err != nil {
		err, m.cell = errors.Join(err, m.cell.Close()), nil
	}
	return err
}

func (m *Memory) openCell(capacity int) (data []byte, err error) {
	damaged := func(err error) { m.env.Log.Warn("the stored newest round is damaged", "error", err) }
	m.cell, data, err = disk.OpenCellOrReset(m.env.FS, memoryFile, max(capacity, memoryCapacity), damaged)
	return data, err
}

// note logs the first failure in a row.
func (m *Memory) note(err error) {
	if err != nil && !m.complained {
		m.env.Log.Warn("cannot keep the newest round on disk, so a restart forgets it: give this gateway a writable data folder", "error", err)
	}
	m.complained = err != nil
}
