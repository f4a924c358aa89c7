package machine

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/internal/sys/process"
	"keelstone.example/keelstone/proof"
)

// idle stands for a node's process, which runs until its input is closed or it is killed.
type idle struct {
	ended chan struct{}
	end   func()
}

func (p idle) Signal(s os.Signal) {
	if s == os.Kill {
		p.end()
	}
}
func (p idle) CloseInput() { p.end() }
func (p idle) Wait() process.Exit {
	<-p.ended
	return process.Exit{}
}

// bench is the one spare machine of a network that does not run. The test plays the seats.
type bench struct {
	*testing.T
	operator *config.Folder
	key      ed25519.PrivateKey
	nodes    *nodes
	rosters  *rosters
	lacking  []string // replicas that have not caught up
	started  int
	last     idle // the process that was started last
}

func (b *bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newBench(t *testing.T) *bench {
	b, dir := &bench{T: t}, t.TempDir()
	var err error
	b.operator, err = setup.Init(t.Context(), setup.Options{Dir: dir, BasePort: 7400, Shards: 1, Round: time.Second, Spares: 1})
	b.must(err)
	b.key, err = b.operator.Key()
	b.must(err)
	own, err := joining.Open(filepath.Join(dir, "spare-0"))
	b.must(err)
	f, err := config.Load(own.Dir)
	b.must(err)
	start := process.Start
	process.Start = func(*exec.Cmd) (process.Process, error) {
		b.started++
		ended := make(chan struct{})
		b.last = idle{ended, sync.OnceFunc(func() { close(ended) })}
		return b.last, nil
	}
	log := slog.New(slog.DiscardHandler)
	b.rosters = newRosters(f, log, func() {})
	b.nodes = &nodes{own: own, log: log, supplies: newSupplies(own, b.rosters, log, func() {})}
	b.nodes.processes = supervisor.NewRestarter(t.Context(), supervisor.Options{Report: func(line string) { t.Log(line) }})
	t.Cleanup(func() {
		b.nodes.processes.StopAll()
		process.Start = start
	})
	return b
}

func (b *bench) tend() *wire.MachineReport { return b.nodes.tend(b.rosters.folder()) }

// publish gives the machine the next roster.
func (b *bench) publish(edit func(next *roster.Roster)) {
	b.Helper()
	f := new(*b.rosters.folder())
	next := f.Roster.Next()
	edit(next)
	signed, err := next.Sign(f.Network.ID, b.key)
	b.must(err)
	f.Roster, f.SignedRoster, f.View = next, signed, roster.Unchained(next, signed)
	b.rosters.adopt(f)
}

// place puts a name on the machine, under the first key that it offers.
func (b *bench) place(name string) (n roster.Node) {
	b.Helper()
	offer := b.tend().Offers[0]
	b.must(b.rosters.current().CheckOffer(b.operator.Network.ID, offer))
	b.publish(func(next *roster.Roster) {
		var err error
		n, _ = roster.ParseName(name)
		n, err = next.Place(n, offer)
		b.must(err)
		next.Reinstate(n)
	})
	return n
}

func (b *bench) giveAway(name string) {
	b.publish(func(next *roster.Roster) {
		key := config.PublicKey(config.NewKey())
		next.Rekey(name, key[:])
	})
}

func (b *bench) wantRunning(names ...string) {
	b.Helper()
	if report := b.tend(); !slices.Equal(report.Running, names) || report.Problems != nil {
		b.Fatalf("want %v: %+v", names, report)
	}
}

// sweep returns the retired folders that stay.
func (b *bench) sweep() int {
	b.Helper()
	hasData := func(_ context.Context, n roster.Node) bool { return !slices.Contains(b.lacking, n.Name) }
	s := &sweeper{own: b.nodes.own, log: b.nodes.log, hasData: hasData}
	for range 2 { // the first only notes the time
		b.must(s.sweep(b.Context(), b.rosters.folder, new(sync.Mutex)))
	}
	retired, err := retiredFolders(b.nodes.own.Dir)
	b.must(err)
	return len(retired)
}

func (b *bench) store(name string) {
	b.must(os.WriteFile(filepath.Join(b.nodes.own.Dir, name, config.DataDir, "leaves"), nil, 0o600))
}

func (b *bench) wantStored(name string) {
	b.Helper()
	f, err := config.Load(b.nodes.own.Path(name))
	b.must(err)
	if _, err := f.Key(); err != nil || f.Name != name || !config.Exists(f.Path(filepath.Join(config.DataDir, "leaves"))) {
		b.Fatalf("%s has lost its name, its data or its key: %v", name, err)
	}
}

func TestALearnerTakesItsPlaceWithItsData(t *testing.T) {
	for _, killedHalfway := range []bool{false, true} {
		b := newBench(t)
		learner := b.place("learner-0-1")
		b.wantRunning("learner-0-1")
		b.store("learner-0-1")
		b.publish(func(next *roster.Roster) { *next = *next.Settled() })
		dir := b.nodes.own.Path(learner.Name)
		b.must(os.WriteFile(filepath.Join(dir, config.RosterFile), b.rosters.folder().SignedRoster, 0o644)) // as its process does
		if killedHalfway {
			present, _, _ := b.nodes.folders()
			n, _ := present[0].in(b.rosters.current())
			b.must(promote(b.rosters.folder(), present[0], n))
		}
		b.wantRunning("aggregator-0-1")
		b.wantStored("aggregator-0-1")
		if b.wantRunning("aggregator-0-1"); b.started != 2 {
			t.Errorf("it was started %d times", b.started)
		}
	}
}

func TestAReplicasDataGoesOnlyOnceItIsOldAndItsShardIsWhole(t *testing.T) {
	b := newBench(t)
	b.place("aggregator-0-1")
	b.wantRunning("aggregator-0-1")
	b.giveAway("aggregator-0-1")
	b.wantRunning()
	if b.sweep() != 1 {
		t.Fatal("it went at once")
	}
	b.nodes.own.KeepRetired = 0
	if b.lacking = []string{"aggregator-0-2"}; b.sweep() != 1 {
		t.Fatal("it went while a replica lacks the data")
	}
	b.lacking = nil
	b.place("learner-0-0")
	if b.wantRunning("learner-0-0"); b.sweep() != 1 {
		t.Fatal("it went while its shard is being repaired")
	}
	b.publish(func(next *roster.Roster) { next.DropLearnerOf(0, 0) })
	b.wantRunning()
	b.nodes.own.KeepRetired = joining.DefaultKeepRetired
	if b.sweep() != 1 {
		t.Fatal("a dropped learner's folder, and no other, goes at once")
	}
	b.nodes.own.KeepRetired = 0
	b.rosters.folder().Superseded = true
	if b.sweep() != 1 {
		t.Fatal("it went while the roster may be a thief's")
	}
	if b.rosters.folder().Superseded = false; b.sweep() != 0 {
		t.Fatal("it stays")
	}
}

func TestALearnerThatHeldAPlaceUnseenIsKeptLikeAReplica(t *testing.T) {
	b := newBench(t)
	b.place("learner-0-1")
	b.wantRunning("learner-0-1")
	b.publish(func(next *roster.Roster) { *next = *next.Settled() })
	for range 2 * roster.KeptKeys {
		b.giveAway("aggregator-0-1")
	}
	if b.wantRunning(); b.sweep() != 1 {
		t.Fatal("it went at once")
	}
}

// Only a thief's roster can list a promoted key as a dropped learner's.
func TestALearnerThatKnowsOfItsPromotionIsKeptWhateverALaterRosterSays(t *testing.T) {
	b := newBench(t)
	learner := b.place("learner-0-1")
	b.wantRunning(learner.Name)
	before := b.rosters.current()
	b.publish(func(next *roster.Roster) { *next = *next.Settled() })
	b.must(os.WriteFile(b.nodes.own.Path(learner.Name+"/"+config.RosterFile), b.rosters.folder().SignedRoster, 0o644)) // as its process does
	b.publish(func(next *roster.Roster) {
		next.Nodes = before.Next().Nodes
		next.DropLearnerOf(0, 1)
	})
	if b.wantRunning(); b.sweep() != 1 {
		t.Fatal("it went at once")
	}
}

// A crash can come between a node's two writes, so that only its chain has the roster that it obeys.
func TestAFolderIsJudgedByItsChainAndNotByTheCopyOfItsRoster(t *testing.T) {
	b := newBench(t)
	learner := b.place("learner-0-1")
	b.wantRunning(learner.Name)
	b.publish(func(next *roster.Roster) { next.DropLearnerOf(0, 1) })
	restored := b.rosters.folder()
	b.publish(func(*roster.Roster) {})
	later := roster.Chain{Newest: roster.Chosen{Entry: roster.Entry{Height: 1}}, Signed: b.rosters.folder().SignedRoster}
	stored := struct {
		Version int `json:"version"`
		roster.Chain
	}{config.Version, later}
	b.must(config.WriteJSON(b.nodes.own.Path(learner.Name+"/"+config.ChainFile), stored))
	b.must(b.nodes.arrange(restored))
	if !config.Exists(b.nodes.own.Path(learner.Name)) {
		t.Fatal("a machine on an older roster set the folder aside")
	}
}

func TestAnotherNetworksFolderIsNeverDeleted(t *testing.T) {
	b, elsewhere := newBench(t), t.TempDir()
	_, err := setup.Init(t.Context(), setup.Options{Dir: elsewhere, BasePort: 7400, Shards: 2, Round: time.Second})
	b.must(err)
	b.must(os.Rename(filepath.Join(elsewhere, "aggregator-1-0"), b.nodes.own.Path("aggregator-1-0")))
	b.nodes.own.KeepRetired = 0
	if b.wantRunning(); b.sweep() != 1 {
		t.Fatal("it is gone")
	}
}

func TestANodeThatGetsItsNameBackHasItsData(t *testing.T) {
	b := newBench(t)
	n := b.place("aggregator-0-1")
	b.wantRunning(n.Name)
	b.store(n.Name)
	b.place(n.Name) // a successor on the same machine
	b.wantRunning(n.Name)
	b.publish(func(next *roster.Roster) { next.Reinstate(n) })
	b.wantRunning(n.Name)
	b.wantStored(n.Name)
}

func TestALostFolderDoesNotComeBackWithItsKey(t *testing.T) {
	b := newBench(t)
	n := b.place("aggregator-0-1")
	b.wantRunning(n.Name)
	b.nodes.processes.StopAll()
	b.must(os.RemoveAll(b.nodes.own.Path(n.Name)))
	if report := b.tend(); report.Running != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "does not have its key") {
		t.Fatalf("%+v", report)
	}
}

