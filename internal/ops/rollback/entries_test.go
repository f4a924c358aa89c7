package rollback

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rosters"
)

// All but a gateway have gone back to before a replica was replaced. Only that replica's successor has the last rounds.
func TestAColdStartTakesALaterEntryFirst(t *testing.T) {
	w := newWorld(t)
	w.Network.Committee = w.Roster.Committee() // which signs the entries
	old, moved, gateway := w.View(), roster.AggregatorName(0, 2), roster.GatewayName(0)
	w.add(proven, w.latest(0), moved)
	w.Rekey(moved)
	for _, n := range w.Roster.Servers() {
		if n.Name != moved {
			w.add(proven, w.latest(0), n.Name)
		}
	}
	for _, n := range w.Nodes() {
		n.View = old
	}
	w.Node(gateway).View = w.View()
	w.Run(5 * time.Second)
	w.wantWaiting(roster.AggregatorName(0, 0), moved)
	if height := w.Node(roster.CertifierName(0)).View.Height(); height != old.Height()+1 {
		t.Fatalf("a certifier is at entry %d", height)
	}
}

// The certifiers are on backups from before there was a chain. A later roster may have a shard that theirs lacks.
func TestSeatsWithNoEntryWaitForAReplicasLaterRoster(t *testing.T) {
	replica, seat := roster.AggregatorName(0, 1), roster.CertifierName(0)
	for _, holder := range []string{replica, roster.CertifierName(6), roster.GatewayName(0)} {
		w := newWorld(t)
		for _, n := range w.Roster.Servers() {
			w.add(proven, w.latest(9), n.Name)
		}
		for _, n := range w.Nodes() {
			n.View = roster.Unchained(w.Roster, nil)
		}
		later := roster.Unchained(w.Roster.Next(), nil)
		w.Node(holder).View = later
		w.Run(5 * time.Second)
		if holder == replica {
			w.waiveAbsent()
			w.Run(5 * time.Second)
			w.wantWaiting(seat, "on an old roster")
			if held := w.gate(seat).Held(); !strings.Contains(held, replica) || strings.Contains(held, lastResort) {
				t.Errorf("it says %q", held)
			}
			w.Node(seat).View = later
		}
		w.wantRunning(seat, 9)
	}
}

func TestOnlyASeatThatASwitchHasStrandedVotesInTheChainWhileItWaits(t *testing.T) {
	for _, c := range []struct{ unfinished, notRebooted bool }{{true, true}, {true, false}, {false, true}} {
		w, name := newWorld(t), roster.CertifierName(0)
		w.Roster.Release.Unfinished = c.unfinished
		w.add(proven, w.latest(9), name)
		g := w.gate(name)
		g.cfg.NotRebooted = c.notRebooted
		w.Run(5 * time.Second)
		stranded := c.unfinished && c.notRebooted
		if (g.logic != nil) != stranded || g.hearsTheChain(new(rosters.Report)) != stranded {
			t.Errorf("with %+v, its logic is %v", c, g.logic)
		}
		if g.Held() == "" || g.hears(w.Roster.Replicas(0)[0]) || g.hearsTheChain(new(ballot.Prepare)) {
			t.Errorf("with %+v, it takes part in the rounds", c)
		}
	}
}

// cutWhileAGatewayIsAdded starts every node after a full stop. One certifier has an entry that adds a gateway, and does not count.
// The first few certifiers are on copies.
func cutWhileAGatewayIsAdded(t *testing.T, copies int) (w *world, added string) {
	w = newWorld(t)
	w.Network.Committee = w.Roster.Committee() // which signs the entries
	old := w.View()
	added = roster.GatewayName(len(w.Roster.Gateways()))
	w.Roster = w.Roster.Next()
	gateway := roster.NewNode(roster.Gateway, 0, len(w.Roster.Gateways()))
	w.Keys[added] = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	gateway.Key, gateway.Address = w.Keys[added].Public().(ed25519.PublicKey), "added.invalid:1"
	w.Roster.Put(gateway)
	chosen := *w.View()
	chosen.Installed = nil
	w.Chain(old)
	for _, n := range old.Roster.Servers() {
		if n.Role == roster.Certifier && n.Index < copies {
			w.add(copied, w.latest(0), n.Name)
		} else {
			w.add(proven, w.latest(0), n.Name)
		}
		w.Node(n.Name).View = old
	}
	w.Node(roster.CertifierName(6)).View = &chosen
	w.Run(5 * time.Second)
	return w, added
}

func TestSeatsThatWaitMakeTheirEntryCount(t *testing.T) {
	w, added := cutWhileAGatewayIsAdded(t, 2)
	w.wantEntry(2, true)
	seat := roster.CertifierName(6)
	w.wantWaiting(seat, added) // which, after a rollback, may have run on
	w.add(unproven, w.latest(0), added)
	w.wantRunning(seat, 0)
}

func TestSeatsOnCopiesDoNotMakeAnEntryCount(t *testing.T) {
	w, _ := cutWhileAGatewayIsAdded(t, 3)
	w.wantEntry(2, false)
}

func (w *world) wantEntry(height uint64, counts bool) {
	w.t.Helper()
	for seat := range roster.Seats {
		if v := w.Node(roster.CertifierName(seat)).View; v.Height() != height || v.Counts() != counts {
			w.t.Fatalf("seat %d is at entry %d, and that counts: %v", seat, v.Height(), v.Counts())
		}
	}
}
