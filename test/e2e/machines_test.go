package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/test/testnet"
)

// fleet is a network whose nodes are all run by their machines' services.
type fleet struct {
	*network
	base     int
	services map[int]*testnet.Job
}

func newFleet(t *testing.T) *fleet {
	inParallel(t)
	bare, base := testnet.Prepare(t, testnet.Config{Binary: binary, Dir: t.TempDir()})
	f := &fleet{&network{bare, t}, base, map[int]*testnet.Job{}}
	t.Cleanup(func() {
		for machine := range f.services {
			f.halt(machine)
		}
	})
	f.ask(exitDone, "keygen", "--out", f.Path("owner.key"))
	return f
}

func hostOf(machine int) string { return fmt.Sprint("127.0.0.", 10+machine) }

func (f *fleet) home(machine int) string { return f.Path(fmt.Sprint("machine", machine)) }

// join returns a machine's line. It has ports for five nodes.
func (f *fleet) join(machine int, flags ...string) string {
	f.t.Helper()
	first := f.base + 17*machine
	flags = append(flags, "--dir", f.home(machine), "--host", hostOf(machine), "--ports", fmt.Sprintf("%d-%d", first, first+16))
	return f.ask(exitDone, append([]string{"join"}, flags...)...).text("line")
}

func (f *fleet) run(machine int) { f.services[machine] = f.Go("node", f.home(machine)) }

func (f *fleet) halt(machine int) {
	if out := f.services[machine].Interrupt(); f.t.Failed() {
		f.t.Logf("machine %d:\n%s", machine, out.Stderr)
	}
	delete(f.services, machine)
}

func (f *fleet) operate(code int, args ...string) answer {
	f.t.Helper()
	return f.ask(code, append(args, "--dir", f.Folder())...)
}

func (f *fleet) awaitAll() {
	f.t.Helper()
	f.Await("every node to be ready", func() bool {
		return f.Run("status", "--network", f.File(), "--require", "all", "--timeout", "2s").Code == exitDone
	})
}

// deploy makes a network of four sites from its machines' lines, and returns its first token.
func (f *fleet) deploy(initFlags ...string) string { return f.launch(f.create(initFlags...)) }

// create is the first half of deploy, after which no machine runs yet. It returns init's answer.
func (f *fleet) create(initFlags ...string) answer {
	var lines []string
	for machine := range 4 {
		lines = append(lines, f.join(machine, "--site", fmt.Sprint("site", machine)))
	}
	f.must(os.WriteFile(f.Path("machines.txt"), []byte(strings.Join(lines, "\n")), 0o644))
	return f.operate(exitDone, append([]string{"init", "--hosts", f.Path("machines.txt"), "--archive", f.Path("archive")}, initFlags...)...).is("folders", "map[]")
}

// launch is the second half.
func (f *fleet) launch(made answer) string {
	for machine := range 4 {
		f.ask(exitDone, "join", made.text("invitation"), "--dir", f.home(machine)).is("listed", true)
		shares, _ := filepath.Glob(filepath.Join(f.Folder(), "*.share"))
		for _, share := range shares {
			f.must(os.Link(share, filepath.Join(f.home(machine), filepath.Base(share))))
		}
		f.run(machine)
	}
	f.awaitAll()
	return f.operate(exitDone, "token", "add", "first").text("token")
}

// holder returns the machine that has a node's folder.
func (f *fleet) holder(name string) (machine int, dir string) {
	f.t.Helper()
	for machine := range 5 {
		if dir := filepath.Join(f.home(machine), name); config.Exists(dir) {
			return machine, dir
		}
	}
	f.t.Fatalf("no machine holds %s", name)
	return 0, ""
}

// honours reports whether a gateway takes a token.
func (f *fleet) honours(gateway int, token string) bool {
	var network struct{ Gateways []string }
	data, err := os.ReadFile(f.File())
	f.must(err)
	f.must(json.Unmarshal(data, &network))
	out := f.startSpend("a state", 1, "--token", token, "--gateway", network.Gateways[gateway], "--timeout", "5s").Wait()
	return out.Code == exitDone
}