func TestAKeyOutlastsAFailureToWriteItsFolder(t *testing.T) {
	b := newBench(t)
	n := b.place("aggregator-0-1")
	b.must(os.WriteFile(b.nodes.own.Path(n.Name), nil, 0o600)) // in its way
	if report := b.tend(); report.Offers != nil || report.Problems == nil {
		t.Fatalf("%+v", report)
	}
	b.must(os.Remove(b.nodes.own.Path(n.Name)))
	b.wantRunning(n.Name)
}

func TestAMachineKeepsToItsOwnRolesWhateverTheRosterSays(t *testing.T) {
	b := newBench(t)
	b.place("aggregator-0-1")
	b.nodes.own.Roles = []string{"gateway"}
	if report := b.tend(); report.Running != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "runs only gateway") {
		t.Fatalf("%+v", report)
	}
}

func TestOnlyTheOperatorsLaterTokensAreTakenAndOnlyGatewaysMachinesGetThem(t *testing.T) {
	b := newBench(t)
	b.place("gateway-1")
	b.wantRunning("gateway-1")
	operator, _ := b.rosters.current().Node(roster.OperatorName)
	send := func(key ed25519.PrivateKey, serial uint64, file string) string {
		tokens, err := joining.SignTokens(b.operator, key, serial, []byte(file), joining.History{})
		b.must(err)
		b.nodes.supplies.receive(operator, tokens.Supply())
		has, _ := os.ReadFile(b.nodes.own.Path("gateway-1/" + config.TokensFile))
		return string(has)
	}
	if got := []string{send(b.key, 2, "two"), send(b.key, 1, "one"), send(config.NewKey(), 3, "forged")}; !slices.Equal(got, []string{"two", "two", "two"}) {
		t.Errorf("the gateway had %q", got)
	}
	if stock := b.nodes.supplies.receive(roster.Machine{Name: "spare-9"}.Service(), &wire.MachineSupply{}); stock != nil {
		t.Errorf("a machine with no gateway got %+v", stock)
	}
	fellow := b.rosters.current().Machines[0].Service()
	stock := b.nodes.supplies.receive(fellow, &wire.MachineSupply{Gateways: []string{"https://elsewhere.example"}})
	network, err := config.LoadNetwork(b.nodes.own.Path(config.NetworkFile))
	if b.must(err); stock.Tokens == nil || !slices.Equal(network.Gateways, b.operator.Network.Gateways) {
		t.Errorf("a machine may fetch tokens, and change nothing: %+v, %v", stock, network.Gateways)
	}

	// After a rotation, the new key's first edition replaces any number that a thief has reached.
	send(b.key, 1<<63, "a thief's")
	next := config.NewKey()
	b.operator.OperatorKey, b.rosters.folder().OperatorKey = config.PublicKey(next), config.PublicKey(next)
	if got := send(next, 1, "new"); got != "new" {
		t.Errorf("the gateway has %q", got)
	}
}

