// Package joining is what passes between a machine and the network's operator, none of which is secret.
//
// The machine makes its keys in its own folder, and prints a [Line] of their public halves. The operator
// signs that into the roster, and hands out an [Invitation], which says what network to run. Later it
// sends machines that run gateways their certificates, and the signed [Tokens].
package joining

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Defaults of a Spec.
const (
	DefaultFirstPort = 7400
	DefaultSlots     = 16
	// DefaultKeepRetired outlasts a long weekend, in which nobody may notice that a thief has replaced the replicas.
	DefaultKeepRetired = config.Duration(96 * time.Hour)
)

// Spec is config.MachineFile: what a machine's own operator has said of it.
type Spec struct {
	Version int          `json:"version"`
	Name    string       `json:"name"`
	Host    string       `json:"host"`
	Site    string       `json:"site,omitzero"`
	Ports   roster.Ports `json:"ports"`
	// Roles names those that it may run. Empty means any.
	Roles []string `json:"roles,omitzero"`
	// Aliases are further names in its gateways' certificates. Clients use the first.
	Aliases []string `json:"client_names,omitzero"`
	// KeepRetired is how long the data of a replica that has lost its name stays, at the least.
	KeepRetired config.Duration `json:"keep_retired"`
}

// Folder is a machine's folder, whether or not it knows its network yet.
type Folder struct {
	Dir string
	Spec
	Key    ed25519.PrivateKey
	TLSKey *ecdsa.PrivateKey // its gateways'
}

// Path returns the path of a name in the folder.
func (f *Folder) Path(name string) string { return filepath.Join(f.Dir, name) }

// Machine returns the entry that the machine asks for.
func (f *Folder) Machine() roster.Machine { return f.entry(f.Key) }

func (s Spec) entry(key ed25519.PrivateKey) roster.Machine {
	return roster.Machine{Name: s.Name, Host: s.Host, Site: s.Site, Ports: s.Ports, Roles: s.Roles, Key: config.PublicKey(key)}
}

// Check reports why no roster could list the machine, whatever its key.
func (s Spec) Check() error { return s.entry(config.NewKey()).Check() }

// Create makes a machine's keys in dir. It never replaces one, so it can be repeated after a crash.
func Create(dir string, spec Spec) (*Folder, error) {
	f := &Folder{Dir: dir, Spec: spec, Key: config.NewKey()}
	f.Version = config.Version
	if err := f.Check(); err != nil {
		return nil, err
	}
	if config.Exists(f.Path(config.ConfigFile)) || config.Exists(f.Path(config.MachineFile)) || config.Exists(f.Path(roster.OperatorName)) {
		return nil, fmt.Errorf("%s is already the folder of a node, a machine or a network's operator: choose another --dir", dir)
	}
	tlsKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err == nil {
		err = sudo.MkdirAll(dir, 0o700)
	}
	for name, key := range map[string]any{config.KeyFile: f.Key, config.TLSKeyFile: tlsKey} {
		if err == nil && !config.Exists(f.Path(name)) {
			err = config.WriteKey(f.Path(name), key)
		}
	}
	if err == nil {
		err = config.WriteJSON(f.Path(config.MachineFile), f.Spec)
	}
	if err != nil {
		return nil, err
	}
	return Open(dir)
}

// Open reads the folder that Create wrote.
func Open(dir string) (f *Folder, err error) {
	f = new(Folder)
	if f.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := config.ReadJSON(f.Path(config.MachineFile), &f.Spec); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a machine's folder: `keelstone join` makes one", dir)
	} else if err != nil {
		return nil, err
	}
	if f.Key, err = config.ReadKey(f.Path(config.KeyFile)); err != nil {
		return nil, err
	}
	signer, err := config.ReadOwnerKey(f.Path(config.TLSKeyFile))
	if err != nil {
		return nil, err
	}
	if f.TLSKey, _ = signer.(*ecdsa.PrivateKey); f.TLSKey == nil {
		return nil, fmt.Errorf("%s is not the P-256 key that `keelstone join` made", f.Path(config.TLSKeyFile))
	}
	return f, f.Check()
}
