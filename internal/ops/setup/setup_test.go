package setup

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

func options(t *testing.T) Options {
	return Options{Dir: filepath.Join(t.TempDir(), "net"), BasePort: 9000, Shards: 1, Replicas: 3, Gateways: 1, Round: time.Second}
}

// made runs Init and loads every node's folder.
func made(t *testing.T, o Options) (*config.Folder, map[string]*config.Folder) {
	t.Helper()
	operator, err := Init(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	folders := map[string]*config.Folder{}
	for _, n := range operator.Roster.Servers() {
		folders[n.Name], err = config.Load(filepath.Join(o.Dir, NewProvisioner(operator).Path(n)))
		if err != nil {
			t.Fatal(err)
		}
	}
	return operator, folders
}

func mustParseHosts(t *testing.T, text string) []Host {
	t.Helper()
	hosts, err := ParseHosts(text)
	if err != nil {
		t.Fatal(err)
	}
	return hosts
}

func TestLocalNetworkKeepsToLoopbackAndAHundredPorts(t *testing.T) {
	o := options(t)
	o.Shards, o.Replicas, o.Gateways = 4, 5, 8
	_, folders := made(t, o)
	used := map[string]bool{}
	for _, f := range folders {
		for _, address := range []string{f.Listen, f.AdminListen, f.ClientListen} {
			if address == "" && f.Self().Role != roster.Gateway {
				continue
			}
			if used[address] || !strings.HasPrefix(address, loopback) || PortOf(address) < 9000 || PortOf(address) >= 9100 {
				t.Errorf("%s listens on %q", f.Name, address)
			}
			used[address] = true
		}
	}
}

func TestGeneratedAndImportedLeavesGiveTheDefinedRoot(t *testing.T) {
	generated := genesis.Generated{Leaves: 3000, Seed: 7}
	var leaves []proof.Leaf
	list := []byte("state_id,payload\n")
	for i := range generated.Leaves {
		leaves = append(leaves, generated.Leaf(i))
		list = fmt.Appendf(list, "%s,%s\n", leaves[i].ID, leaves[i].Payload)
	}
	want := chaintest.NewTree(proof.Standard, leaves).Root()

	o := options(t)
	o.Generated = proof.Generated{Leaves: 3000, Seed: 7}
	if operator, _ := made(t, o); operator.Genesis.Header.Root != want {
		t.Error("generated leaves give another root")
	}

	o = options(t)
	o.Shards, o.TrustStateIDs, o.Import = 2, true, filepath.Join(t.TempDir(), "spent.csv")
	o.Expect = expectGenerated(genesis.Generated{Leaves: 3000, Seed: 7})
	if err := os.WriteFile(o.Import, list, 0o644); err != nil {
		t.Fatal(err)
	}
	operator, folders := made(t, o)
	var shared uint64
	for _, name := range []string{"aggregator-0-2", "aggregator-1-0"} {
		share, err := genesis.OpenShare(folders[name].Path(config.ShareFile))
		if err != nil {
			t.Fatal(err)
		}
		shared += share.Leaves()
		share.Close()
	}
	if h := operator.Genesis.Header; h.Root != want || h.Leaves != 3000 || shared != 3000 {
		t.Errorf("imported %d leaves, shared out %d, root matches: %v", h.Leaves, shared, h.Root == want)
	}
}

func TestInitNeverOverwritesAndLeavesNothingOnFailure(t *testing.T) {
	o := options(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Init(ctx, o); err == nil || config.Exists(o.Dir) {
		t.Fatalf("an interrupted init gave %v, and left its folder: %v", err, config.Exists(o.Dir))
	}
	_, folders := made(t, o)
	if _, err := Init(t.Context(), o); err == nil {
		t.Fatal("init ran twice")
	}
	if err := os.Remove(filepath.Join(o.Dir, config.NetworkFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(t.Context(), o); err == nil {
		t.Fatal("init ran over node folders")
	}
	if _, err := folders["certifier-0"].Key(); err != nil {
		t.Fatal(err)
	}
}

func TestCertifiersCanKeepTheirOwnKeys(t *testing.T) {
	keys := chaintest.NewKeys("own")
	text := "# by seat\n"
	for _, key := range keys.Committee() {
		text += key.String() + " # someone\r\n"
	}
	o := options(t)
	var err error
	o.Committee, err = ParseCommittee(text)
	if err != nil {
		t.Fatal(err)
	}
	operator, folders := made(t, o)
	f := folders["certifier-4"]
	if _, err := f.Key(); err == nil || operator.Network.Committee != keys.Committee() {
		t.Fatal("init made certifier keys of its own")
	}
	if err := config.WriteKey(f.Path(config.KeyFile), keys[5]); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Key(); err == nil {
		t.Fatal("another seat's key was taken")
	}
	if _, err := ParseCommittee(strings.Repeat(keys.Committee()[0].String()+"\n", 7)); err == nil {
		t.Fatal("one key took seven seats")
	}
}

func TestHostsAreSpreadSoThatAnyOneCanBeLost(t *testing.T) {
	o := options(t)
	o.Shards, o.Gateways = 4, 2
	o.Hosts = mustParseHosts(t, "a.test\nb.test\nc.test\nd.test\n192.0.2.1 gateway-1 name=api.test # edge\n")
	operator, folders := made(t, o)
	if risks := Risks(operator.Roster); strings.Contains(fmt.Sprint(risks), "alone") {
		t.Error(risks)
	}
	leaders := map[string]bool{}
	for _, shard := range operator.Roster.Shards() {
		leaders[HostOf(operator.Roster.Replicas(shard)[int(shard)%3])] = true
	}
	if len(leaders) != 4 {
		t.Errorf("four shards' leaders are on %v", leaders)
	}
	gateway := folders["gateway-1"]
	if url := operator.Network.Gateways[1]; url != "https://api.test:9001" || gateway.ClientListen != ":9001" || !strings.HasPrefix(gateway.AdminListen, loopback) {
		t.Errorf("gateway-1 is %s, with %+v", url, gateway.Config)
	}
	pair, err := tls.LoadX509KeyPair(gateway.Path(config.TLSCertFile), gateway.Path(config.TLSKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(operator.Network.CA))
	for name, want := range map[string]bool{"api.test": true, "192.0.2.1": true, "a.test": false} {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: roots}); (err == nil) != want {
			t.Errorf("certificate for %s: %v", name, err)
		}
	}
}

func TestImpossibleSizesAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Options){
		"two replicas":      func(o *Options) { o.Replicas = 2 },
		"nine replicas":     func(o *Options) { o.Replicas = 9 },
		"four of shard 0":   func(o *Options) { o.SequencerReplicas = 4 },
		"fewer of shard 0":  func(o *Options) { o.SequencerReplicas = 1 },
		"no ports for five": func(o *Options) { o.SequencerReplicas, o.BasePort = 5, maxPort+1-o.withDefaults().ports() },
	} {
		o := options(t)
		spoil(&o)
		if o.Check() == nil {
			t.Errorf("%s: passed", name)
		}
	}
}

func TestNodesGetFreePortsAfterTheLastIsUsed(t *testing.T) {
	o := options(t)
	o.BasePort = maxPort + 1 - o.withDefaults().ports()
	operator, _ := made(t, o)
	for move := range 40_000 {
		p, next := NewProvisioner(operator), operator.Roster.Next()
		n := &next.Nodes[move*move%len(next.Servers())] // some never move, and so keep the last ports
		if move%1000 == 0 {
			url := p.ClientURL(loopback)
			operator.Network.Gateways = append(operator.Network.Gateways, url)
		}
		if err := p.Locate(n, Host{}); err != nil {
			t.Fatalf("move %d: %v", move, err)
		}
		for _, address := range []string{n.Address, n.Admin} {
			held := func(other roster.Node) bool { return other.Address == address || other.Admin == address }
			if PortOf(address) > maxPort || slices.ContainsFunc(operator.Roster.Nodes, held) || slices.Contains(operator.Network.Gateways, "http://"+address) {
				t.Fatalf("move %d gets %s", move, address)
			}
		}
		operator.Roster = next
	}
}

func TestBadHostsFiles(t *testing.T) {
	for text, want := range map[string]string{
		"# none\n": "no host", "a\n\na": "line 3", "a:7400": "--base-port", "../a": "line 1", "a certifer": "certifer", "operator": "full name",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want a mention of %q", text, err, want)
		}
	}
	for _, text := range []string{"a certifier aggregator", "a\nb gateway-5", "a gateway-0\nb gateway-0\nc"} {
		if _, err := Place(roster.Members(1, 3, 1), nil, mustParseHosts(t, text)); err == nil {
			t.Errorf("%q was placed", text)
		}
	}
}

