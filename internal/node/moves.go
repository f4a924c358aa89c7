package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/config"
)

// prepareTenure reads what a certifier's folder says of moves. It comes before the data's stamp is read.
func (n *node) prepareTenure(life context.Context) (tenure.Config, error) {
	cfg := tenure.Config{Approved: keepReading(life, n, n.folder.ApprovedMoves)}
	admitted, err := n.folder.Admitted()
	if admitted {
		return cfg, nil
	}
	if err != nil {
		n.log.Warn("the record of this certifier's admission is of no use, so it asks for that again", "error", err)
	}
	cfg.Admit = n.folder.Admit
	return cfg, unstamp(n.folder)
}

// AdmitAlone admits a moved certifier on its own operator's word that the old instance is destroyed.
func AdmitAlone(f *config.Folder) error {
	if err := unstamp(f); err != nil {
		return err
	}
	return f.Admit()
}

// unstamp comes before an admission, so that whatever data the folder has counts as a copy. A new instance
// may have been given a snapshot of the old one's disk, which looks intact although the old one ran on.
func unstamp(f *config.Folder) error {
	data := f.Path(config.DataDir)
	if !config.Exists(data) {
		return nil
	}
	if err := os.Remove(filepath.Join(data, stampFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return config.SyncDir(data)
}
