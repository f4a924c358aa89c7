package sequencer

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// RecordFile, in a replica's data folder, is a disk.Cell with a version byte and a held in CBOR.
	RecordFile    = "record"
	recordVersion = 1
	// recordCapacity fits a prepare certificate, its ancestors and three rounds, with 256 shards.
	recordCapacity = 256 << 10
	// maxWaiting bounds the requests that wait for the disk. Others are dropped, like lost messages.
	maxWaiting = 64
	retryDisk  = time.Second
)

// held is what a holder stores.
type held struct {
	Promise Bid
	Record  Record
}

// holder keeps one copy of the sequencers' record: it is an acceptor, as in Paxos. A disk that is full or
// unreadable makes it silent, and a file that is damaged makes it empty. The other holders make up for both.
type holder struct {
	env     loop.Env
	settled func() uint64 // the term of the newest certified round
	held
	loaded bool

	cell        *disk.Cell // which only the job touches; nil until it is open, and after a failure
	dirty, busy bool
	failing     bool
	waiting     []func() // for the next job
}

// whenSynced runs f once the state is loaded, and durable as it now stands.
func (h *holder) whenSynced(f func()) {
	if len(h.waiting) < maxWaiting {
		h.waiting = append(h.waiting, f)
	}
	h.sync()
}

// whenLoaded runs f once the stored state is known.
func (h *holder) whenLoaded(f func()) {
	if h.loaded {
		f()
	} else {
		h.whenSynced(f)
	}
}

// promise reports whether the holder has now promised a bid. If not, it tells the bidder what it must outbid.
func (h *holder) promise(to string, bid Bid) bool {
	switch {
	case bid == h.Promise:
	case bid.Ballot.Compare(h.Promise.Ballot) <= 0:
		h.env.Send(to, &Outbid{Bid: bid, By: h.Promise.Ballot})
		return false
	case bid.Ballot.Term > fence.Ceiling(h.env.Now(), h.settled()):
		return false
	default:
		h.Promise, h.dirty = bid, true
	}
	return true
}

// keep replaces the record, unless it has a later one. It reports false if that is of a later ballot or epoch.
func (h *holder) keep(r Record) bool {
	if r.compare(h.Record) > 0 {
		h.Record, h.dirty = r, true
	}
	kept := h.Record.Prepared
	return kept.Ballot == r.Prepared.Ballot && kept.Block.Header.Epoch == r.Prepared.Block.Header.Epoch
}

func (h *holder) sync() {
	if h.busy || len(h.waiting) == 0 {
		return
	}
	state, loaded, served := h.held, h.loaded, h.waiting
	h.waiting = nil
	if loaded && !h.dirty {
		runAll(served)
		return
	}
	h.busy, h.dirty = true, false
	var err error
	h.env.Go(func() {
		if loaded {
			err = h.store(state)
		} else {
			state, err = h.open()
		}
	}, func() {
		if err != nil {
			h.failed(err)
			return
		}
		if !loaded {
			h.held, h.loaded, h.dirty = state, true, true // a process that was killed may have left it unsynced
		}
		h.busy, h.failing = false, false
		runAll(served)
		h.sync()
	})
}

func runAll(all []func()) {
	for _, f := range all {
		f()
	}
}

func (h *holder) failed(err error) {
	if passes := errors.Is(err, disk.ErrFull) || errors.Is(err, disk.ErrUnreadable) || disk.IsMediaError(err); !passes {
		h.env.Fail(fmt.Errorf("keep the sequencer's record (repair the disk, then start the node again): %w", err))
		return
	}
	if !h.failing {
		h.env.Log.Error("cannot keep the sequencer's record; trying again", "error", err)
	}
	h.dirty, h.failing = h.loaded, true
	h.env.After(retryDisk, func() {
		h.busy = false
		h.sync()
	})
}

// open runs in a job.
func (h *holder) open() (state held, err error) {
	cell, data, err := disk.OpenCellOrReset(h.env.FS, RecordFile, recordCapacity, func(err error) {
		h.env.Log.Warn("the sequencer's record is damaged here; the next round replaces it", "error", err)
	})
	if err != nil {
		return state, err
	}
	if len(data) > 0 {
		if err := wire.Unpack(recordVersion, data, &state); err != nil {
			return state, errors.Join(err, cell.Close())
		}
	}
	h.cell = cell
	return state, nil
}

// store runs in a job.
func (h *holder) store(state held) error {
	if h.cell == nil {
		if _, err := h.open(); err != nil {
			return err
		}
	}
	err := h.cell.Store(wire.Pack(recordVersion, state))
	if err != nil {
		err, h.cell = errors.Join(err, h.cell.Close()), nil
	}
	return err
}
