package cli

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/evidence"
)

func TestDemoCleansUp(t *testing.T) {
	u := newUser(t)
	u.env = []string{"TMPDIR=" + u.dir}
	u.want(u.run(0, "demo"), "inserted", 2, "verified", 4)
	if left, _ := os.ReadDir(u.dir); len(left) > 0 {
		t.Fatalf("left %v behind", left)
	}
}

func TestClientCommands(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--leaves 1000 --seed 3")
		saved := map[string]object{"certified": u.spend(0, 1, 2, "--out certified")}
		id, round := saved["certified"]["state_id"].(string), saved["certified"]["round"]
		u.want(saved["certified"], "outcome", "certified", "payload", hash(2), "reason", nil)
		u.want(u.spend(0, 1, 2, ""), "outcome", "certified", "round", round)

		saved["conflict"] = u.spend(3, 1, 3, "--out conflict")
		u.want(saved["conflict"], "outcome", "conflict", "payload", hash(2), "round", round)
		saved["spent"] = u.run(0, "lookup NET --state-id 0x%s --out spent", strings.ToUpper(id))
		u.want(saved["spent"], "outcome", "spent", "state_id", id, "payload", hash(2), "round", round)
		saved["unspent"] = u.run(0, "lookup NET --state-id %s --out unspent", hash(9))
		u.want(saved["unspent"], "outcome", "unspent", "payload", nil, "round", nil)
		saved["span"] = u.run(0, "consistency NET --from 0 --to %v --out span", round)
		u.want(u.run(0, "audit NET --from 0 --to %v", round), "inserted", 1, "to_root", saved["span"]["to_root"])
		u.want(u.run(0, "audit NET --follow --from 0 --to %v", round), "inserted", 1, "to", round)
		u.want(u.run(0, "status NET"), "leaves", 1001, "root", saved["span"]["to_root"])
		u.run(1, "consistency NET --from 0 --to 99999999")
		u.spend(1, 4, 5, "--out owner")

		if code := up.interrupt(); code != 0 || u.running() != 0 || strings.Count(up.Stdout.String(), "\n") != 1 {
			t.Fatalf("up exited with %d, and left %d nodes running", code, u.running())
		}
		for name, printed := range saved {
			if got := u.run(0, "verify NET %s", name); !reflect.DeepEqual(got, printed) {
				t.Errorf("verify prints %v, after %v", got, printed)
			}
		}
		file, err := os.ReadFile(u.path("spent"))
		u.check(err)
		u.check(os.WriteFile(u.path("altered"), bytes.Replace(file, []byte(hash(2)), []byte(hash(3)), 1), 0o644))
		u.run(1, "verify NET altered")
		u.run(0, "init --dir other")
		u.run(1, "verify --network other/network.json spent")
	})
}

func TestVerifyTakesEvidenceOfAFork(t *testing.T) {
	u := newUser(t)
	a, b := chaintest.New("net", proof.EmptyRoots(), 0), chaintest.New("net", proof.EmptyRoots(), 0)
	fork := evidence.New(evidence.NewSide(a.Idle().Checkpoint(), nil), evidence.NewSide(b.Add(&proof.Roots{}, 1).Checkpoint(), nil))
	u.check(os.WriteFile(u.path("network.json"), a.Network.Encode(), 0o644))
	u.check(os.WriteFile(u.path("evidence"), fork.Encode(), 0o644))
	u.want(u.run(0, "verify --network network.json evidence"), "outcome", "fork", "signed_both", []int{0, 1, 2, 3, 4})
}

func TestUpLooksAfterItsChildren(t *testing.T) {
	u := newUser(t)
	capped := supervisor.CheckCap(1<<30) == nil
	flags := "--certify-timeout 5s"
	if capped {
		flags += " --memory-cap 1GiB"
	} else {
		u.run(1, "up --dir net --memory-cap 1GiB")
	}
	up := u.up(flags)
	u.spend(0, 1, 2, "")
	u.run(1, "up --dir net")
	u.run(1, "node net/certifier-0")

	u.check(syscall.Kill(u.pid("aggregator-0-1"), syscall.SIGKILL))
	up.await("aggregator-0-1 died")
	u.spend(0, 3, 4, "")
	if u.running() != 10 {
		t.Fatalf("%d nodes run after one of 11 was killed", u.running())
	}

	byHand := u.start("node net/aggregator-0-1")
	u.awaitReady("aggregator-0-1")
	groups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", u.pid("aggregator-0-1")))
	if capped && !bytes.Contains(groups, []byte("/keelstone-aggregator-0-1-")) || !strings.Contains(byHand.Stderr.String(), "certify_timeout=5s") {
		t.Fatalf("the restarted node lacks the settings of up; its groups are\n%s", groups)
	}
	if code := byHand.interrupt(); code != 0 {
		t.Fatalf("node exited with %d", code)
	}

	up.Signal(syscall.SIGKILL)
	u.eventually("the orphans to stop", func() bool { return u.running() == 0 })
	u.start("up --dir net").await("ready")
	u.spend(3, 3, 5, "")
}

func TestUpFailsIfItsPortsAreTaken(t *testing.T) {
	u := newUser(t)
	base := u.freePorts()
	u.up(fmt.Sprint("--base-port ", base))
	u.run(1, "up --dir other --base-port %d", base)
}

// Two names for this machine stand in for two machines.
func TestHostsWithTLSTokensAndAnImport(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		base := u.freePorts()
		u.check(os.WriteFile(u.path("hosts"), []byte("localhost\n127.0.0.1\n"), 0o644))
		u.check(os.WriteFile(u.path("spent.csv"), fmt.Appendf(nil, "state_id,payload\n%s,%s\n", olderID(1), hash(2)), 0o644))
		u.want(u.run(0, "init --dir net --hosts hosts --archive none --import spent.csv --trust-state-ids --expect-states 1 --expect-spend %s --shards 2 --gateways 2 --round 200ms --base-port %d", olderSpend(1), base), "leaves", 1)
		token := u.run(0, "token add --dir net shop")["token"]
		u.run(0, "keygen --out owner")
		for _, machine := range []*process{u.start("node net/localhost"), u.start("node net/127.0.0.1")} {
			machine.await("ready")
		}
		u.want(u.run(0, "lookup NET --state-id %s", olderID(1)), "outcome", "spent", "payload", hash(2), "round", 0)
		u.spend(5, 3, 4, "--new")
		network, err := proof.LoadNetwork(u.path("net/network.json"))
		u.check(err)
		for _, url := range network.Gateways {
			u.spend(0, 3, 4, fmt.Sprint("--token ", token, " --gateway ", url))
		}
		u.run(0, "token revoke --dir net shop")
		u.eventually("the token to stop working", func() bool {
			return u.start("spend NET --key owner --source %s --payload %s --token %s", hash(3), hash(4), token).wait() == 6 // unknown, as that spend is certified
		})
	})
}
