package cli

import (
	"syscall"
	"testing"
)

// The replica comes back, and may then hold the only copy of a spend.
func TestAKilledChangeThatNoNodeTookShutsOutNoReplicaThatIsBack(t *testing.T) {
	const back = "aggregator-0-2"
	for name, next := range map[string]func(*user){
		"another change": (*user).otherChange,
		"a rotation":     func(u *user) { u.run(0, "operator rotate --dir net") },
	} {
		t.Run(name, func(t *testing.T) {
			simulateKills(t, func(t *testing.T) {
				u := newUser(t)
				u.up("--round 1s")
				key := u.load("net/" + back).PublicKey
				for _, step := range []string{"committed", "adopted"} {
					u.halt(back, syscall.SIGKILL)
					u.killAt(step, "replace --node "+back)
					u.start("node %s", u.path("net/"+back))
					u.awaitReady(back)
					next(u)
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
		u.killAt("adopted", "move --node "+away)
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
		u.killAt("adopted", "certifier replace --seat 3")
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
		u.killAt("adopted", "move --node aggregator-0-2")
		u.halt("certifier-0", syscall.SIGKILL)
		u.halt("certifier-1", syscall.SIGKILL)
		u.halt("certifier-3", syscall.SIGKILL) // the newcomer
		u.run(0, cancelSeat3)
		u.spend(0, 1, 1, "")
	})
}