func TestAServiceThatIsStuckOffersNoPlace(t *testing.T) {
	s := new(service)
	s.tended.Store(&tended{newBench(t).tend(), time.Now().Add(-2 * stuckAfter)})
	if report := s.report(); report.Offers != nil || report.Problems == nil || s.tended.Load().report.Offers == nil {
		t.Errorf("%+v", report)
	}
}

func TestACertifierThatIsRestoredEarlyWaitsForItsMoveAndKeepsItsKey(t *testing.T) {
	b := newBench(t)
	b.must(os.Rename(filepath.Join(filepath.Dir(b.operator.Dir), "certifier-3"), b.nodes.own.Path("certifier-3")))
	b.publish(func(next *roster.Roster) {
		n, _ := next.Node("certifier-3")
		n.Address = "lost.example:7409"
		next.Put(n)
	})
	report := b.tend()
	if b.started != 0 || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "two copies") {
		t.Fatalf("%+v", report)
	}
	b.publish(func(next *roster.Roster) {
		n, _ := next.Node("certifier-3")
		n, err := next.Place(n, roster.Offer{Machine: "spare-0", Key: [32]byte(n.Key)})
		b.must(err)
		n.Instance = 5
		next.Put(n)
	})
	b.wantRunning("certifier-3")
	f, err := config.Load(b.nodes.own.Path("certifier-3"))
	b.must(err)
	if _, err := f.Key(); err != nil || f.Instance != 5 {
		t.Errorf("instance %d: %v", f.Instance, err)
	}
}

