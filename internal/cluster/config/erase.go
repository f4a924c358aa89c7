package config

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// ErrRetiredInModule is for a key that is due to be erased, but is in an agent.
var ErrRetiredInModule = errors.New("the key has left office, and this file only links to it: destroy the key in its module")

// EraseRetiredKey deletes the key in a certifier's folder if that has left office for good. It is
// then of no use but to fool those who have missed the handover.
//
// committees must have only true handovers, and working is the newest epoch in which a round
// was certified. A key that is merely shut out of the roster stays, since its replacement may be
// called off. So does a newcomer's that never sat, which may try again.
func EraseRetiredKey(dir string, committees *proof.Verifier, working uint32) (erased bool, err error) {
	path := filepath.Join(dir, KeyFile)
	key, err := ReadSigner(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	retired := false
	for epoch := range committees.Epoch() + 1 {
		if committee, _ := committees.Committee(epoch); slices.Contains(committee[:], PublicKey(key)) {
			retired = epoch < working
		}
	}
	if !retired {
		return false, nil
	}
	if _, inMemory := key.(ed25519.PrivateKey); !inMemory {
		return false, ErrRetiredInModule
	}
	// It is not overwritten: a link may lead to a key that has other uses, and disks keep old blocks anyway.
	if err := sudo.Remove(path); err != nil {
		return false, err
	}
	return true, SyncDir(dir)
}
