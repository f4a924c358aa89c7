package trust

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// File holds the handovers in the data folder of a certifier or a gateway. A
// replica has them in its history, and the operator in network.json.
const File = "handovers"

const fileVersion = 1

// Save writes the known handovers to File, durably.
func (j *Judge) Save(files disk.FS) error {
	return disk.WriteFile(files, File, wire.Pack(fileVersion, j.Handovers()))
}

// Load adopts the handovers in the contents of File, which may be empty.
func (j *Judge) Load(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var handovers []proof.Handover
	if err := wire.Unpack(fileVersion, data, &handovers); err != nil {
		return err
	}
	return j.Adopt(handovers)
}