func TestANodeGetsTheMachinesOperatorFileUnlessItsOwnIsLater(t *testing.T) {
	first, second, third := proof.PublicKey{1}, proof.PublicKey{2}, proof.PublicKey{3}
	origin := config.Trust{Key: first}
	for name, c := range map[string]struct {
		machines, nodes            config.Trust
		nodesIsNewer, counts, gets bool
	}{
		"the next key":                  {machines: origin.Next(second).Next(third), nodes: origin.Next(second), nodesIsNewer: true, gets: true},
		"the key before":                {machines: origin.Next(second), nodes: origin.Next(second).Next(third)},
		"from an old backup":            {machines: origin.Next(third), nodes: origin.Next(second), gets: true},
		"with the key that that missed": {machines: origin.Next(second).Next(third), nodes: origin.Next(third), gets: true},
		"the node was given one since":  {machines: origin.Next(third), nodes: origin.Next(second), nodesIsNewer: true},
		"the machine's counts already":  {machines: origin.Next(third), nodes: origin.Next(second), counts: true},
	} {
		f, h := &config.Folder{Dir: t.TempDir(), Trust: c.machines, Superseded: !c.counts}, held{dir: t.TempDir()}
		path, older := filepath.Join(h.dir, config.TrustFile), f.Path(config.TrustFile)
		err := errors.Join(config.WriteJSON(older, c.machines), config.WriteJSON(path, c.nodes))
		if !c.nodesIsNewer {
			older = path
		}
		var has config.Trust
		err = errors.Join(err, os.Chtimes(older, time.Time{}, time.Now().Add(-time.Hour)), passOnTrust(f, h), config.ReadJSON(path, &has))
		if got := reflect.DeepEqual(has, c.machines); err != nil || got != c.gets {
			t.Errorf("%s: it was copied: %v (%v)", name, got, err)
		}
	}
}
