package joining

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// The keys that a machine offers under one serial number are a batch, and come from one random seed on its disk.
// Once the roster has another serial, the keys that it took are in their nodes' folders, and the seed is erased.
// So a key that a node has erased is gone, and a folder that is lost cannot come back as one that never ran.

const batchFile = "offers-%d.key"

// firstSerial is that of the keys in a Line, which only a new network takes.
const firstSerial = 0

func batchKey(seed ed25519.PrivateKey, i int) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, seed.Seed())
	mac.Write([]byte{byte(i)})
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// Batch returns the first keys to offer under a serial. Their seed is on disk before it returns.
func (f *Folder) Batch(serial uint64, count int) ([]ed25519.PrivateKey, error) {
	path := f.Path(fmt.Sprintf(batchFile, serial))
	if !config.Exists(path) {
		if err := config.WriteKey(path, config.NewKey()); err != nil {
			return nil, err
		}
	}
	seed, err := config.ReadKey(path)
	if err != nil {
		return nil, err
	}
	keys := make([]ed25519.PrivateKey, count)
	for i := range keys {
		keys[i] = batchKey(seed, i)
	}
	return keys, nil
}

// batches returns the paths of the seeds, by serial.
func (f *Folder) batches() (map[uint64]string, error) {
	entries, err := os.ReadDir(f.Dir)
	paths := map[uint64]string{}
	for _, e := range entries {
		var serial uint64
		if _, err := fmt.Sscanf(e.Name(), batchFile, &serial); err == nil && e.Name() == fmt.Sprintf(batchFile, serial) {
			paths[serial] = f.Path(e.Name())
		}
	}
	return paths, err
}

// Offered returns the private half of a key from a batch that is still kept, or nil. founding says that it was in the Line.
func (f *Folder) Offered(public ed25519.PublicKey) (key ed25519.PrivateKey, founding bool, err error) {
	paths, err := f.batches()
	for serial, path := range paths {
		seed, failure := config.ReadKey(path)
		for i := 0; i < roster.MaxSlots && failure == nil; i++ {
			if key := batchKey(seed, i); public.Equal(key.Public()) {
				return key, serial == firstSerial, nil
			}
		}
		err = errors.Join(err, failure)
	}
	return nil, false, err
}

// EraseBatchesBut erases the seeds of all other serials.
func (f *Folder) EraseBatchesBut(kept uint64) error {
	paths, err := f.batches()
	for serial, path := range paths {
		if serial != kept {
			err = errors.Join(err, sudo.Remove(path), config.SyncDir(f.Dir))
		}
	}
	return err
}