func TestANetworkOfJoinedMachinesNeedsNoSecretCopied(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first := f.deploy()
		f.must(filepath.WalkDir(f.Folder(), func(path string, _ fs.DirEntry, err error) error {
			data, _ := os.ReadFile(path)
			if own := []string{"node.key", "ca.key"}; strings.Contains(string(data), "PRIVATE KEY") &&
				(filepath.Base(filepath.Dir(path)) != "operator" || !slices.Contains(own, filepath.Base(path))) {
				t.Errorf("%s is a private key", path)
			}
			return err
		}))
		for gateway := range 4 {
			f.Await(fmt.Sprint("gateway ", gateway, " to take the first token"), func() bool { return f.honours(gateway, first) })
		}

		// A machine that is down gets the tokens from the others, with the operator's folder gone.
		down, _ := f.holder("gateway-2")
		f.halt(down)
		second := f.operate(exitDone, "token", "add", "second").text("token")
		f.operate(exitDone, "token", "revoke", "first")
		f.must(os.Rename(filepath.Join(f.Folder(), "operator"), f.Path("offline")))
		f.run(down)
		f.Await("the gateway that was down to take the second token", func() bool { return f.honours(2, second) })
		if f.honours(2, first) {
			t.Error("a revoked token works")
		}

		// A backup has no tokens, so an operator's folder from one must not send the gateways an empty list.
		f.ask(exitDone, "backup", f.Path("offline"), "--with-keys", "--out", f.Path("operator.backup"))
		f.ask(exitDone, "restore", filepath.Join(f.Folder(), "operator"), "--from", f.Path("operator.backup"))
		f.operate(exitDone, "token", "add", "third")
		if tokens := f.operate(exitDone, "token", "list").list("tokens"); len(tokens) != 2 {
			t.Errorf("want the second and third tokens: %v", tokens)
		}

		// A fifth machine joins, and is given a gateway, whose certificate is then renewed.
		line := f.join(4, filepath.Join(f.Folder(), "invitation.json"), "--site", "site0", "--roles", "gateway")
		f.run(4)
		f.operate(exitUsage, "machine", "add", line[:len(line)-3]).fails("cut short")
		f.operate(exitDone, "machine", "add", line)
		f.operate(exitDone, "gateway", "add", "--host", hostOf(4)).is("name", "gateway-4")
		f.Await("the new gateway to take the second token", func() bool { return f.honours(4, second) })
		f.operate(exitDone, "gateway", "renew", "--node", "gateway-4", "--name", "api.example.org").is("names", "[api.example.org "+hostOf(4)+"]")
		f.operate(exitError, "machine", "remove", hostOf(4)).fails("still runs gateway-4")
		f.operate(exitDone, "gateway", "remove", "--node", "gateway-4")
		f.Await("its folder to be set aside", func() bool { return !config.Exists(filepath.Join(f.home(4), "gateway-4")) })
		f.operate(exitDone, "machine", "remove", hostOf(4))

		// One node is backed up, stopped and restored, while its machine goes on.
		machine, dir := f.holder("aggregator-0-1")
		f.ask(exitDone, "backup", dir, "--out", f.Path("replica.backup"))
		f.ask(exitDone, "machine", "stop", "aggregator-0-1", "--dir", f.home(machine))
		f.ask(exitDone, "restore", dir, "--from", f.Path("replica.backup"), "--replace")
		f.ask(exitDone, "machine", "start", "aggregator-0-1", "--dir", f.home(machine))
		f.awaitAll()
		f.ask(exitDone, "status", "--network", f.home(machine))
		for _, row := range f.operate(exitDone, "machine", "list").list("machines") {
			row.is("answers", true, "problems", "[]")
		}
	})
}

func TestJoinedMachinesStartFromAnImportedList(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		owner := f.ask(exitDone, "keygen", "--out", f.Path("former.key")).text("public_key")
		spend := strings.Join([]string{owner, hash(1), hash(2)}, ",")
		f.must(os.WriteFile(f.Path("spent.csv"), []byte("owner,source,payload\n"+spend+"\n"), 0o644))
		token := f.deploy("--import", f.Path("spent.csv"), "--expect-states", "1", "--expect-spend", spend)
		f.Await("a gateway to take the token", func() bool { return f.honours(0, token) })
		f.spend(exitConflict, 1, 3, "--key", f.Path("former.key"), "--token", token)
	})
}

