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
//
// A new instance may have been given a snapshot of the old one's disk, which looks intact although the old one
// ran on. So one that is not yet admitted loses its stamp, and whatever data it has then counts as a copy.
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
	data := n.folder.Path(config.DataDir)
	if err := os.Remove(filepath.Join(data, stampFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return cfg, err
	}
	return cfg, config.SyncDir(data)
}
