package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// Tokens are the files that hold a network's access tokens. A client may use
// any gateway, so the operator keeps one file and each gateway has a copy.
type Tokens struct {
	Network proof.Hash
	Master  string
	Copies  []string
	// Remote is set if the copies must still be taken to other machines.
	Remote bool
	// local is set if the network's gateways were made to listen on loopback.
	local bool
}

// FindTokens finds the token files under dir, the folder that init wrote. If
// dir is one gateway's folder, that gateway's file is the only one.
func FindTokens(dir string) (*Tokens, error) {
	f, err := LoadAny(dir)
	if err != nil {
		return nil, err
	}
	site := setup.NewSite(f)
	t := &Tokens{Network: f.Network.ID, Master: f.Path(config.TokensFile), local: !site.Spread()}
	switch f.Self().Role {
	case roster.Gateway:
	case roster.Operator:
		t.Remote = site.Spread()
		for _, n := range f.Roster.ServingGateways() {
			if folder := filepath.Join(filepath.Dir(f.Dir), site.Path(n)); config.Exists(folder) {
				t.Copies = append(t.Copies, filepath.Join(folder, config.TokensFile))
			}
		}
	default:
		return nil, fmt.Errorf("%s is neither the folder that init wrote nor a gateway's", dir)
	}
	return t, nil
}

// LoadAny loads the operator's folder within dir if there is one, and otherwise dir itself.
func LoadAny(dir string) (*config.Folder, error) {
	if path := filepath.Join(dir, roster.OperatorName); config.Exists(path) {
		dir = path
	}
	return config.Load(dir)
}

// Edit changes the master file and publishes it. It refuses if a copy has been
// changed on its own, as publishing could then bring back a revoked token.
func (t *Tokens) Edit(edit func(path string) error) error {
	master, err := os.ReadFile(t.Master)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, path := range t.Copies {
		if own, err := os.ReadFile(path); err == nil && !bytes.Equal(own, master) {
			return fmt.Errorf("%s differs from %s: put what should hold in the second, then run `keelstone token publish`", path, t.Master)
		}
	}
	if err := edit(t.Master); err != nil {
		return err
	}
	return t.Publish()
}

// Open lets anyone use a local network that has no tokens.
func (t *Tokens) Open() error {
	if !t.local {
		return errors.New("only a local development network can be open; admit clients with `keelstone token add`")
	}
	return t.Edit(access.OpenToAll)
}

// Publish replaces each copy with the master file.
func (t *Tokens) Publish() error {
	master, err := os.ReadFile(t.Master)
	for _, path := range t.Copies {
		if err == nil {
			err = config.WriteFile(path, master, 0o600)
		}
	}
	return err
}