func TestARestoredOperatorBringsBackNoRevokedToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, home := f.deploy(), filepath.Join(f.Folder(), "operator")
		f.ask(exitDone, "backup", home, "--with-keys", "--out", f.Path("operator.backup"))
		f.halt(0)
		f.operate(exitDone, "token", "revoke", "first")
		for machine := 1; machine < 4; machine++ {
			f.halt(machine)
		}
		f.run(0) // which alone has missed the revocation
		f.must(os.RemoveAll(home))
		f.ask(exitDone, "restore", home, "--from", f.Path("operator.backup"))
		f.Await("that machine to answer", func() bool {
			return strings.Contains(f.Run("machine", "list", "--dir", f.Folder(), "--json").Stdout, `"answers":true`)
		})
		for _, name := range []string{"second", "third"} {
			f.Run("token", "add", name, "--dir", f.Folder())
		}
		for machine := 1; machine < 4; machine++ {
			f.run(machine)
		}
		f.awaitAll()
		last := f.operate(exitDone, "token", "add", "last").text("token")
		f.Await("a gateway to take the last token", func() bool { return f.honours(1, last) })
		if f.honours(1, first) {
			t.Error("a revoked token works")
		}
	})
}

func TestARotationFromABackupBringsBackNoRevokedToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, home := f.deploy(), filepath.Join(f.Folder(), "operator")
		tokens := filepath.Join(home, config.TokensFile)
		old, err := os.ReadFile(tokens)
		f.must(err)
		f.ask(exitDone, "backup", home, "--with-keys", "--out", f.Path("operator.backup"))
		f.operate(exitDone, "token", "revoke", "first")
		f.must(os.RemoveAll(home))
		f.ask(exitDone, "restore", home, "--from", f.Path("operator.backup"))
		f.must(os.WriteFile(tokens, old, 0o600)) // as from a backup that is older than the machines' joining

		rotation := f.Go("operator", "rotate", "--dir", f.Folder())
		f.Await("the rotation", func() bool {
			if trust, err := os.ReadFile(filepath.Join(home, config.TrustFile)); err == nil {
				for machine := range 4 {
					f.must(config.WriteFile(filepath.Join(f.home(machine), config.TrustFile), trust, 0o644))
				}
			}
			return rotation.Done()
		})
		if out := rotation.Wait(); out.Code != exitDone || !strings.Contains(out.Stdout+out.Stderr, "a former key signed") {
			t.Errorf("%+v", out)
		}
		f.operate(exitError, "token", "add", "second").fails("a former key signed")
		_, gateway := f.holder("gateway-0")
		f.ask(exitDone, "token", "list", "--dir", gateway).is("tokens", "[]")

		present, err := os.ReadFile(filepath.Join(gateway, config.TokensFile))
		f.must(errors.Join(err, os.WriteFile(tokens, present, 0o600)))
		f.operate(exitDone, "token", "publish")
		f.operate(exitDone, "gateway", "renew", "--node", "gateway-0")
		second := f.operate(exitDone, "token", "add", "second").text("token")
		f.Await("a gateway to take the second token", func() bool { return f.honours(0, second) })
		if f.honours(0, first) {
			t.Error("a revoked token works")
		}
	})
}

