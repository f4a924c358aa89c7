package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/setup"
)

// steal makes the folder "thief" from a backup of the operator's.
func (u *user) steal() {
	u.run(0, "backup net/operator --with-keys --out stolen")
	u.run(0, "restore thief/operator --from stolen")
}

// asThief runs a change with the stolen keys, and starts the node that it writes.
func (u *user) asThief(line, folder string) (node *process) {
	u.Helper()
	var change *process
	u.eventually("the thief to get going", func() bool {
		if change == nil || change.Done() && change.wait() != 0 { // refused, while replicas change leader
			change = u.start("%s --dir thief", line)
		}
		return config.Exists(u.path("thief/" + folder))
	})
	node = u.start("node thief/%s", folder)
	if code := change.wait(); code != 0 {
		u.Fatalf("%s exited with %d", change.line, code)
	}
	return node
}

func (u *user) load(dir string) *config.Folder {
	u.Helper()
	f, err := config.Load(u.path(dir))
	u.check(err)
	return f
}

// forger holds a folder's key. It signs any roster with that, and shows it to the folder's nodes.
type forger struct {
	*config.Folder
	key       ed25519.PrivateKey
	transport *transport.Transport
}

func (u *user) newForger(dir string) *forger {
	f := &forger{Folder: u.load(dir)}
	var err error
	f.key, err = f.Key()
	u.check(err)
	f.transport, err = transport.New(transport.Config{
		Name: f.Name, Key: f.key, Network: f.Network.ID, Log: slog.New(slog.DiscardHandler),
		Roster: func() *roster.Roster { return f.Roster },
	})
	u.check(err)
	u.Cleanup(f.transport.Close)
	return f
}

// publish asks for r as the next roster, whatever that is by now, and gives the seats a moment to choose it.
// It also shows r to every node as it is, and in an entry that nobody chose. It returns how many answered.
func (f *forger) publish(r *roster.Roster) int {
	sign := func(r *roster.Roster) []byte {
		signed, err := r.Sign(f.Network.ID, f.key)
		if err != nil {
			panic(err)
		}
		return signed
	}
	f.show(&roster.Unchained(r, sign(r)).Chain)
	next, unchosen := r.Next(), f.View.Successor()
	next.Version = f.View.Roster.Version + 1
	unchosen.Signed = sign(next)
	unchosen.Entry().SetRoster(next, unchosen.Signed)
	petition := &wire.Petition{Request: roster.NewChange(f.Network.ID, roster.HashOf(f.View.Signed), unchosen.Signed, f.key)}
	for _, seat := range f.Roster.Certifiers() {
		_, _ = gossip.Consult(context.Background(), f.transport, seat, petition) // one that refuses the key is not counted below
	}
	time.Sleep(200 * time.Millisecond)
	answered := f.show(&unchosen.Chain)
	f.show(&f.View.Chain)
	return answered
}

// show shows a chain to every node, and takes any later one from them. It returns how many answered.
func (f *forger) show(shown *roster.Chain) (answered int) {
	for _, n := range f.Roster.Servers() {
		if reply, err := gossip.Call(context.Background(), f.transport, n, shown); err == nil {
			answered++
			if later, err := f.Follow(&reply.Chain, reply.Handovers); err == nil {
				f.View = later
			}
		}
	}
	return answered
}

func newPublicKey() ed25519.PublicKey { return config.NewKey().Public().(ed25519.PublicKey) }

// wantReclaimed requires that every node is the operator's and ready, and that the stolen keys do nothing.
func (u *user) wantReclaimed(root string) {
	u.Helper()
	u.eventually("every node to have the roster", func() bool { return len(u.run(0, "roster publish --dir net")["missing"].([]any)) == 0 })
	operator := u.load("net/operator")
	for _, n := range operator.Roster.Servers() {
		f := u.load(filepath.Join(root, setup.NewProvisioner(operator).Path(n)))
		if !n.Key.Equal(ed25519.PublicKey(f.PublicKey[:])) || string(f.SignedRoster) != string(operator.SignedRoster) {
			u.Fatalf("%s is not the operator's, or has another roster", n.Name)
		}
	}
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
	thief := u.newForger("thief/operator")
	forged := operator.Roster.Next()
	forged.Rekey("aggregator-0-0", newPublicKey())
	thief.Roster = operator.Roster
	if answered := thief.publish(forged); answered > 0 {
		u.Fatalf("%d nodes answer the old key", answered)
	}
}

// wantNoneLost requires that a bench got a right answer to every spend.
func (u *user) wantNoneLost(bench *process) {
	u.Helper()
	bench.wait()
	var report object
	u.check(json.Unmarshal([]byte(bench.Stdout.String()), &report))
	u.want(report, "wrong", 0, "unknown", 0)
}

