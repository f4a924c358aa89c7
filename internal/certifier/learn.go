package certifier

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Learn takes a certified round and the handovers that lead to it. If the whole
// committee was restored, no peer can tell a certifier of these.
func (c *Certifier) Learn(latest *wire.Latest) error {
	err := c.verifier.Learn(latest.Handovers...)
	c.followEpoch()
	if err != nil {
		return err
	}
	return c.learnRound(&latest.Round)
}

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
