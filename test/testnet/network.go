// Package testnet runs a local Keelstone network for tests: as real processes,
// or inside simhost.Test as goroutines on a simulated clock.
// It drives the product only as an outside script could: by its command line,
// its folders, signals and each node's admin port.
package testnet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/test/simhost"
)

// T is the part of testing.T that a network needs.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

const (
	// DefaultPatience is a network's, unless its Config gives another.
	DefaultPatience = time.Minute
	pollEvery       = 50 * time.Millisecond
)

// Build compiles keelstone, with its fault controls and any more build tags, into dir. It must run inside the module.
func Build(dir string, tags ...string) (string, error) {
	binary := filepath.Join(dir, "keelstone"+strings.Join(tags, ""))
	out, err := exec.Command("go", "build", "-tags", strings.Join(append(tags, "faults"), ","), "-o", binary, "keelstone.example/keelstone/cmd/keelstone").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build keelstone: %w\n%s", err, out)
	}
	return binary, nil
}

// Config describes a network.
type Config struct {
	Binary   string   // if it is empty, and the nodes are real processes, one is built
	Dir      string   // for the network's folder, and whatever else the test writes
	Init     []string // further flags for init
	Env      []string // further variables for every process
	Patience time.Duration
}

// Network is a set of node processes. It is not safe for concurrent use, but Run is.
type Network struct {
	Program
	Dir   string
	nodes map[string]*Node
	// succeeded has the keys of replicas whose learners have taken their names. Their folders may still be in place.
	succeeded map[string]bool
}

// Start makes a network and waits until every node is ready. t's cleanup stops it.
func Start(t T, config Config) *Network {
	t.Helper()
	port := claimBlock(t, anyBlock)
	n := newNetwork(t, config)
	n.MustRun(append([]string{"init", "--dir", n.Folder(), "--base-port", strconv.Itoa(port)}, config.Init...)...)
	n.Adopt()
	n.AwaitReady(n.Nodes("")...)
	return n
}

func newNetwork(t T, config Config) *Network {
	if config.Binary == "" && !simhost.Active() {
		var err error
		if config.Binary, err = Build(config.Dir); err != nil {
			t.Fatalf("%v", err)
		}
	}
	n := &Network{
		Program: Program{T: t, Binary: config.Binary, Env: config.Env, Patience: cmp.Or(config.Patience, DefaultPatience)},
		Dir:     config.Dir,
		nodes:   map[string]*Node{},
	}
	t.Cleanup(n.stop)
	return n
}

// Folder is the one that init wrote.
func (n *Network) Folder() string { return n.Path("net") }

// File is network.json.
func (n *Network) File() string { return filepath.Join(n.Folder(), "network.json") }

// Path names a file beside the network's folder.
func (n *Network) Path(name string) string { return filepath.Join(n.Dir, name) }

// Adopt starts the node folders that are new, or have a new key or address, and returns their nodes.
func (n *Network) Adopt() (started []*Node) {
	files, _ := filepath.Glob(filepath.Join(n.Folder(), "*-*", "config.json")) // the pattern is valid
	for _, file := range files {
		node := &Node{network: n, Dir: filepath.Dir(file)}
		if data, err := os.ReadFile(file); err != nil || json.Unmarshal(data, node) != nil {
			continue // a move is replacing it
		}
		if node.Name = nameNow(node); n.followsLearner(node) {
			continue
		}
		if known := n.nodes[node.Name]; known == nil || known.Key != node.Key || known.Address != node.Address {
			if known != nil {
				known.AwaitExit()
			}
			n.nodes[node.Name] = node
			node.Start()
			started = append(started, node)
		}
	}
	return started
}

// Forget waits for a node that was removed to exit, and drops it.
func (n *Network) Forget(node *Node) {
	node.AwaitExit()
	node.process.CloseInput()
	delete(n.nodes, node.Name)
}

// Nodes lists the nodes whose names start with prefix, in name order.
func (n *Network) Nodes(prefix string) (nodes []*Node) {
	for _, name := range slices.Sorted(maps.Keys(n.nodes)) {
		if strings.HasPrefix(name, prefix) {
			nodes = append(nodes, n.nodes[name])
		}
	}
	return nodes
}

// Replicas lists a shard's replicas.
func (n *Network) Replicas(shard int) []*Node { return n.Nodes(fmt.Sprintf("aggregator-%d-", shard)) }

// Shards counts the shards.
func (n *Network) Shards() int {
	shards := 0
	for len(n.Replicas(shards)) > 0 {
		shards++
	}
	return shards
}

// Leader waits until exactly one replica of the shard says that it leads.
func (n *Network) Leader(shard int) *Node {
	n.T.Helper()
	var leaders []*Node
	n.Await(fmt.Sprintf("shard %d to have one leader", shard), func() bool {
		leaders = slices.DeleteFunc(n.Replicas(shard), func(r *Node) bool { return !r.Leads() })
		return len(leaders) == 1
	})
	return leaders[0]
}

// Await fails the test unless done comes true within the network's patience,
// and with no node dying that was not meant to.
func (n *Network) Await(what string, done func() bool) {
	n.T.Helper()
	inTime := n.Poll(func() bool {
		for _, node := range n.nodes {
			if !node.Running() && !node.mayDie {
				n.T.Fatalf("%s died (%v) during the wait for %s:\n%s", node.Name, node.exit.How, what, node.LastWords())
			}
		}
		return done()
	})
	if !inTime {
		n.T.Fatalf("waited %v for %s\n%s", n.Patience, what, n.describe())
	}
}

// AwaitReady waits for each node to say that it is ready.
func (n *Network) AwaitReady(nodes ...*Node) {
	n.T.Helper()
	for _, node := range nodes {
		n.Await(node.Name+" to be ready", node.Ready)
	}
}

func (n *Network) describe() string {
	var b strings.Builder
	for _, node := range n.Nodes("") {
		fmt.Fprintf(&b, "  %-16s running %-5v ready %-5v leads %-5v round %d\n", node.Name, node.Running(), node.Ready(), node.Leads(), node.Round())
	}
	return b.String()
}

func (n *Network) stop() {
	for _, node := range n.nodes {
		node.Resume()
		node.process.CloseInput()
	}
	for _, node := range n.nodes {
		select {
		case <-node.exited:
		case <-time.After(stopPatience):
			node.Kill()
		}
	}
}
