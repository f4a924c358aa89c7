// Package setup makes a new network: its genesis, keys, roster and one folder
// for each node. It builds them in a scratch folder and moves network.json into
// place last, so a folder that has network.json is complete.
package setup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/proof"
)

// Bounds on a new network.
const (
	MinRound    = 50 * time.Millisecond
	MaxRound    = time.Minute
	MaxGateways = 200
)

// Sizes that outlast the loss of one machine, and of two.
const (
	defaultReplicas = 3
	sturdyReplicas  = 5
	sturdyGateways  = 3
)

// builder holds a network while Init makes it.
type builder struct {
	Options
	scratch     string
	provisioner *Provisioner
	hosts       map[string]Host // by node name
	spares      []*joining.Folder
}

// Init writes a new network into o.Dir, and returns its operator's folder.
// It never replaces a file.
func Init(ctx context.Context, o Options) (*config.Folder, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	if o.Progress == nil {
		o.Progress = func(string, float64) {}
	}
	if config.Exists(filepath.Join(o.Dir, config.NetworkFile)) {
		return nil, fmt.Errorf("%s already holds a network, and init never overwrites: choose another --dir", o.Dir)
	}
	created := !config.Exists(o.Dir)
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp(o.Dir, ".init-")
	if err != nil {
		return nil, err
	}
	b := &builder{Options: o.withDefaults(), scratch: scratch}
	err = errors.Join(b.build(ctx), os.RemoveAll(scratch))
	if err != nil {
		if created {
			_ = os.Remove(o.Dir) // only if it is empty
		}
		return nil, err
	}
	return config.Load(filepath.Join(o.Dir, roster.OperatorName))
}

func (b *builder) build(ctx context.Context) error {
	if err := b.enlist(); err != nil {
		return err
	}
	leaves, err := b.openLeaves(ctx)
	if err != nil {
		return err
	}
	defer leaves.close()
	roots, err := subtreeRoots(ctx, leaves.source, b.Progress)
	if err != nil {
		return err
	}
	operator := b.provisioner.Operator
	// No round is dated before its parent, so this machine's clock, if fast, would date them all ahead.
	operator.Genesis = chain.Genesis(operator.Network.ID, 0, proof.EvenCut(b.Shards), roots, leaves.count)
	operator.Network.Genesis = operator.Genesis.Header
	if err := b.writeFolders(); err != nil {
		return err
	}
	if err := b.approveCheckers(); err != nil {
		return err
	}
	if err := b.writeShares(ctx, leaves); err != nil {
		return err
	}
	return b.publish(ctx, leaves)
}

// enlist makes the network's identity and signs its first roster.
func (b *builder) enlist() (err error) {
	network := &proof.Network{RoundLength: b.Round}
	if b.Generated.Leaves > 0 {
		network.Generated = b.Generated
	}
	_, _ = rand.Read(network.ID[:]) // never fails
	operator := &config.Folder{Dir: filepath.Join(b.scratch, roster.OperatorName), Network: network, Roster: &roster.Roster{Version: 1, Archive: b.Archive}}
	if b.RepairAfter != roster.DefaultRepairAfter {
		operator.Roster.Desired.RepairAfter = b.RepairAfter
	}
	operator.Name, operator.Settings, operator.AdminOn = roster.OperatorName, b.Settings, b.AdminOn
	b.provisioner = NewProvisioner(operator)
	nodes := roster.Members(b.Shards, b.Replicas, b.Gateways)
	nodes = append(nodes, roster.NewReplicas(0, b.Replicas, b.SequencerReplicas)...)
	nodes = append(nodes, roster.NewCheckers(b.Checkers)...)
	if err := b.chooseAddresses(nodes); err != nil {
		return err
	}
	for i := range nodes {
		n := &nodes[i]
		if n.Role == roster.Certifier && b.Committee != nil {
			n.Key = b.Committee[n.Index][:]
		} else if n.On == "" {
			n.Key = b.provisioner.NewKey(n.Name)
		}
	}
	key := b.provisioner.keys[roster.OperatorName]
	operator.PublicKey, operator.OperatorKey = config.PublicKey(key), config.PublicKey(key)
	operator.Roster.Nodes = nodes
	if err := CheckSites(new(roster.Roster), operator.Roster, b.AllowFragile); err != nil {
		return err
	}
	network.Committee = operator.Roster.Committee()
	operator.SignedRoster, err = operator.Roster.Sign(network.ID, key)
	return err
}

