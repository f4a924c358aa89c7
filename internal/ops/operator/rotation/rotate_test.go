package rotation

import (
	"slices"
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

func TestARotationInstallsAPendingGatewayBeforeItRenewsItsCertificate(t *testing.T) {
	host := setup.Host{Name: "a.test"}
	o := newNetworkFolder(t, setup.Options{Gateways: 1, Hosts: []setup.Host{host}})
	d := o.NewDraft("add a gateway")
	d.Joining, d.ClientNames["gateway-1"] = []roster.Node{roster.NewNode(roster.Gateway, 0, 1)}, host.ClientNames()
	d.Network.Gateways = append(slices.Clone(d.Network.Gateways), d.Provisioner.ClientURL(host.Name))
	check(t, d.Enlist([]setup.Host{host}))
	check(t, o.Commit(d))

	check(t, stageKeys(t.Context(), o))
	check(t, switchKeys(o))
	check(t, handOut(t.Context(), o))
	check(t, o.Install(t.Context(), d.Joining[0]))
	folder, err := config.Load(o.FolderOf(d.Joining[0]))
	check(t, err)
	if folder.OperatorKey != o.OperatorKey || setup.NeedsCertificate(folder.Dir, o.Network.CA) {
		t.Fatal("the new gateway has the old keys")
	}
}

func TestARotationFillsTheGapsThatOthersLeftAmongCheckers(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	own.Put(withKeys([]roster.Node{roster.NewNode(roster.Checker, 3, 2)})[0])
	f := &findings{own: own, rosters: []*roster.Roster{own}, genesis: proof.EvenCut(1)}
	f.latest.Cut = f.genesis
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

func TestARotationWaitsForRemovedNodesOnceTheOthersHaveTheNewKey(t *testing.T) {
	for _, removed := range withKeys([]roster.Node{roster.NewNode(roster.Gateway, 0, 1), roster.NewNode(roster.Checker, 3, 0)}) {
		own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
		own.Put(removed)
		thiefs := own.Next()
		thiefs.Remove(removed.Name)
		f := &findings{own: own, answered: map[string]bool{}, down: map[string]bool{removed.Name: true}}
		var p patience
		if p.awaited(f, 0) == "" {
			t.Fatal("it waits for no node to take the key")
		}
		for _, n := range thiefs.Servers() {
			f.answered[n.Name] = n.Name != removed.Name
		}
		f.certifiers, f.bearers = slices.Repeat(testimony{thiefs}, roster.Seats), roster.Seats
		for _, since := range []time.Duration{0, startPatience} {
			if awaited := p.awaited(f, time.Hour+since); !strings.Contains(awaited, removed.Name) {
				t.Errorf("%v after the others took the key, it waits for %q, and not for %s", since, awaited, removed.Name)
			}
		}
		if awaited := p.awaited(f, time.Hour+startPatience+time.Second); awaited != "" {
			t.Errorf("it still waits for %s", awaited)
		}
	}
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
	f := &findings{own: cast.Roster, answered: map[string]bool{}, bearers: 4}
	for _, n := range cast.Roster.Servers() {
		f.answered[n.Name] = true
	}
	for range roster.Seats {
		f.certifiers = append(f.certifiers, cast.Roster)
	}
	if f.awaited(true, nil) == "" {
		t.Fatal("it would judge which restarts have happened by four certifiers' rounds")
	}
}

func TestARotationWaitsForTheReplicasOfASplitThatAThiefCalledOff(t *testing.T) {
	own := &roster.Roster{Version: 2, Nodes: withKeys(roster.Members(2, 3, 1))}
	own.Splits = []roster.Split{{Parent: 0, Shard: 1, First: 128}}
	thiefs := own.Next()
	thiefs.Cancelled = []uint16{1}
	thiefs.SettleCancellations(nil)
	f := &findings{own: own, answered: map[string]bool{}, down: map[string]bool{}, bearers: roster.Seats}
	var answers []heldRoster
	for _, n := range own.Servers() {
		if _, listed := thiefs.Node(n.Name); listed {
			f.answered[n.Name], answers = true, append(answers, heldRoster{thiefs, n, true})
		} else {
			f.down[n.Name] = true
		}
	}
	f.weigh(answers)
	if awaited := f.awaited(true, nil); !strings.Contains(awaited, "aggregator-1-0") {
		t.Errorf("it waits for %q", awaited)
	}
	if awaited := f.awaited(false, nil); awaited != "" {
		t.Errorf("with its patience gone, it still waits for %s", awaited)
	}
}
