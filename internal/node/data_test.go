package node

import (
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func TestAGatewayDoesWithoutADataFolderThatItMayNotOpen(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root may open any folder")
	}
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, config.DataDir), 0); err != nil {
		t.Fatal(err)
	}
	if got := config.WritableDir(dir); got != dir {
		t.Errorf("it looks for its roster in %s", got)
	}
	for name, starts := range map[string]bool{"gateway-0": true, "certifier-0": false} {
		f := &config.Folder{Dir: dir, Network: new(proof.Network), Roster: &roster.Roster{Nodes: roster.Members(1, 1, 1)}}
		f.Name = name
		if _, err := (&node{folder: f}).holdData(); (err == nil) != starts {
			t.Errorf("%s: %v", name, err)
		}
	}
}