// chooseAddresses gives the first ports to the gateways' clients, so that
// gateway-0 answers at the base port.
func (b *builder) chooseAddresses(nodes []roster.Node) (err error) {
	operator := b.provisioner.Operator
	if err := os.Mkdir(operator.Dir, 0o700); err != nil {
		return err
	}
	if machines := b.machines(); machines != nil {
		b.hosts, err = Place(nodes, nil, machines)
		if err != nil {
			return err
		}
	}
	for _, h := range b.Hosts {
		if h.Line != nil {
			operator.Roster.AddMachine(h.Joined())
		}
	}
	chooseFreePorts := b.BasePort == 0
	if b.Hosts != nil {
		b.BasePort = cmp.Or(b.BasePort, DefaultBasePort)
		operator.Network.CA, err = NewAuthority(operator.Dir)
	} else if b.BasePort == 0 {
		b.BasePort, err = FreePorts(b.ports())
	}
	b.provisioner.nextPort = b.BasePort
	for i := range b.Gateways {
		name := b.hosts[roster.GatewayName(i)].ClientNames()[0]
		operator.Network.Gateways = append(operator.Network.Gateways, b.provisioner.ClientURL(name))
	}
	for i := 0; i < len(nodes) && err == nil; i++ {
		switch n, host := &nodes[i], b.hosts[nodes[i].Name]; {
		case host.Line != nil:
			if err = b.placeOnMachine(n, host); n.Role == roster.Gateway {
				operator.Network.Gateways[n.Index] = b.provisioner.GatewayURL(host.ClientNames()[0], *n)
			}
		case n.Role != roster.Operator:
			err = b.provisioner.Locate(n, host)
		}
	}
	if err != nil {
		return err
	}
	return b.addSpares(chooseFreePorts)
}

func (b *builder) writeFolders() error {
	operator := b.provisioner.Operator
	if err := operator.Create(b.provisioner.keys[roster.OperatorName]); err != nil {
		return err
	}
	for _, n := range operator.Roster.Servers() {
		if err := b.provisioner.Write(b.scratch, n, b.hosts[n.Name].ClientNames()); err != nil {
			return err
		}
	}
	if err := b.approveColdStart(); err != nil || b.provisioner.Spread() {
		return err
	}
	return b.openToAll()
}

// approveColdStart signs for the certifiers, unless their own operators hold their keys.
func (b *builder) approveColdStart() error {
	if b.ColdStart != config.ColdStartQuorum || !b.madeSeats() {
		return nil
	}
	for _, n := range b.provisioner.Operator.Roster.Certifiers() {
		f, err := config.Load(filepath.Join(b.scratch, b.provisioner.Path(n)))
		if err != nil {
			return err
		}
		if err := f.ApproveColdStart(b.ColdStart); err != nil {
			return err
		}
	}
	return nil
}

// openToAll lets anyone use a local network, until it is given a token. The
// operator's file is the one that gateways which join later get.
func (b *builder) openToAll() error {
	err := access.OpenToAll(b.provisioner.Operator.Path(config.TokensFile))
	for _, n := range b.provisioner.Operator.Roster.Gateways() {
		err = errors.Join(err, access.OpenToAll(filepath.Join(b.scratch, b.provisioner.Path(n), config.TokensFile)))
	}
	return err
}

// publish moves the folders out of the scratch folder, then writes network.json.
func (b *builder) publish(ctx context.Context, leaves genesisLeaves) error {
	if len(b.provisioner.Operator.Roster.Machines) > 0 {
		if err := b.invite(); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(b.scratch)
	if err != nil {
		return err
	}
	// The whole of an imported list stays behind.
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !e.IsDir() && !isForMachines(e.Name()) })
	for _, e := range entries {
		if path := filepath.Join(b.Dir, e.Name()); config.Exists(path) {
			return fmt.Errorf("%s exists, and init never overwrites: choose another --dir", path)
		}
	}
	if b.Archive != "" { // last, since a claimed place is no use to the next attempt's network
		if err := b.startArchive(ctx, leaves.source); err != nil {
			return err
		}
	}
	for _, e := range entries {
		if err := config.Rename(filepath.Join(b.scratch, e.Name()), filepath.Join(b.Dir, e.Name())); err != nil {
			return err
		}
	}
	return config.WriteFile(filepath.Join(b.Dir, config.NetworkFile), b.provisioner.Operator.Network.Encode(), 0o644)
}
