package rotation

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

func TestARotationFillsTheGapsThatOthersLeftAmongCheckers(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	own.Put(withKeys([]roster.Node{roster.NewNode(roster.Checker, 3, 2)})[0])
	f := &findings{own: own, held: own, genesis: proof.EvenCut(1)}
	f.seen.Latest.Cut = f.genesis
	next := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
	check(t, next.Check())
	if serving := next.ServingCheckers(3); len(serving) != 1 || serving[0].Index != 2 {
		t.Fatalf("seat 3 has the checkers %v", serving)
	}
}

func TestAFolderFromBeforeARotationRenewsNoCertificate(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1, Hosts: []setup.Host{{Name: "a.test"}}})
	check(t, config.WriteJSON(o.Path(config.TrustFile), o.Trust.Next(proof.PublicKey(unheldKey()))))
	check(t, switchKeys(o))
	if _, _, err := o.RenewGateway(roster.GatewayName(0), nil); err == nil {
		t.Fatal("the replaced authority has signed")
	}
}

func TestARotationWaitsForRemovedNodesOnceTheCertifiersHaveTheNewKey(t *testing.T) {
	for _, removed := range withKeys([]roster.Node{roster.NewNode(roster.Gateway, 0, 1), roster.NewNode(roster.Checker, 3, 0)}) {
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
		own.Put(removed)
		thiefs := own.Next()
		thiefs.Remove(removed.Name)
		f := findingsOf(own, thiefs)
		f.answered[removed.Name] = false
		for _, since := range []time.Duration{0, startPatience} {
			if awaited := f.awaited(since, false); !strings.Contains(awaited, removed.Name) {
				t.Errorf("%v after the certifiers took the key, it waits for %q, and not for %s", since, awaited, removed.Name)
			}
		}
		if awaited := f.awaited(startPatience+time.Second, false); awaited != "" {
			t.Errorf("it still waits for %s", awaited)
		}
	}
}

// findingsOf returns those of a network at its genesis, in which all the nodes of held answer.
func findingsOf(own, held *roster.Roster) *findings {
	f := &findings{own: own, held: held, answered: map[string]bool{}, genesis: proof.EvenCut(len(own.Shards()) - len(own.Splits))}
	f.seen.Latest.Cut = f.genesis
	for _, n := range held.Servers() {
		f.answered[n.Name] = true
		if n.Role == roster.Certifier {
			f.seen.Running = append(f.seen.Running, n.Name)
		}
	}
	return f
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newNetworkFolder opens the operator's folder of a network that does not run.
func newNetworkFolder(t *testing.T, options setup.Options) *operator.Operator {
	t.Helper()
	options.Dir, options.BasePort, options.Shards, options.Replicas, options.Round = t.TempDir(), 9000, 1, 1, time.Second
	options.Archive = t.TempDir()
	_, err := setup.Init(t.Context(), options)
	check(t, err)
	o, err := operator.Open(options.Dir)
	check(t, err)
	t.Cleanup(func() { check(t, o.Close()) })
	return o
}

func TestARotationWaitsForFiveCertifiersRounds(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	f := findingsOf(cast.Roster, cast.Roster)
	if f.seen.Running = f.seen.Running[:4]; f.awaited(time.Hour, true) == "" {
		t.Fatal("it would judge which restarts have happened by four certifiers' rounds")
	}
}

func TestARotationWaitsForTheReplicasOfASplitThatAThiefCalledOff(t *testing.T) {
	own := &roster.Roster{Version: 2, Nodes: withKeys(roster.Members(2, 3, 1))}
	own.Splits = []roster.Split{{Parent: 0, Shard: 1, First: 128}}
	thiefs := own.Next()
	thiefs.Cancelled = []uint16{1}
	thiefs.SettleCancellations(nil)
	f := findingsOf(own, thiefs)
	if awaited := f.awaited(0, false); !strings.Contains(awaited, "aggregator-1-0") {
		t.Errorf("it waits for %q", awaited)
	}
	if awaited := f.awaited(time.Hour, false); awaited != "" {
		t.Errorf("with its patience gone, it still waits for %s", awaited)
	}
}
