package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEachCommandPrintsItsKeys(t *testing.T) {
	n := start(t, "--leaves", "1000", "--seed", "7")
	twin := n.ask(exitDone, "init", "--dir", n.Path("twin"), "--leaves", "1000", "--seed", "7").is("leaves", 1000)

	spent := n.spend(exitDone, "voucher", "bob", "--out", n.Path("spend")).is("outcome", "certified", "payload", hash("bob")).has("reason")
	id, round := spent.text("state_id"), spent.text("round")
	status := n.client("status").is("leaves", 1001)
	var names []string
	for _, node := range status.list("nodes") {
		names = append(names, node.has("up", "ready", "leader").text("name"))
	}
	if len(names) != 11 || !slices.Contains(names, "certifier-6") || !slices.Contains(names, "aggregator-0-2") || !slices.Contains(names, "gateway-0") {
		t.Errorf("the nodes are %v", names)
	}
	if status.number("round") < spent.number("round") {
		t.Errorf("status shows round %d, after a spend in round %s", status.number("round"), round)
	}

	span := []any{"from", 0, "to", round, "from_root", twin.text("root"), "to_root", status.text("root")}
	n.client("audit", "--from", "0", "--to", round).is(span...).is("inserted", 1)
	printed := map[string]answer{
		"spend":       spent,
		"consistency": n.client("consistency", "--from", "0", "--to", round, "--out", n.Path("consistency")).is(span...),
		"spent": n.client("lookup", "--state-id", "0x"+strings.ToUpper(id), "--out", n.Path("spent")).
			is("outcome", "spent", "state_id", id, "payload", hash("bob"), "round", round).has("as_of_round"),
		"unspent": n.client("lookup", "--state-id", hash("nothing"), "--out", n.Path("unspent")).
			is("outcome", "unspent", "state_id", hash("nothing"), "payload", nil, "round", nil).has("as_of_round"),
	}

	bench := n.client("bench", "--rate", "50", "--duration", "2s", "--seed", "1", "--connections", "4", "--call-share", "0.5", "--timeout", "1m").
		is("certified", 100, "expired", 0, "refused", 0, "unknown", 0, "wrong", 0).has("rate", "p50_ms", "p99_ms", "max_ms")
	bench.is("offered", 100+bench.number("conflicts")).list("minutes")[0].has("p99_ms")

	for _, node := range n.Nodes("") {
		for _, name := range []string{"pid", "log"} {
			if _, err := os.Stat(filepath.Join(node.Dir, name)); err != nil {
				t.Error(err)
			}
		}
		node.Stop()
		if _, err := os.Stat(filepath.Join(node.Dir, "pid")); err == nil {
			t.Errorf("%s left its pid file", node.Name)
		}
	}
	for file, want := range printed {
		verified := n.client("verify", n.Path(file))
		for key, value := range want.keys {
			verified.is(key, value)
		}
	}
}

func TestMistakesExitWithOneOrTwo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t)
		n.spend(exitDone, "voucher", "bob", "--out", n.Path("proof"))
		n.ask(exitDone, "init", "--dir", n.Path("other"))
		proof, err := os.ReadFile(n.Path("proof"))
		if err != nil {
			t.Fatal(err)
		}
		for name, content := range map[string][]byte{
			"altered": bytes.ReplaceAll(proof, []byte(hash("bob")), []byte(hash("mallory"))), "cut": proof[:len(proof)/2], "empty": nil,
		} {
			if err := os.WriteFile(n.Path(name), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		words := strings.NewReplacer("NET", "--network "+n.File(), "DIR", n.Dir, "HASH", hash(1))
		for line, code := range map[string]int{
			"verify NET DIR/altered":                                 exitError,
			"verify NET DIR/cut":                                     exitError,
			"verify NET DIR/empty":                                   exitError,
			"verify --network DIR/other/network.json DIR/proof":      exitError,
			"consistency NET --from 0 --to 99999999":                 exitError,
			"audit NET --from 0 --to 99999999":                       exitError,
			"status --network DIR/proof":                             exitError,
			"init --dir DIR/net":                                     exitError,
			"keygen --out DIR/owner.key":                             exitError,
			"node DIR/net/certifier-0":                               exitError,
			"spend NET --key DIR/proof --source HASH --payload HASH": exitError,

			"spend NET --key DIR/owner.key --source HASH":                 exitUsage,
			"spend NET --key DIR/owner.key --source HASH --payload HASH0": exitUsage,
			"lookup NET --state-id xyz":                                   exitUsage,
			"consistency NET --from 2 --to 1":                             exitUsage,
			"bench NET --rate -1 --duration 1s":                           exitUsage,
			"bench NET --rate 1 --duration 1s --call-share 2":             exitUsage,
			"verify NET":       exitUsage,
			"status NET --odd": exitUsage,
			"odd":              exitUsage,
		} {
			if out := n.Run(strings.Fields(words.Replace(line))...); out.Code != code || out.Stderr == "" {
				t.Errorf("%s: exit code %d, want %d, with the message %q", line, out.Code, code, out.Stderr)
			}
		}
		for _, command := range strings.Fields("demo init up node status keygen spend lookup consistency audit verify bench") {
			if _, example, _ := strings.Cut(n.MustRun(command, "--help").Stdout, "Examples:"); !strings.Contains(example, "keelstone "+command) {
				t.Errorf("%s --help has no example", command)
			}
		}
		n.spend(exitDone, "voucher", "bob")
		n.client("status").is("leaves", 1)
	})
}
