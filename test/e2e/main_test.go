// Package e2e tests the keelstone program as its users meet it: by its command line
// and plain HTTP. The nodes are real processes, unless a test calls simulate.
package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/quick"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

// The exit codes that scripts rely on.
const (
	exitDone = iota
	exitError
	exitUsage
	exitConflict
	exitExpired
	exitRefused
	exitUnknown
)

var binary string

func TestMain(m *testing.M) {
	if simhost.Active() { // it needs no program
		m.Run()
		return
	}
	testnet.ShareCores()
	dir, err := os.MkdirTemp("", "keelstone-e2e-")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = testnet.Build(dir)
	}
	if err != nil {
		panic(err)
	}
	quick.Only(m, quickNetworks...)
}

// simulate runs a test whose commands and nodes are goroutines on a simulated clock. Package simhost says what that cannot show.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	simhost.Test(t, cli.Run, test)
}

func inParallel(t *testing.T) {
	if !simhost.Active() { // then it has its process to itself
		t.Parallel()
	}
}

// network is a running network, with one owner's key.
type network struct {
	*testnet.Network
	t *testing.T
}

// start makes a network with no archive, unless the flags name one.
func start(t *testing.T, initFlags ...string) *network {
	return startWith(t, append([]string{"--archive", "none"}, initFlags...)...)
}

// startWith gives init no flag of its own.
func startWith(t *testing.T, initFlags ...string) *network {
	inParallel(t)
	n := &network{testnet.Start(t, testnet.Config{Binary: binary, Dir: t.TempDir(), Init: initFlags}), t}
	n.ask(exitDone, "keygen", "--out", n.Path("owner.key")).has("public_key")
	return n
}

func hash(of any) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, of))) }

// answer is what a command printed under --json.
type answer struct {
	t    *testing.T
	keys map[string]any
}

// parse requires an exit code, and exactly one JSON object.
func (n *network) parse(code int, out testnet.Output) answer {
	n.t.Helper()
	a := answer{t: n.t}
	if err := json.Unmarshal([]byte(out.Stdout), &a.keys); err != nil || out.Code != code {
		n.t.Fatalf("exit code %d, want %d; JSON error %v:\n%s%s", out.Code, code, err, out.Stdout, out.Stderr)
	}
	return a
}

func (n *network) ask(code int, args ...string) answer {
	n.t.Helper()
	return n.parse(code, n.Run(append(args, "--json")...))
}

// client runs a command that takes --network, and must succeed.
func (n *network) client(args ...string) answer {
	n.t.Helper()
	return n.ask(exitDone, append(args, "--network", n.File())...)
}

// startSpend is patient unless flags say otherwise, as the machine may be busy.
func (n *network) startSpend(source, payload any, flags ...string) *testnet.Job {
	testnet.ForgetRounds(n.Path("owner.key"))
	return n.Go(append([]string{
		"spend", "--json", "--network", n.File(), "--key", n.Path("owner.key"),
		"--source", hash(source), "--payload", hash(payload), "--timeout", n.Patience.String(),
	}, flags...)...)
}

func (n *network) spend(code int, source, payload any, flags ...string) answer {
	n.t.Helper()
	return n.parse(code, n.startSpend(source, payload, flags...).Wait())
}

// load starts a bench, and waits for its first leaves. The function that it
// returns stops it, and checks its history, which must be all the network's spends.
func (n *network) load(rate int) (check func() *promises.Report) {
	history := n.Path("history.jsonl")
	bench := n.Go("bench", "--network", n.File(), "--rate", fmt.Sprint(rate), "--duration", "20m", "--seed", "1", "--history", history, "--json")
	n.Await("the first leaves", func() bool { return n.client("status").number("leaves") > 0 })
	return func() *promises.Report {
		n.t.Helper()
		n.parse(exitDone, bench.Interrupt()).is("wrong", 0, "expired", 0)
		return n.checkAll(history)
	}
}

// checkAll judges a history of all the network's spends. The rules that are known to be broken fail it only with STRICT=1.
func (n *network) checkAll(history string, losses ...promises.Loss) *promises.Report {
	n.t.Helper()
	report := n.Check(promises.Options{Complete: true, AllowKnown: !known.Strict(), Losses: losses}, history)
	if len(report.Known) > 0 {
		n.t.Logf("EXPECTED TO FAIL, %s: %v", n.t.Name(), report.Known)
	}
	return report
}

func (a answer) has(keys ...string) answer {
	a.t.Helper()
	for _, key := range keys {
		if _, ok := a.keys[key]; !ok {
			a.t.Errorf("no key %q in %v", key, a.keys)
		}
	}
	return a
}

// is takes keys and the values that they must have, in turns.
func (a answer) is(pairs ...any) answer {
	a.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		key := pairs[i].(string)
		if got := a.has(key).keys[key]; fmt.Sprint(got) != fmt.Sprint(pairs[i+1]) {
			a.t.Errorf("%s is %v, want %v, in %v", key, got, pairs[i+1], a.keys)
		}
	}
	return a
}

func (a answer) text(key string) string { return fmt.Sprint(a.keys[key]) }

func (a answer) number(key string) uint64 {
	a.t.Helper()
	n, ok := a.keys[key].(float64)
	if !ok {
		a.t.Fatalf("%s is not a number in %v", key, a.keys)
	}
	return uint64(n)
}

func (a answer) list(key string) (items []answer) {
	a.t.Helper()
	list, _ := a.keys[key].([]any)
	if len(list) == 0 {
		a.t.Fatalf("%s is not a list with items in %v", key, a.keys)
	}
	for _, item := range list {
		keys, _ := item.(map[string]any)
		items = append(items, answer{a.t, keys})
	}
	return items
}
