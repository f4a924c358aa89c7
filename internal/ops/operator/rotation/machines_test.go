package rotation

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func TestARemovedMachineReturnsOnlyIfItIsAskedFor(t *testing.T) {
	const replica, service = "aggregator-0-1", "machine-sold"
	sold := roster.Machine{Name: "sold", Host: "sold", Ports: roster.PortsFor(7000, 2), Key: proof.PublicKey(unheldKey())}
	emptied := func(held *roster.Roster) {
		held.Rekey(replica, unheldKey())
		held.RemoveMachine(sold.Name)
	}
	rejoined := func(held *roster.Roster) { held.Machines[0].Key = proof.PublicKey(unheldKey()) }
	for name, c := range map[string]struct {
		spare         bool
		change        func(held *roster.Roster)
		how           Options
		asks, returns bool
	}{
		"a spare":                   {spare: true, change: emptied},
		"a spare that is named":     {spare: true, change: emptied, how: Options{BringBack: []string{service}}, returns: true},
		"its replica stays out":     {change: emptied},
		"its replica is named":      {change: emptied, how: Options{BringBack: []string{replica}}, returns: true},
		"only its replica is yours": {change: emptied, how: Options{BringBack: []string{replica}, Keep: []string{service}}},
		"a new key":                 {change: rejoined, asks: true},
		"a new key, with force":     {change: rejoined, how: Options{Force: true}},
		"a thief's new key":         {change: rejoined, how: Options{BringBack: []string{service}}, returns: true},
	} {
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
		own.AddMachine(sold)
		if n, _ := own.Node(replica); !c.spare {
			n.On, n.Address = sold.Name, "sold:7003"
			own.Put(n)
		}
		f := findingsOf(own, own.Next())
		c.change(f.held)
		returns := func(n roster.Node) bool { return slices.Contains(c.how.BringBack, n.Name) }
		advice, err := f.leaveMachinesOut(c.how, returns)
		if (err != nil) != c.asks || err == nil && len(advice) != 1 {
			t.Errorf("%s: %q, %v", name, advice, err)
		}
		if err != nil {
			continue
		}
		f.leaveOut(returns)
		next := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
		if _, listed := next.PeerByKey(sold.Key[:]); listed != c.returns || next.Check() != nil {
			t.Errorf("%s: listed is %v (%v)", name, listed, next.Check())
		}
	}
}
