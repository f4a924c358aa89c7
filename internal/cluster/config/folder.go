// Package config reads and writes the folder that a node runs from. The folder
// is self-contained: it can be copied to another machine and started there.
// Everything that the node stores is under data/, and may be lost or restored
// without touching the node's identity.
package config

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// The names in a node's folder.
const (
	ConfigFile    = "config.json"
	KeyFile       = "node.key"
	NetworkFile   = "network.json"
	RosterFile    = "roster.json"
	ChainFile     = "chain.json"    // the newest entry, with its proof and its roster
	ProposedFile  = "proposed.json" // the operator's change that waits at a certifier
	LeaveFile     = "leave"         // tells a removed node to exit, so that its folder can be moved
	TrustFile     = "operator.json" // the operator's key, once that has been replaced
	GenesisFile   = "genesis.json"
	ShareFile     = "genesis.share"   // an aggregator's imported leaves
	ApprovedFile  = "approved.json"   // a certifier's signed consent to the next committee
	ColdStartFile = "cold-start.json" // a certifier's signed choice of whom it waits for after a full stop
	MovesFile     = "moves.json"      // a certifier's signed approval of other seats' moves
	AdmittedFile  = "admitted.json"   // a moved certifier's signed record that five others admitted it
	CheckersFile  = "checkers.json"   // a certifier's signed list of its checkers' keys
	AttestKeyFile = "attest.key"      // a checker's, from its seat's operator
	TLSCertFile   = "tls.crt"         // a gateway's, towards clients
	TLSKeyFile    = "tls.key"
	TokensFile    = "tokens.json"
	UpFile        = "up.json" // the settings that the last `keelstone up` was given
	PIDFile       = "pid"
	LogFile       = "log"
	StampFile     = "last-backup" // touched by each backup that succeeds
	DataDir       = "data"
)

// KeyHeader carries a node's public key in its answer to a readiness check, so
// that it is not mistaken for another network's node on the same port.
const KeyHeader = "Keelstone-Node-Key"

// Config is config.json, which the node's operator may edit.
type Config struct {
	Version   int             `json:"version"`
	Name      string          `json:"name"`
	PublicKey proof.PublicKey `json:"public_key"`
	// Instance tells a certifier that has moved from the one that it left behind, as in the roster.
	Instance uint64 `json:"instance,omitzero"`
	// OperatorKey verifies rosters. In a loaded Folder it is the Trust's, or on a node the entry's if that is later.
	OperatorKey proof.PublicKey `json:"operator_key"`
	// The addresses to listen on: for other nodes, for metrics and health
	// checks, and for a gateway's clients.
	Listen       string `json:"listen,omitzero"`
	AdminListen  string `json:"admin_listen,omitzero"`
	ClientListen string `json:"client_listen,omitzero"`
	// TrustedProxies are the networks, such as 10.0.0.7/32, whose X-Forwarded-For a gateway believes.
	TrustedProxies []netip.Prefix `json:"trusted_proxies,omitzero"`
	// Capacity is the most spends and lookups that a gateway admits in a second. Without it, the gateway goes by what it measures.
	Capacity uint32 `json:"capacity,omitzero"`
	// AdminOn, in the operator's folder, decides the AdminListen of new nodes.
	AdminOn AdminOn `json:"admin_on,omitzero"`
	Settings
}

