package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

// The replica comes back, and may then hold the only copy of a spend.
func TestAKilledChangeThatNoNodeTookShutsOutNoReplicaThatIsBack(t *testing.T) {
	const back = "aggregator-0-2"
	rotate := func(u *user) { u.run(0, "operator rotate --dir net") }
	asEarlierRelease := func(u *user) { u.asEarlierRelease("") }
	loseKey := func(u *user) { u.check(os.Remove(u.path("net/operator/" + config.KeyFile))) } // so no node answers at first
	for name, next := range map[string][]func(*user){
		"another change":                      {(*user).otherChange},
		"a rotation":                          {rotate},
		"a rotation with no key":              {loseKey, rotate},
		"an upgrade and another change":       {asEarlierRelease, (*user).otherChange},
		"an upgrade and a rotation":           {asEarlierRelease, rotate},
		"an upgrade and a rotation of no key": {asEarlierRelease, loseKey, rotate},
	} {
		t.Run(name, func(t *testing.T) {
			simulateKills(t, func(t *testing.T) {
				u := newUser(t)
				u.up("--round 1s")
				key := u.load("net/" + back).PublicKey
				for _, step := range []string{"committed", "unshown"} {
					u.halt(back, syscall.SIGKILL)
					u.killAt(step, "replace --node "+back)
					u.start("node %s", u.path("net/"+back))
					u.awaitReady(back)
					for _, do := range next {
						do(u)
					}
					if !u.load("net/certifier-0").Roster.Lists(back, key[:]) {
						t.Fatalf("a change that was killed at %q has shut out %s", step, back)
					}
				}
				u.run(0, "move --dir net --node %s", back)
			})
		})
	}
}

func TestAKilledChangeThatNoNodeTookShutsOutNoReplicaThatIsNowNeeded(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const away, lost = "aggregator-0-2", "aggregator-0-1"
		u := newUser(t)
		u.up("--round 1s")
		u.halt(away, syscall.SIGKILL)
		u.killAt("unshown", "move --at-once --node "+away)
		u.halt(lost, syscall.SIGKILL)
		u.wantRefusal("other replicas to be ready", "replace --dir net --node %s", lost)
		u.start("node %s", u.path("net/"+away))
		u.awaitReady(away)
		u.spend(0, 1, 1, "")
	})
}

func TestAKilledChangeThatNoNodeTookShutsOutNoCertifierThatIsBack(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		key := u.load("net/certifier-3").PublicKey
		u.halt("certifier-3", syscall.SIGKILL)
		u.killAt("unshown", "certifier replace --seat 3")
		u.start("node %s", u.path("net/certifier-3"))
		u.awaitReady("certifier-3")
		u.otherChange()
		if !u.load("net/certifier-0").Roster.Lists("certifier-3", key[:]) {
			t.Fatal("it has been shut out")
		}
	})
}

func TestAKilledChangeThatNoNodeTookLetsAReplacementBeCalledOff(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.beginReplacement()
		u.otherChange() // so that the next command finds none to carry on
		u.halt("aggregator-0-2", syscall.SIGKILL)
		u.killAt("unshown", "move --node aggregator-0-2")
		u.halt("certifier-0", syscall.SIGKILL)
		u.run(0, cancelSeat3)
		u.spend(0, 1, 1, "")
	})
}

// asEarlierRelease stores the last change of a killed command as the seventh release did, in other words if they are given.
func (u *user) asEarlierRelease(request string) {
	u.Helper()
	var receipts struct {
		Changes []struct {
			operator.Change
			Asked *struct{ Roster *roster.Roster }
		}
	}
	text, err := os.ReadFile(u.path("net/operator/unreported.json"))
	u.check(errors.Join(err, json.Unmarshal(text, &receipts), os.Remove(u.path("net/operator/unreported.json"))))
	last, home := receipts.Changes[len(receipts.Changes)-1], u.load("net/operator")
	last.Request = cmp.Or(request, last.Request)
	signed := home.SignedRoster
	if last.Asked != nil {
		key, err := home.Key()
		u.check(err)
		signed, err = last.Asked.Roster.Sign(home.Network.ID, key)
		u.check(err)
	}
	u.check(os.MkdirAll(u.path("net/operator/pending/folders"), 0o700))
	u.check(config.WriteJSON(u.path("net/operator/pending/change.json"), last.Change))
	u.writeText("net/operator/pending/roster.json", string(signed))
	u.copyFile("net/operator/network.json", "net/operator/pending/network.json")
	for _, n := range last.Joining {
		u.check(os.Rename(u.path(fmt.Sprintf("net/operator/staged/%s-%x", n.Name, n.Key[:4])), u.path("net/operator/pending/folders/"+n.Name)))
	}
}

func TestAKilledChangeOfAnEarlierReleaseIsFinishedOnlyIfItWasTaken(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		for i, step := range []string{"unshown", "published"} {
			name := roster.AggregatorName(0, i)
			key := u.load("net/" + name).PublicKey
			u.halt(name, syscall.SIGKILL)
			u.killAt(step, "replace --node "+name)
			u.asEarlierRelease("")
			u.run(0, "gateway add --dir net")
			if calledOff := u.load("net/certifier-0").Roster.Lists(name, key[:]); calledOff != (step == "unshown") || calledOff != (u.load("net/"+name).PublicKey == key) {
				t.Fatalf("a change that was killed at %q was called off: %t", step, calledOff)
			}
			u.run(0, "replace --dir net --node %s", name)
			if n, _ := u.load("net/operator").Roster.Node(name); len(n.FormerKeys) != 1 {
				t.Fatalf("it has been replaced %d times", len(n.FormerKeys))
			}
		}
	})
}

// The change replaces a gateway too, whose folder and URL must stay as they were.
func TestARotationOnManyMachinesCallsOffAKilledChangeThatNoNodeTook(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.writeText("hosts", "localhost\n")
		u.writeText("new-hosts", "127.0.0.1\n")
		u.run(0, "init --dir net --hosts hosts --archive none --gateways 2")
		u.start("node net/localhost").await("ready")
		before, urls := u.load("net/operator").Roster, u.publicFile().Gateways
		u.halt("localhost/aggregator-0-2", syscall.SIGKILL)
		u.halt("localhost/gateway-1", syscall.SIGKILL)
		u.killAt("unshown", "replace --node aggregator-0-2,gateway-1 --hosts new-hosts")
		u.check(os.Remove(u.path("net/operator/" + config.KeyFile)))
		u.run(0, "operator rotate --dir net")
		if !u.load("net/operator").Roster.Covers(before) {
			t.Error("it has shut nodes out unchecked")
		}
		u.wantListed(urls...)
		u.run(0, "gateway renew --dir net --node gateway-1")
	})
}

func TestAKilledRotationShutsOutNoStrangerThatIsNowNeeded(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const name, away = "aggregator-0-1", "aggregator-0-0"
		u := newUser(t)
		u.up("--round 1s")
		u.steal()
		u.asThief("move --node "+name, name)
		key := u.load("thief/" + name).PublicKey
		u.killAt("evicting", "operator rotate")
		u.halt(away, syscall.SIGKILL)
		u.run(exitError, "operator rotate --dir net --timeout 10s")
		if !u.load("net/certifier-0").Roster.Lists(name, key[:]) {
			t.Fatal("it has shut out a replica that its shard needs")
		}
		u.start("node %s", u.path("net/"+away))
		u.run(0, "operator rotate --dir net")
		u.wantReclaimed("net")
	})
}