func TestRotationServesThroughoutAndShutsOutAnOldBackup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("")
		u.steal()
		u.run(exitError, "operator rotate --dir thief")
		u.halt("certifier-6", syscall.SIGTERM)
		load := u.start("bench NET --rate 50 --duration 3s --json")
		u.want(u.run(0, "operator rotate --dir net"), "version", 2, "missing", []string{"certifier-6"})
		u.wantNoneLost(load)

		// Lost keys are replaced too, and a node may miss both rotations.
		u.check(os.Remove(u.path("net/operator/node.key")))
		u.run(exitError, "roster publish --dir net")
		u.want(u.run(0, "operator rotate --dir net"), "version", 3)
		u.start("node net/certifier-6")
		u.eventually("the roster to spread", func() bool { return u.run(0, "roster show --dir net/certifier-6")["version"] == 3.0 })

		// The new keys come back from a backup, and work.
		u.run(0, "backup net/operator --with-keys --out new")
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from new")
		u.run(0, "move --dir net --node aggregator-0-1")
		up.interrupt()
		u.start("up --dir net").await("ready")
		u.wantReclaimed("net")
		u.run(exitError, "move --dir thief --node aggregator-0-2")
	})
}

func TestRotationTakesBackShardsThatOnlyAThiefHolds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		u.steal()
		var strangers []*process
		for _, name := range []string{"aggregator-0-0", "aggregator-0-1", "aggregator-0-2"} {
			strangers = append(strangers, u.asThief("move --node "+name, name))
		}
		strangers = append(strangers, u.asThief("split --shard 0 --replicas 1", "aggregator-1-0"))
		u.asThief("gateway add", "gateway-2")
		u.run(0, "gateway remove --dir thief --node gateway-1")
		wantKept := u.spendSome(0)
		// The operator's folder takes the thief's roster, but not for its own.
		u.run(0, "roster publish --dir net")

		load := u.start("bench NET --rate 50 --duration 8s --json")
		u.want(u.run(0, "operator rotate --dir net"), "missing", []string{})
		u.wantNoneLost(load)
		for _, stranger := range strangers {
			stranger.Signal(syscall.SIGKILL)
		}
		u.wantReclaimed("net")
		u.wantListed(u.load("net/operator").Network.Gateways[:2]...)
		wantKept()
		u.want(u.run(0, "gateway add --dir net"), "name", "gateway-3")
		u.want(u.run(0, "bench NET --rate 50 --duration 1s"), "wrong", 0, "unknown", 0, "refused", 0)
	})
}

func TestAShardThatAThiefWithholdsComesBackFromTheArchive(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--archive " + u.path("archive"))
		u.steal()
		stranger := u.asThief("split --shard 0 --replicas 1", "aggregator-1-0")
		wantKept := u.spendSome(0)
		u.awaitArchive("current")
		stranger.Signal(syscall.SIGKILL)

		stuck := u.start("operator rotate --dir net")
		u.eventually("it to wait for the only copy", func() bool { return strings.Contains(stuck.Stderr.String(), "--force") })
		if code := stuck.interrupt(); code != exitError {
			t.Fatalf("without --force it exited with %d", code)
		}
		u.want(u.run(0, "operator rotate --dir net --force"), "missing", []string{})
		u.run(0, "recover --dir net --shard 1")
		u.wantReclaimed("net")
		wantKept()
	})
}

func TestRotationUndoesARosterThatNothingCanFollow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		bound := u.spend(0, 1, 1, "")
		u.steal()
		thief := u.newForger("thief/operator")
		last := thief.Roster.Next()
		last.Version, last.Archive = math.MaxUint64, u.path("elsewhere")
		// It can take no seat, but it can fill what the roster counts of a seat's keys.
		last.Nodes[0].ForgottenKeys = math.MaxUint64
		for _, n := range thief.Roster.Servers()[roster.Seats:] {
			for range roster.MaxFormerKeys {
				last.Rekey(n.Name, newPublicKey())
			}
		}
		last.Splits = []roster.Split{{Shard: 1, First: 128}}
		for _, n := range append(roster.NewReplicas(0, 3, 5), roster.NewReplicas(1, 0, 1)...) {
			n.Key, n.Address = newPublicKey(), last.Nodes[0].Address
			last.Put(n)
		}
		thief.publish(last)
		for _, n := range thief.Roster.Servers()[roster.Seats:] {
			u.awaitShutOut("net/" + n.Name)
		}

		// Only the operator can say that the silent replicas hold nothing.
		u.wantRefusal("--force shuts out those that are silent", "operator rotate --dir net --undo-archive --timeout 10s")
		u.run(0, "operator rotate --dir net --force")
		u.wantReclaimed("net")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
		u.run(0, "move --dir net --node aggregator-0-0")
		if archive := u.load("net/operator").Roster.Archive; archive != "" {
			t.Errorf("the archive is still %s", archive)
		}
	})
}

