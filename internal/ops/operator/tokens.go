package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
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
	// Missed names the machines that an edit did not reach, which get it from the others. Unsent says why it reached none, or which cannot store it.
	Missed []string
	Unsent error
	// Took says that Master was first brought up to date with what another copy of the folder had sent them.
	Took bool
	// Notice says that Master has lost what such a copy had revoked, if it has.
	Notice string
	// Reached counts the gateways on the other machines that have joined.
	Reached int
	// operator is the folder that Master is in, if that is the operator's.
	operator *config.Folder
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
	provisioner := setup.NewProvisioner(f)
	t := &Tokens{Network: f.Network.ID, Master: f.Path(config.TokensFile), local: !provisioner.Spread()}
	switch f.Self().Role {
	case roster.Gateway:
	case roster.Operator:
		copied := func(n roster.Node) bool { return n.On == "" }
		t.operator, t.Remote = f, provisioner.Spread() && slices.ContainsFunc(f.Roster.ServingGateways(), copied)
		for _, folder := range gatewayFolders(f) {
			t.Copies = append(t.Copies, filepath.Join(folder, config.TokensFile))
		}
	default:
		return nil, fmt.Errorf("%s is neither the folder that init wrote nor a gateway's", dir)
	}
	return t, nil
}

// gatewayFolders lists those that lie beside the operator's. It includes any whose gateway
// a stranger has removed from the roster, since a rotation brings that one back.
func gatewayFolders(operator *config.Folder) (folders []string) {
	root, provisioner := filepath.Dir(operator.Dir), setup.NewProvisioner(operator)
	for _, n := range operator.Roster.ServingGateways() {
		if folder := filepath.Join(root, provisioner.Path(n)); n.On == "" && config.Exists(folder) {
			folders = append(folders, folder)
		}
	}
	for _, folder := range nodeFolders(root) {
		n, _ := operator.Roster.Node(filepath.Base(folder))
		network, err := config.LoadNetwork(filepath.Join(folder, config.NetworkFile))
		if n.Role == roster.Gateway && n.Removed() && err == nil && network.ID == operator.Network.ID {
			folders = append(folders, folder)
		}
	}
	return folders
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
func (t *Tokens) Edit(ctx context.Context, edit func(path string) error) error {
	return t.alone(func() error {
		if err := t.checkCopies(); err != nil {
			return err
		}
		if err := t.viaMachines(ctx, false, func() error { return edit(t.Master) }); err != nil {
			return err
		}
		return t.writeCopies()
	})
}

// alone runs a whole command under one lock. Otherwise the copies of an older master could be written last.
func (t *Tokens) alone(command func() error) error {
	lock, err := pidfile.Acquire(t.Master + "." + config.PIDFile)
	if err != nil {
		return fmt.Errorf("cannot change the tokens: %w", err)
	}
	return errors.Join(command(), lock.Release())
}

func (t *Tokens) checkCopies() error {
	master, err := sudo.ReadFile(t.Master)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, path := range t.Copies {
		if own, err := sudo.ReadFile(path); err == nil && !bytes.Equal(own, master) {
			return fmt.Errorf("%s differs from %s: put what should hold in the second, then run `keelstone token publish`", path, t.Master)
		}
	}
	return nil
}

// Open lets anyone use a local network that has no tokens.
func (t *Tokens) Open(ctx context.Context) error {
	if !t.local {
		return errors.New("only a local development network can be open; admit clients with `keelstone token add`")
	}
	return t.Edit(ctx, access.OpenToAll)
}

// Publish replaces each copy with the master file.
func (t *Tokens) Publish() error { return t.alone(t.writeCopies) }

// Impose is Publish, and also gives the master file to the machines, whatever they have had since. Revocations still hold.
func (t *Tokens) Impose(ctx context.Context) error {
	return t.alone(func() error {
		if err := t.viaMachines(ctx, true, func() error { return nil }); err != nil {
			return err
		}
		return t.writeCopies()
	})
}

// writeCopies writes all that it can, so that one bad folder keeps a revocation from no other gateway.
func (t *Tokens) writeCopies() error {
	master, err := sudo.ReadFile(t.Master)
	if err != nil {
		return err
	}
	for _, path := range t.Copies {
		err = errors.Join(err, config.WriteFile(path, master, 0o600))
	}
	return err
}
