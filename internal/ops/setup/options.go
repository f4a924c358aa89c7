package setup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// Options describe a new network.
type Options struct {
	Dir string
	// BasePort is the first port. Zero is a free run of ports on a local
	// network, and DefaultBasePort on many machines.
	BasePort int
	Shards   int
	// Replicas is the size of each shard, and SequencerReplicas that of shard 0
	// if it is larger. Zeros here and in Gateways are chosen to suit Hosts.
	Replicas, SequencerReplicas int
	Gateways                    int
	// Checkers is how many each seat has. With none, its certifier checks for itself.
	Checkers int
	Round    time.Duration
	// The genesis holds Generated leaves, or the list in the file Import.
	Generated proof.Generated
	Import    string
	// TrustStateIDs and Expect are those of genesis.ImportOptions.
	TrustStateIDs bool
	Expect        genesis.Expectation
	// Hosts spreads the nodes over machines. Without it they bind to loopback.
	Hosts []Host
	// Sites lays a local network out as if it had a machine in each.
	Sites []string
	// Spares is how many spare machines a local network has, each in a folder of its own.
	Spares int
	// RepairAfter is as in roster.Desired.
	RepairAfter time.Duration
	// AllowFragile accepts a layout in which the loss of one site stops something.
	AllowFragile bool
	// Committee, if set, holds keys that the certifiers' operators made themselves.
	Committee *proof.Committee
	// Settings go into each aggregator's configuration.
	Settings config.Settings
	// AdminOn holds for the nodes that are added later too.
	AdminOn config.AdminOn
	// Archive, if set, is where the replicas archive. See bucket.Clean.
	Archive string
	// ColdStart is approved for each certifier whose key is made here.
	ColdStart config.ColdStart
	// Progress, if set, is told how far each long step has come, from 0 to 1.
	Progress func(step string, done float64)
}

// machines lists what nodes are placed on. It is nil for a local network without sites.
func (o Options) machines() []Host {
	if o.Hosts != nil {
		return o.Hosts
	}
	return LocalHosts(o.Sites)
}

// withDefaults chooses the sizes that were left open. Every spend needs a gateway and most of the sequencer's
// candidates, which with under three shards are in shard 0. So where there are machines enough, each gets as many as
// outlast the loss of any two. A machine that may run only gateways gets one, and so does each site that may run any.
func (o Options) withDefaults() Options {
	sturdyShard := roster.NewReplicas(0, 0, sturdyReplicas)
	if o.Shards < 3 && o.Replicas == 0 && o.SequencerReplicas == 0 && fitApart(sturdyShard, o.Hosts) {
		o.SequencerReplicas = sturdyReplicas
	}
	var gateways []roster.Node
	for i := range sturdyGateways {
		gateways = append(gateways, roster.NewNode(roster.Gateway, 0, i))
	}
	usualGateways := 1
	if fitApart(gateways, o.Hosts) {
		usualGateways = sturdyGateways
	}
	edges := slices.DeleteFunc(slices.Clone(o.Hosts), func(h Host) bool {
		return len(h.Nodes) > 0 || !slices.Equal(h.Roles, []roster.Role{roster.Gateway})
	})
	sites := map[string]bool{}
	for _, h := range o.machines() {
		if h.takes(roster.Gateway) {
			sites[h.Site] = true
		}
	}
	o.Replicas, o.Gateways = cmp.Or(o.Replicas, defaultReplicas), cmp.Or(o.Gateways, max(usualGateways, len(edges), len(sites)))
	o.SequencerReplicas = cmp.Or(o.SequencerReplicas, o.Replicas)
	return o
}

// CheckReplicas reports a flag's value that no shard can have as its size.
func CheckReplicas(flag string, n int) error {
	if n < 1 || n > roster.MaxReplicas || n%2 == 0 {
		return fmt.Errorf("%s must be odd, from 1 to %d; 3 survive one loss, and 5 two", flag, roster.MaxReplicas)
	}
	return nil
}

// Check reports an option that is out of range.
func (o Options) Check() error {
	o = o.withDefaults()
	if err := cmp.Or(CheckReplicas("--replicas", o.Replicas), CheckReplicas("--sequencer-replicas", o.SequencerReplicas)); err != nil {
		return err
	}
	for i, site := range o.Sites {
		if err := roster.CheckSiteName(site); err != nil {
			return fmt.Errorf("--sites: %w", err)
		}
		if slices.Contains(o.Sites[:i], site) {
			return fmt.Errorf("--sites names %s twice", site)
		}
	}
	switch {
	case o.Shards < 1 || o.Shards > roster.MaxShards:
		return fmt.Errorf("--shards must be from 1 to %d", roster.MaxShards)
	case o.SequencerReplicas < o.Replicas:
		return fmt.Errorf("--sequencer-replicas must be at least --replicas, which is %d", o.Replicas)
	case o.Gateways < 1 || o.Gateways > MaxGateways:
		return fmt.Errorf("--gateways must be from 1 to %d", MaxGateways)
	case o.Checkers < 0 || o.Checkers > roster.MaxCheckers:
		return fmt.Errorf("--checkers must be from 0 to %d", roster.MaxCheckers)
	case o.Spares < 0 || o.Spares > MaxSpares:
		return fmt.Errorf("--spares must be from 0 to %d", MaxSpares)
	case o.RepairAfter != 0 && o.RepairAfter < roster.LeastRepairAfter:
		return fmt.Errorf("--repair-after must be %v or more", roster.LeastRepairAfter)
	case o.Round < MinRound || o.Round > MaxRound:
		return fmt.Errorf("--round must be from %v to %v", MinRound, MaxRound)
	case o.BasePort < 0 || o.BasePort > maxPort+1-o.ports():
		return fmt.Errorf("--base-port must be from 1 to %d, since this network needs %d ports", maxPort+1-o.ports(), o.ports())
	case o.Generated.Leaves > genesis.MaxLeaves:
		return fmt.Errorf("--leaves must be at most %d", uint64(genesis.MaxLeaves))
	case o.Generated.Leaves > 0 && o.Import != "":
		return errors.New("give --leaves or --import, not both")
	case (o.TrustStateIDs || o.Expect != genesis.Expectation{}) && o.Import == "":
		return errors.New("--trust-state-ids, --expect-states and --expect-spend go with --import")
	}
	return nil
}

// ports counts one port for each gateway's clients, and two for every node.
func (o Options) ports() int {
	replicas := o.SequencerReplicas + (o.Shards-1)*o.Replicas
	return o.Gateways + 2*(roster.Seats*(1+o.Checkers)+replicas+o.Gateways)
}
