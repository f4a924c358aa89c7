package gateway

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Judge returns what decides which rounds the gateway believes.
func (g *Gateway) Judge() *trust.Judge { return g.view.Judge }

// loadHandovers reads those that the gateway learned in earlier runs. It can do
// without them, as the certifiers have them too.
func (g *Gateway) loadHandovers() {
	if g.config.Files == nil {
		return
	}
	data, err := disk.ReadFile(g.config.Files, trust.File)
	if err == nil {
		err = g.Judge().Load(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.config.Log.Warn("cannot read the stored handovers; asking the certifiers for them", "error", err)
	}
	g.savedEpoch = g.Judge().Epoch()
}

// saveHandovers tries once for each new epoch.
func (g *Gateway) saveHandovers() {
	epoch := g.Judge().Epoch()
	if g.config.Files == nil || epoch == g.savedEpoch {
		return
	}
	g.savedEpoch = epoch
	if err := g.Judge().Save(g.config.Files); err != nil {
		g.config.Log.Warn("cannot store the handovers; the next start will ask the certifiers for them", "error", err)
	}
}