func TestAMachineWithCopiedFoldersJoinsLater(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.must(os.WriteFile(f.Path("hosts.txt"), []byte(hostOf(0)+"\n"+hostOf(1)+"\n"+hostOf(2)+"\n"), 0o644))
		f.operate(exitDone, "init", "--hosts", f.Path("hosts.txt"), "--archive", "none", "--base-port", fmt.Sprint(f.base+34))
		token := f.operate(exitDone, "token", "add", "first").text("token")
		for machine := range 3 {
			f.must(os.Rename(filepath.Join(f.Folder(), hostOf(machine)), f.home(machine)))
			f.run(machine)
		}
		f.awaitAll()
		f.spend(exitDone, 1, 1, "--token", token)

		f.ask(exitUsage, "join", "--dir", f.home(1), "--host", hostOf(2)).fails("its nodes' host")
		line := f.join(1)
		f.halt(1)
		f.run(1)
		f.awaitAll()
		f.operate(exitDone, "machine", "add", line)
		held, err := config.NodeDirs(f.home(1))
		f.must(err)
		f.Await("its service to report the nodes that it held", func() bool {
			row := f.operate(exitDone, "machine", "list").list("machines")[0]
			return len(row.keys["nodes"].([]any)) == len(held) && len(row.keys["running"].([]any)) == len(held) && row.text("problems") == "[]"
		})
		f.spend(exitConflict, 1, 2, "--token", token)
		f.operate(exitDone, "token", "revoke", "first")
		gateways, _ := filepath.Glob(filepath.Join(f.home(1), "gateway-*"))
		f.ask(exitDone, "token", "list", "--dir", gateways[0]).is("tokens", "[]")
	})
}

func TestAMachinesServiceOutlastsAnUpgradeAndStagesForItsLaterNodes(t *testing.T) {
	n, next := startToUpgrade(t, "--spares", "2")
	staged, unstaged := n.Nodes("machine-spare-0")[0], n.Nodes("machine-spare-1")[0]
	n.stage(next, slices.DeleteFunc(n.Nodes(""), func(node *testnet.Node) bool { return node == unstaged })...)
	release := n.upgrade(exitDone, "switch")
	n.Binary = next
	n.ask(exitError, "gateway", "add", "--dir", n.Folder(), "--host", "spare-1").fails("upgrade stage")
	n.ask(exitDone, "gateway", "add", "--dir", n.Folder(), "--host", "spare-0", "--timeout", "2m")
	n.Await("the new gateway to run the new program", func() bool {
		node, _ := n.upgrade(exitDone, "status").keys["nodes"].(map[string]any)["gateway-1"].(map[string]any)
		return fmt.Sprint(node["runs"]) == release.text("program")
	})
	n.AwaitReady(staged)
}

// To make up a list of tokens could replace one that the machines have.
func TestTokensWaitForAGatewaysMachine(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		made := f.create()
		key := f.ask(exitDone, "keygen", "--out", f.Path("maker.key")).text("public_key")
		for _, command := range [][]string{{"token", "add", "early"}, {"maker", "add", "acme", key}} {
			if out := f.Run(append(command, "--dir", f.Folder())...); out.Code != exitError || !strings.Contains(out.Stderr, "start one, then run this command again") {
				t.Errorf("%v exited with %d: %s", command, out.Code, out.Stderr)
			}
		}
		f.launch(made)
		f.operate(exitDone, "token", "add", "early")
		f.operate(exitDone, "maker", "add", "acme", key)
	})
}

func TestMachinesAreListedWhileAReplacementWaits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy()
		key := f.ask(exitDone, "keygen", "--out", f.Path("new.key")).text("public_key")
		replace := f.Go("certifier", "replace", "--dir", f.Folder(), "--seat", "3", "--public-key", key)
		defer replace.Interrupt()
		f.Await("the command to wait for approvals", func() bool {
			return strings.Contains(replace.Stderr.String(), "waiting for five certifiers to approve")
		})
		f.Await("the four machines to be listed", func() bool {
			return strings.Count(f.Run("machine", "list", "--dir", f.Folder(), "--json").Stdout, `"answers":true`) == 4
		})

		for _, seat := range []int{0, 1, 2, 4, 5} {
			_, dir := f.holder(fmt.Sprint("certifier-", seat))
			f.ask(exitDone, "certifier", "approve", "--seat", "3", "--public-key", key, dir)
		}
		if out := replace.Wait(); out.Code != exitDone {
			t.Errorf("the replacement exited with %d: %s", out.Code, out.Stderr)
		}
		again := f.Run("certifier", "replace", "--dir", f.Folder(), "--seat", "3", "--public-key", key)
		if !strings.Contains(again.Stderr, "waiting for the new certifier-3 to start") {
			t.Errorf("with five approvals, it says: %s", again.Stderr)
		}
	})
}
