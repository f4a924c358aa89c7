package certifier

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/proof"
)

// StoredHandovers returns the handovers that the network file and a certifier's
// files prove, oldest first. The certifier may be running.
func StoredHandovers(files disk.FS, network *proof.Network) ([]proof.Handover, error) {
	data, err := disk.ReadFile(files, handoversFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	verifier := proof.NewVerifier(network)
	err = learnHandovers(data, verifier)
	return verifier.Handovers(), err
}
