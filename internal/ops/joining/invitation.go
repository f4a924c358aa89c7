package joining

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// InvitationFile lies beside the network file.
const InvitationFile = "invitation.json"

// ShareFile names the file, beside the invitation, that has a shard's part of an imported list.
func ShareFile(shard uint16) string { return fmt.Sprintf("genesis-%d.share", shard) }

// Invitation has the public parts of a folder: all that a machine needs in order to find its network and check its rosters.
type Invitation struct {
	Version     int             `json:"version"`
	Network     json.RawMessage `json:"network"`
	Cut         proof.Cut       `json:"genesis_cut"`
	Roots       *proof.Roots    `json:"genesis_roots"`
	OperatorKey proof.PublicKey `json:"operator_key"`
	Roster      []byte          `json:"signed_roster"`
	// Chain is left out until the network has its first entry.
	Chain    *roster.Chain   `json:"chain,omitzero"`
	AdminOn  config.AdminOn  `json:"admin_on,omitzero"`
	Settings config.Settings `json:"settings,omitzero"`
	// Certificates has those of a new network's gateways, by machine.
	Certificates map[string]string `json:"certificates,omitzero"`
}

// Invite returns the invitation to the network of any folder. public is the network file for anyone but the operator.
func Invite(f *config.Folder, public *proof.Network) *Invitation {
	i := &Invitation{
		Version: config.Version, Network: public.Encode(), Cut: f.Genesis.Cut, Roots: f.Genesis.Roots,
		OperatorKey: f.OperatorKey, Roster: f.SignedRoster, AdminOn: f.AdminOn, Settings: f.Settings,
	}
	if f.View != nil && f.View.Height() > 0 {
		i.Chain = new(f.View.Bare())
	}
	return i
}

// ReadInvitation reads one from a file.
func ReadInvitation(path string) (*Invitation, error) {
	i := new(Invitation)
	if err := config.ReadJSON(path, i); err != nil {
		return nil, fmt.Errorf("%w\nIt should be the %s that `keelstone init` or `keelstone machine add` wrote", err, InvitationFile)
	}
	return i, nil
}

// Open checks that the invitation's parts belong together, and returns them as a folder that has no place or name.
func (i *Invitation) Open() (f *config.Folder, err error) {
	f = &config.Folder{SignedRoster: i.Roster}
	f.OperatorKey, f.AdminOn, f.Settings = i.OperatorKey, i.AdminOn, i.Settings
	if f.Network, err = proof.ParseNetwork(i.Network); err != nil {
		return nil, err
	}
	f.Genesis = chain.Block{Header: f.Network.Genesis, Cut: i.Cut, Roots: i.Roots}
	if err := f.Genesis.Check(); err != nil {
		return nil, err
	}
	if i.Chain == nil {
		f.Roster, err = f.OpenRoster(i.Roster)
		return f, err
	}
	whole := *i.Chain
	whole.Signed = i.Roster
	if f.View, err = whole.Reopen(f.Network.ID); err != nil {
		return nil, err
	}
	f.Roster, f.OperatorKey = f.View.Roster, whole.Entry().Operator
	return f, nil
}

// Invited reports whether the machine knows its network. config.Load then reads its folder.
func (f *Folder) Invited() bool { return config.Exists(f.Path(config.ConfigFile)) }

// Accept makes the invitation's network the machine's. If it already is, the machine takes only a later roster from it.
func (f *Folder) Accept(i *Invitation) error {
	given, err := i.Open()
	if err != nil {
		return fmt.Errorf("the invitation is damaged: %w", err)
	}
	if f.Invited() {
		return f.catchUp(given)
	}
	if certificate := i.Certificates[f.Name]; certificate != "" {
		if err := config.WriteFile(f.Path(config.TLSCertFile), []byte(certificate), 0o644); err != nil {
			return err
		}
	}
	listenOn := ""
	if given.Network.CA == "" { // a local network
		listenOn = "127.0.0.1"
	}
	given.Dir, given.Name, given.PublicKey = f.Dir, f.Machine().Service().Name, config.PublicKey(f.Key)
	given.Listen = net.JoinHostPort(listenOn, strconv.Itoa(f.Ports.First))
	given.AdminListen = net.JoinHostPort(given.AdminOn.Host(f.Host), strconv.Itoa(f.Ports.First+1))
	if given.View != nil { // first, as a roster that a step has made cannot be read without it
		if err := given.Store(given.View); err != nil {
			return err
		}
	}
	if err := given.Create(nil); err != nil {
		return err
	}
	return sudo.Remove(f.Path(config.DataDir)) // only nodes have data
}

func (f *Folder) catchUp(given *config.Folder) error {
	own, err := config.Load(f.Dir)
	switch {
	case err != nil:
		return err
	case own.Network.ID != given.Network.ID:
		return fmt.Errorf("%s belongs to network %s, and the invitation is to another: use another --dir", f.Dir, own.Network.ID)
	case given.View == nil:
		return nil
	}
	view, err := own.Follow(&given.View.Chain, given.Network.Handovers)
	if errors.Is(err, roster.ErrOutdated) {
		return nil
	} else if err != nil {
		return err
	}
	return own.Store(view)
}