// AdminAddress is where a program on the node's own machine finds its admin port.
func (c *Config) AdminAddress() string {
	host, port, _ := net.SplitHostPort(c.AdminListen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

type genesisFile struct {
	Version int          `json:"version"`
	Cut     proof.Cut    `json:"cut"`
	Roots   *proof.Roots `json:"roots"`
}

// Folder is a node's folder, or the network operator's.
type Folder struct {
	Dir string
	Config
	Network *proof.Network
	Genesis chain.Block
	// View is the newest entry that the folder holds. At height 0 it has only RosterFile's word.
	View *roster.View
	// Roster is the one to obey, and SignedRoster its signed form.
	Roster       *roster.Roster
	SignedRoster []byte
	Trust        Trust
	// Superseded is set if Trust has replaced View's operator's key. Roster is then a stand-in.
	Superseded bool
}

// Path returns the path of a name in the folder.
func (f *Folder) Path(name string) string { return PathIn(f.Dir, name) }

// Self returns the folder's own roster entry.
func (f *Folder) Self() roster.Node {
	self, _ := f.Roster.Node(f.Name)
	return self
}

// Load reads a folder and checks that its parts belong together.
func Load(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{Dir: dir}
	if err := ReadJSON(f.Path(ConfigFile), &f.Config); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a folder that `keelstone init` made: it has no %s", dir, ConfigFile)
	} else if err != nil {
		return nil, err
	}
	f.Network, err = LoadNetwork(f.Path(NetworkFile))
	if err != nil {
		return nil, err
	}
	trust, err := f.ReadTrust()
	if err == nil {
		f.obey(trust)
		err = errors.Join(f.loadGenesis(), f.loadRoster())
	}
	if err != nil {
		if _, foreign := f.Owner().Owns(f.Path(DataDir)); errors.Is(foreign, ErrForeign) {
			return nil, foreign // the roster may have come from there
		}
		return nil, fmt.Errorf("%w\nAny other node of this network has a copy of that file", err)
	}
	return f, nil
}

// LoadNetwork is proof.LoadNetwork for a file that may be another user's.
func LoadNetwork(path string) (*proof.Network, error) {
	data, err := sudo.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := proof.ParseNetwork(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

func (f *Folder) loadGenesis() error {
	var g genesisFile
	if err := ReadJSON(f.Path(GenesisFile), &g); err != nil {
		return err
	}
	f.Genesis = chain.Block{Header: f.Network.Genesis, Cut: g.Cut, Roots: g.Roots}
	if err := f.Genesis.Check(); err != nil {
		return fmt.Errorf("%s: %w", f.Path(GenesisFile), err)
	}
	return nil
}

func (f *Folder) loadRoster() error {
	if err := f.loadView(); err != nil {
		return err
	}
	f.Name = f.NameIn(f.Roster)
	if _, ok := f.Roster.Node(f.Name); !ok && !IsMachine(f.Dir) {
		return fmt.Errorf("%s does not list %q", f.Path(RosterFile), f.Name)
	}
	return nil
}

func (f *Folder) loadView() error {
	v, err := f.readChain()
	if err != nil {
		return err
	}
	if v != nil {
		return f.useUnderTrust(v)
	}
	// A read-only folder has the roster that came with it, and the one that its node has stored. In any other they are one file.
	given, stored := filepath.Join(f.Dir, RosterFile), f.Path(RosterFile)
	newest, err := f.readRoster(given)
	if err != nil {
		return err
	}
	if stored != given && Exists(stored) {
		other, err := f.readRoster(stored)
		if err != nil {
			return err
		}
		if other.newerThan(newest) {
			newest = other
		}
	}
	f.setView(roster.Unchained(newest.Roster, newest.signed), newest.age > 0)
	return nil
}

type storedRoster struct {
	*roster.Roster
	signed []byte
	age    int // of the key that signed it
}

// newerThan compares versions only under one key, as a thief may have used them all up.
func (s storedRoster) newerThan(other storedRoster) bool {
	return s.age < other.age || s.age == other.age && s.Version > other.Version
}

func (f *Folder) readRoster(path string) (s storedRoster, err error) {
	s.signed, err = sudo.ReadFile(path)
	if err != nil {
		return s, err
	}
	s.Roster, s.age, err = f.OpenAnyRoster(s.signed)
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// OpenRoster verifies a signed roster of this folder's network.
func (f *Folder) OpenRoster(signed []byte) (*roster.Roster, error) {
	return roster.Open(signed, f.Network.ID, f.OperatorKey[:])
}

// ErrRetired means that the roster has given the node's name to another key.
var ErrRetired = errors.New("this node was moved, replaced or removed, and its folder is retired")

// Retired reports whether the roster that is now at the folder's path has given
// this node's name to another key or instance, or to none.
func (f *Folder) Retired() bool {
	now := *f
	if trust, err := f.ReadTrust(); err == nil {
		now.obey(trust)
	}
	return now.loadView() == nil && !f.ListedIn(now.View.Roster)
}

// Create writes a new folder. key is nil if the node's own operator holds it.
func (f *Folder) Create(key ed25519.PrivateKey) error {
	if err := sudo.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	f.Version = Version
	err := errors.Join(
		WriteFile(f.Path(NetworkFile), f.Network.Encode(), 0o644),
		WriteJSON(f.Path(GenesisFile), genesisFile{Version, f.Genesis.Cut, f.Genesis.Roots}),
		WriteFile(f.Path(RosterFile), f.SignedRoster, 0o644),
		WriteJSON(f.Path(ConfigFile), f.Config),
	)
	if v := f.View; err == nil && v != nil && v.Height() > 0 && bytes.Equal(v.Signed, f.SignedRoster) {
		err = WriteJSON(f.Path(ChainFile), chainFile{Version, v.Chain})
	}
	if err == nil && key != nil {
		err = WriteKey(f.Path(KeyFile), key)
	}
	if err == nil && f.Self().Role != roster.Operator {
		err = sudo.Mkdir(f.Path(DataDir), 0o700)
	}
	return err
}

// NodeDirs lists the node folders directly under dir, in order of name.
func NodeDirs(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var dirs []string
	for _, e := range entries {
		// A copy under another name, such as a backup, is not a node to run.
		n, named := roster.ParseName(e.Name())
		if named && n.Role != roster.Operator && Exists(filepath.Join(dir, e.Name(), ConfigFile)) {
			dirs = append(dirs, filepath.Join(dir, e.Name()))
		}
	}
	return dirs, err
}
