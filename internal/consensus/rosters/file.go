package rosters

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// File, in a certifier's data folder, has its votes on the next entry.
	File = "roster-votes"
	// SpareFile has the same.
	SpareFile   = File + "-spare"
	fileVersion = 1

	retryDisk = time.Second
)

// file keeps a voter's state durable, with one sync at a time.
type file struct {
	env loop.Env
	// synced is what a power cut would leave, and so all that may be signed.
	synced  *state
	waiting *state
	busy    bool
}

// Lost reports whether a data folder lacks sound votes on the roster. Start makes the file, so
// data that has been through a start and lacks it may have forgotten some, and is not intact.
func Lost(data disk.FS) bool {
	_, _, err := readVotes(data)
	return isLoss(err)
}

// isLoss leaves out votes that may only be out of reach. If a passing fault made three seats rejoin, the rounds would stop.
func isLoss(err error) bool {
	return !disk.CannotTell(err) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt))
}

// The votes are seldom written, so damage adds up. They are therefore kept twice. The spare is
// written first, so it has all that File has. What only the spare has must not be signed.
func readVotes(data disk.FS) (votes []byte, fromSpare bool, err error) {
	if votes, err = disk.ReadFile(data, File); err == nil {
		return votes, false, nil
	}
	votes, spareErr := disk.ReadFile(data, SpareFile)
	if spareErr == nil || disk.CannotTell(spareErr) {
		return votes, true, spareErr
	}
	return nil, false, err
}

func writeVotes(data disk.FS, votes []byte) error {
	if err := disk.WriteFile(data, SpareFile, votes); err != nil {
		return err
	}
	return disk.WriteFile(data, File, votes)
}

func openFile(env loop.Env, forget func() bool) (*file, error) {
	f := &file{env: env, synced: new(state)}
	data, fromSpare, err := readVotes(env.FS)
	if errors.Is(err, fs.ErrNotExist) || isLoss(err) && forget() {
		data, err = wire.Pack(fileVersion, f.synced), nil
	}
	if err == nil { // which mends both
		if err = writeVotes(env.FS, data); errors.Is(err, disk.ErrFull) && !fromSpare {
			err = nil // a node must start on a full disk
		}
	}
	if err == nil {
		err = wire.Unpack(fileVersion, data, f.synced)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", File, err)
	}
	return f, nil
}

// store calls done once s, or a later state, is synced. A failure costs only the votes that wait: each try writes a new file.
func (f *file) store(s state, done func()) {
	if f.busy {
		f.waiting = &s
		return
	}
	f.busy, f.waiting = true, nil
	var err error
	f.env.Go(func() { err = writeVotes(f.env.FS, wire.Pack(fileVersion, s)) }, func() {
		if err != nil {
			f.env.Log.Error("cannot store a vote on the roster; trying again", "error", err)
			f.env.After(retryDisk, func() { f.resume(&s, done) })
			return
		}
		f.synced = &s
		f.resume(nil, done)
		done()
	})
}

func (f *file) resume(failed *state, done func()) {
	f.busy = false
	if f.waiting != nil {
		f.store(*f.waiting, done)
	} else if failed != nil {
		f.store(*failed, done)
	}
}
