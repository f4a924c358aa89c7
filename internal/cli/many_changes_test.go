package cli

import (
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// forget publishes a roster in which a name has had so many keys in between that it lists none that was ever used.
func (u *user) forget(name string) {
	u.steal()
	forger := u.newForger("thief/operator")
	next := forger.Roster.Next()
	present, _ := next.Node(name)
	for range roster.KeptKeys {
		next.Rekey(name, newPublicKey())
	}
	next.Reinstate(present)
	u.eventually("the roster to spread", func() bool {
		forger.publish(next)
		return u.load("net/certifier-0").Roster.Version >= next.Version
	})
	u.run(0, "roster publish --dir net")
}

func TestRepairsGoOnAfterANameHasForgottenKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const name = "aggregator-0-0"
		u := newUser(t)
		u.up("--archive " + u.path("archive"))
		bound := u.spend(0, 1, 1, "")
		for range roster.KeptKeys + 2 {
			u.run(0, "move --dir net --node %s", name)
		}
		u.run(0, "operator rotate --dir net")
		u.awaitArchive("current")
		for _, n := range u.load("net/operator").Roster.Replicas(0) {
			u.signal(n.Name, syscall.SIGKILL)
		}
		u.run(0, "recover --dir net --shard 0")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		if n, _ := u.load("net/operator").Roster.Node(name); len(n.FormerKeys) != roster.KeptKeys || n.ForgottenKeys < 3 {
			t.Errorf("the name lists %d former keys, and has forgotten %d", len(n.FormerKeys), n.ForgottenKeys)
		}
	})
}

func TestAKeyThatHasLeftOfficeNeverReturnsThoughTheRosterHasForgottenIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		first, newcomer := u.firstCommittee()[3], u.beginReplacement()
		u.seatNewcomer()
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", newcomer), "epoch", 1, "seated", true)
		u.awaitReady("certifier-3")
		u.forget("certifier-3")
		u.refused("already used", "certifier replace --dir net --seat 4 --public-key %s --timeout 20s", first)
	})
}
