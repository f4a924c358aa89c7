package certifier

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

const (
	ballotFile    = "ballot"
	handoversFile = trust.File

	// ballotVersion 2 added the lock's endorsement, the floor and the seal. Version 1
	// reads as version 2 without them. Version 3 names the sequencer, where those had a claim to shard 0's log.
	ballotVersion = 3

	// ballotCapacity fits a lock, its ancestors and a certified round, with 256 shards.
	ballotCapacity = 192 << 10
	// maxWaiting bounds the answers that wait for a sync. Others are dropped,
	// like lost messages.
	maxWaiting = 64
	retryFull  = time.Second // between tries at a full disk
)

var errNoRoom = errors.New("no room for the handovers")

// saved is what the ballot file holds.
type saved struct {
	Epoch  uint32
	State  ballot.State
	Open   *ballot.Open
	Latest *chain.Round // rides along: no signature waits for it
	Seal   proof.Hash   // of the tip

	// Doubted lists the shards whose marks the seat may lack, though its operator has let it go on.
	Doubted []uint16 `cbor:",omitempty"`
	// Seat is nil in what the seventh release or an earlier one stored, which is of the first incarnation.
	Seat *heldSeat `cbor:",omitempty"`
	// Sealer is the key whose secret made the Seal. It is zero in what those releases stored, which used the key's seed.
	Sealer proof.PublicKey `cbor:",omitzero"`
}

// store keeps a certifier's state durable, with one sync at a time. Changes
// made during a sync share the next one.
type store struct {
	env      loop.Env
	cell     *disk.Cell
	snapshot func() saved
	onSynced func(round uint64) // may be nil
	trust    *trust.Judge
	// newEpoch has the handovers written first: the ballot file's epoch depends on them.
	newEpoch bool
	last     saved // what the last sync of this run stored

	dirty, syncing, closed bool
	syncingSince           time.Duration
	covered                []func() // wait for the sync in progress
	waiting                []func() // wait for the one after it
}

// changed says that the state is no longer what is on disk, or on its way there.
func (s *store) changed() { s.dirty = true }

// whenSynced runs f once the present state is durable.
func (s *store) whenSynced(f func()) {
	switch {
	case len(s.covered)+len(s.waiting) >= maxWaiting:
	case s.dirty:
		s.waiting = append(s.waiting, f)
		s.sync()
	case s.syncing:
		s.covered = append(s.covered, f)
	default:
		f()
	}
}

// sync starts making the state durable, unless it is or a sync is running.
func (s *store) sync() {
	if !s.dirty || s.syncing || s.closed {
		return
	}
	state, newEpoch, start := s.snapshot(), s.newEpoch, s.env.Elapsed()
	s.covered, s.waiting, s.newEpoch = s.waiting, nil, false
	s.dirty, s.syncing, s.syncingSince = false, true, start
	s.save(state, newEpoch, start)
}

// save waits out a full disk, which only the handovers file can meet.
func (s *store) save(state saved, newEpoch bool, start time.Duration) {
	var err error
	s.env.Go(func() { err = s.write(state, newEpoch) }, func() {
		if err == nil {
			s.last = state
		}
		if err == nil && s.onSynced != nil {
			s.onSynced(state.round())
		}
		if !errors.Is(err, errNoRoom) || s.closed {
			s.synced(err, s.env.Elapsed()-start)
			return
		}
		s.env.Log.Error("the disk is full; this certifier signs nothing until there is room")
		s.env.After(retryFull, func() { s.save(state, newEpoch, start) })
	})
}

func (s *store) write(state saved, newEpoch bool) error {
	fault.Point("certifier.kill.before-sync")
	if newEpoch {
		if err := s.trust.Save(s.env.FS); errors.Is(err, disk.ErrFull) {
			return errNoRoom // each try writes and syncs a new file
		} else if err != nil {
			return err
		}
	}
	err := s.cell.Store(state.encode())
	fault.Point("certifier.kill.after-sync")
	return err
}

func (s *store) synced(err error, took time.Duration) {
	if s.closed {
		_ = s.cell.Close() // nothing rests on this sync, and nobody is left to tell
		return
	}
	if err != nil {
		// syncing stays set, so nothing is signed again.
		s.env.Fail(fmt.Errorf("store the certifier's state (repair the disk, then start the node again): %w", err))
		return
	}
	syncSeconds.Observe(took.Seconds())
	covered := s.covered
	s.covered, s.syncing = nil, false
	s.sync()
	for _, f := range covered {
		f()
	}
}

func (s *store) close() error {
	wasClosed := s.closed
	s.closed = true
	if wasClosed || s.syncing {
		return nil
	}
	return s.cell.Close()
}

func (s saved) round() uint64 {
	if s.Latest == nil {
		return 0
	}
	return s.Latest.Header.Round
}

func (s saved) encode() []byte { return wire.Pack(ballotVersion, s) }

// decode leaves s as it is if nothing has been stored.
func (s *saved) decode(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != 1 && data[0] != 2 {
		return wire.Unpack(ballotVersion, data, s)
	}
	var old struct{ Open *struct{ Claim fence.Claim } }
	if err := errors.Join(wire.Unpack(data[0], data, s), wire.Unpack(data[0], data, &old)); err != nil {
		return err
	}
	if s.Open != nil {
		s.Open.Owner = old.Open.Claim.Owner()
	}
	return nil
}