func TestRotationWinsARaceWithAThief(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--checkers 1")
		bound := u.spend(0, 1, 1, "")
		u.steal()
		thief := u.newForger("thief/operator")
		ctx, stop := context.WithCancel(t.Context())
		var racing sync.WaitGroup
		racing.Go(func() {
			forged := thief.Roster
			for ctx.Err() == nil {
				forged = forged.Next()
				forged.Version += 1000
				if n, _ := forged.Node("aggregator-0-1"); len(n.FormerKeys) < roster.MaxFormerKeys {
					forged.Rekey(n.Name, newPublicKey())
				}
				thief.publish(forged)
				time.Sleep(50 * time.Millisecond)
			}
		})
		defer racing.Wait()
		defer stop()
		u.eventually("the thief to lead", func() bool { return u.load("net/certifier-0").Roster.Version > 3 })

		u.run(0, "operator rotate --dir net")
		u.wantReclaimed("net")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}

func TestRotationKeepsChangesThatARestoredFolderMissed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		u.steal()
		urls := u.publicFile().Gateways
		u.run(0, "move --dir net --node aggregator-0-0")
		url := u.run(0, "gateway add --dir net")["url"].(string)
		u.run(0, "gateway remove --dir net --node gateway-0")
		u.run(0, "roster publish --dir thief")
		u.asThief("move --node aggregator-0-1", "aggregator-0-1")
		before := u.load("thief/operator").Roster
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from stolen")

		u.run(exitUsage, "operator rotate --dir net --keep nobody")
		rotate := u.start("operator rotate --dir net --keep aggregator-0-1").await("the operator's key is now")
		u.check(os.Link(u.path("net/operator/operator.json"), u.path("thief/aggregator-0-1/operator.json")))
		if code := rotate.wait(); code != 0 {
			t.Fatalf("rotate exited with %d", code)
		}
		if after := u.load("net/operator").Roster; !reflect.DeepEqual(after.Servers(), before.Servers()) {
			t.Errorf("the nodes were %v, and are %v", before.Servers(), after.Servers())
		}
		u.wantListed(urls[1], url)
		u.spend(0, 1, 1, "--gateway "+url)
	})
}

// machines copies the machines' folders out of "net" and runs them, as an operator
// would. Two names for this machine stand in for two machines. It sets a token.
func (u *user) machines(flags string) {
	u.check(os.WriteFile(u.path("hosts"), []byte("localhost\n127.0.0.1\n"), 0o644))
	u.run(0, "init --dir net --hosts hosts --archive none --round 200ms %s", flags)
	u.env = []string{fmt.Sprint("KEELSTONE_TOKEN=", u.run(0, "token add --dir net shop")["token"])}
	u.run(0, "keygen --out owner")
	var running []*process
	for _, host := range []string{"localhost", "127.0.0.1"} {
		u.check(os.CopyFS(u.path("far/"+host), os.DirFS(u.path("net/"+host))))
		running = append(running, u.start("node far/%s", host))
	}
	for _, machine := range running {
		machine.await("ready")
	}
}

// send copies files of one name from the folders under "net" to the machines.
func (u *user) send(pattern string) {
	paths, err := filepath.Glob(u.path("net/*/" + pattern))
	u.check(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		u.check(err)
		u.check(config.WriteFile(strings.Replace(path, u.path("net"), u.path("far"), 1), data, 0o600))
	}
}

func TestRotationOnManyMachines(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("--gateways 2")
		u.steal()
		u.check(os.Link(u.path("net/network.json"), u.path("old.json")))
		u.asThief("move --node aggregator-0-1 --host localhost --at-once", "localhost/aggregator-0-1")
		bound := u.spend(0, 1, 1, "")

		// Only a file in a node's own folder changes whom it obeys.
		u.check(os.CopyFS(u.path("rival"), os.DirFS(u.path("thief"))))
		u.run(exitError, "operator rotate --dir rival --timeout 2s")
		u.run(exitError, "operator rotate --dir net --timeout 2s")
		u.run(exitError, "roster publish --dir net")
		u.run(0, "roster publish --dir thief")

		rotate := u.start("operator rotate --dir net --bring-back aggregator-0-1")
		u.send("*/" + config.TrustFile)
		if code := rotate.wait(); code != 0 {
			t.Fatalf("rotate exited with %d", code)
		}
		u.send("gateway-*/tls.*")
		u.wantReclaimed("far")
		for _, url := range u.publicFile().Gateways {
			u.eventually("the new certificate", func() bool { return u.start("status NET --timeout 2s --gateway %s", url).wait() == 0 })
			u.want(u.spend(3, 1, 2, "--gateway "+url), "round", bound["round"])
		}
		u.run(exitError, "status --network old.json --timeout 2s")

		// A certificate from the old authority is good only to a client with the old file.
		gateway := u.run(0, "gateway renew --dir thief --node gateway-0")["folder"].(string)
		for _, name := range []string{config.TLSKeyFile, config.TLSCertFile} {
			u.check(os.Rename(u.path(gateway+"/"+name), u.path(strings.Replace(gateway, "thief", "far", 1)+"/"+name)))
		}
		url := u.publicFile().Gateways[0]
		u.eventually("the thief's certificate", func() bool {
			return u.start("status --network old.json --timeout 2s --gateway %s", url).wait() == 0
		})
		u.run(exitError, "status NET --timeout 2s --gateway %s", url)
	})
}