func FuzzParseHostsAndCommittee(f *testing.F) {
	f.Add("a certifier, gateway-0 name=b # c\n::1\n")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		for _, h := range hosts {
			if !filepath.IsLocal(h.Name) || filepath.Base(h.Name) != h.Name {
				t.Fatalf("host %q cannot name a folder", h.Name)
			}
		}
		if committee, err := ParseCommittee(text); err == nil && committee.Check() != nil {
			t.Fatal("parsed a bad committee")
		}
	})
}

func TestNoPortIsChosenThatTheSystemLendsToOutgoingConnections(t *testing.T) {
	for _, lent := range [][2]int{{32768, 60999}, {49152, 65535}, {16384, 32767}, {1024, 60999}, {15000, 65535}} {
		bases := basePorts(250, lent[0], lent[1])
		if len(bases) < 40 {
			t.Errorf("with %v lent, there are only %d runs", lent, len(bases))
		}
		for _, base := range bases {
			if last := base + 249; last > maxPort || last >= lent[0] && base-1 <= lent[1] {
				t.Fatalf("with %v lent, a run starts at %d", lent, base)
			}
		}
	}
	if len(basePorts(250, 1024, maxPort)) == 0 {
		t.Error("no network can start where all ports are lent")
	}
}

func TestFreePortsAreNotHandedOutTwice(t *testing.T) {
	given := map[int]bool{}
	for range 60 { // enough that chance alone would repeat one
		base, err := FreePorts(1)
		if err != nil || given[base] {
			t.Fatalf("got %d again, or %v", base, err)
		}
		given[base] = true
	}
	for base := range given {
		ReleasePorts(base)
	}
}
