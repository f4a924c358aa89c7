package newlog

import (
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The file holds a version byte and the rounds in CBOR.
const (
	journalFile    = "rounds"
	journalVersion = 1
)

// journal is the few certified rounds that an enactment has seen, oldest first. A
// round's certificate cannot be made again once later ones are locked, so each is synced.
type journal struct {
	files  disk.FS
	rounds []chain.Round
}

func openJournal(files disk.FS) (*journal, error) {
	j := &journal{files: files}
	data, err := disk.ReadFile(files, journalFile)
	if err == nil {
		err = wire.Unpack(journalVersion, data, &j.rounds)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the restart's %s: %w", journalFile, err)
	}
	return j, nil
}

// newest is the number of the last round, or zero.
func (j *journal) newest() uint64 {
	if len(j.rounds) == 0 {
		return 0
	}
	return j.rounds[len(j.rounds)-1].Header.Round
}

// add ignores a round that is no newer than the last.
func (j *journal) add(round chain.Round) error {
	if round.Header.Round <= j.newest() {
		return nil
	}
	j.rounds = append(j.rounds, round)
	return disk.WriteFile(j.files, journalFile, wire.Pack(journalVersion, j.rounds))
}
