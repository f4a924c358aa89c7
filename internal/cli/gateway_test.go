package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

// wantListed requires that the public network file has exactly these gateways, and returns it.
func (u *user) wantListed(urls ...string) *proof.Network {
	u.Helper()
	network := u.publicFile()
	if !slices.Equal(network.Gateways, urls) {
		u.Fatalf("network.json lists %q, want %q", network.Gateways, urls)
	}
	return network
}

func (u *user) publicFile() *proof.Network {
	u.Helper()
	network, err := proof.LoadNetwork(u.path("net/network.json"))
	u.check(err)
	return network
}

func TestGatewayCommandsKeepEditsToTheNetworkFile(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1")
		edited := u.publicFile()
		first := edited.Gateways[0]

		// A file that cannot be read is refused before anything is published.
		u.check(os.WriteFile(u.path("net/network.json"), []byte("{"), 0o644))
		u.run(exitError, "gateway add --dir net")
		u.want(u.run(0, "roster show --dir net"), "version", 1)

		edited.Gateways, edited.CA = []string{first, "https://mine.test"}, "my own roots"
		u.check(os.WriteFile(u.path("net/network.json"), edited.Encode(), 0o644))
		second := u.run(0, "gateway add --dir net")["url"].(string)
		u.wantListed(first, "https://mine.test", second)
		u.run(0, "gateway url --dir net --node gateway-0 https://proxy.test")
		if ca := u.wantListed("https://proxy.test", "https://mine.test", second).CA; ca != edited.CA {
			t.Errorf("ca became %q", ca)
		}

		// A proxy stays listed for as long as a gateway is behind it.
		u.run(0, "gateway url --dir net --node gateway-1 https://proxy.test")
		u.wantListed("https://proxy.test", "https://mine.test")
		u.run(0, "gateway url --dir net --node gateway-0 https://other.test")
		u.wantListed("https://proxy.test", "https://mine.test", "https://other.test")
	})
}

func TestARemovedGatewayIsShutOutAndTheOthersServe(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--replicas 1 --gateways 3")
		urls := u.publicFile().Gateways
		u.spend(0, 1, 1, "--gateway "+urls[0])
		u.run(exitError, "gateway remove --dir net --node certifier-0")

		// One that is running stops, and to remove it again changes nothing.
		for range 2 {
			u.want(u.run(0, "gateway remove --dir net --node gateway-0"), "removed", "gateway-0")
		}
		u.want(u.run(0, "roster show --dir net"), "version", 2)
		u.wantListed(urls[1], urls[2])
		up.await("gateway-0 was moved, replaced or removed")
		u.spend(0, 2, 1, "--gateway "+urls[2])
		if u.node("gateway-0") != nil || u.targets()["gateway-0"] != "" {
			t.Error("status or the targets still list gateway-0")
		}

		// One that was down does not get back in from a copy of its folder.
		u.halt("gateway-1", syscall.SIGTERM)
		u.check(os.CopyFS(u.path("copy"), os.DirFS(u.path("net/gateway-1"))))
		u.check(os.Chmod(u.path("copy/node.key"), 0o600))
		u.run(exitError, "gateway remove --dir net --node gateway-2") // the only one running
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.start("node copy")
		u.eventually("the copy to be refused", func() bool {
			log, _ := os.ReadFile(u.path("copy/log")) // it may not exist yet
			return strings.Contains(string(log), "peer is unreachable")
		})
		u.run(exitError, "lookup NET --state-id %s --timeout 2s --gateway %s", hash(3), urls[1])

		added := u.run(0, "gateway add --dir net")
		u.want(added, "name", "gateway-3")
		u.wantListed(urls[2], added["url"].(string))
		u.spend(0, 4, 1, "--gateway "+added["url"].(string))

		up.interrupt()
		u.start("up --dir net").await("ready")
		u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
		u.spend(0, 5, 1, "")
	})
}

func TestRemovingAGatewayOnManyMachines(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("--gateways 3")
		urls := u.publicFile().Gateways
		operator := u.load("net/operator")
		removed := operator.Roster.Gateways()[0]
		folder := setup.NewProvisioner(operator).Path(removed)
		loot := u.newForger("far/" + folder)
		if answered := loot.show(&loot.View.Chain); answered != len(loot.Roster.Servers()) {
			t.Fatalf("only %d nodes answer a gateway", answered)
		}

		remove := u.start("gateway remove --dir net --node gateway-0")
		if code := remove.wait(); code != 0 || !strings.Contains(remove.Stdout.String(), "which clients still use") {
			t.Fatalf("it exited with %d, or did not say that another gateway shares a name with the certificate", code)
		}
		u.eventually("every node to refuse its key", func() bool { return loot.show(&loot.View.Chain) == 0 })
		u.awaitShutOut("far/" + folder)
		u.writeText("far/"+folder+"/"+config.LeaveFile, "")
		u.eventually("it to stop", func() bool { return !pidfile.Held(loot.Path(config.PIDFile)) })
		u.wantRetired("far/" + folder)
		u.run(exitError, "gateway renew --dir net --node gateway-0")

		// Its URL is in no copy, not even in those that are written later.
		u.start("gateway add --dir net --host localhost").await("wrote")
		copies, _ := filepath.Glob(u.path("net/[l1]*/*/network.json"))
		machines, _ := filepath.Glob(u.path("net/[l1]*/network.json"))
		if len(copies) != len(operator.Roster.Servers()) || len(machines) != 2 {
			t.Fatalf("the copies are %v and %v", copies, machines)
		}
		for _, path := range slices.Concat(copies, machines, []string{u.path("net/network.json")}) {
			network, err := proof.LoadNetwork(path)
			u.check(err)
			if len(network.Gateways) != 3 || !slices.Equal(network.Gateways[:2], urls[1:]) {
				t.Errorf("%s lists %v", path, network.Gateways)
			}
		}
		u.spend(0, 1, 1, "--gateway "+urls[2])
	})
}
