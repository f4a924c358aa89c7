package testnet

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/process"
)

const (
	stopPatience = 10 * time.Second
	lastWords    = 4000 // bytes
)

// Node is one node's folder, and the latest process that was started in it.
type Node struct {
	Name    string `json:"name"`
	Key     string `json:"public_key"`
	Address string `json:"listen"`
	Admin   string `json:"admin_listen"`
	Dir     string `json:"-"`

	network *Network
	process process.Process // it stops when its input closes, so it cannot outlive the test
	exit    process.Exit    // set before exited is closed
	exited  chan struct{}
	mayDie  bool
	paused  bool
}

// Data is the folder of all that the node has stored.
func (n *Node) Data() string { return filepath.Join(n.Dir, "data") }

func (n *Node) stderrPath() string { return n.network.Path(n.Name + ".stderr") }

// Start starts the node, unless it is running.
func (n *Node) Start() {
	if n.Running() {
		return
	}
	t := n.network.T
	stderr, err := os.OpenFile(n.stderrPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatalf("%v", err)
	}
	cmd, exited := n.network.Command(context.Background(), "node", n.Dir, "--supervised"), make(chan struct{})
	cmd.Stderr = stderr
	started, err := process.Start(cmd)
	if err != nil {
		stderr.Close()
		delete(n.network.nodes, n.Name)
		t.Fatalf("start %s: %v", n.Name, err)
	}
	n.process, n.exited, n.mayDie, n.paused = started, exited, false, false
	go func() {
		n.exit = started.Wait()
		stderr.Close()
		close(exited)
	}()
}

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.exited != nil && !closed(n.exited) }

// MayDie says that the node's death is not a failure, until its next start.
func (n *Node) MayDie() { n.mayDie = true }

// AwaitExit waits for the node to end by itself.
func (n *Node) AwaitExit() {
	n.network.T.Helper()
	n.MayDie()
	n.network.Await(n.Name+" to exit", func() bool { return !n.Running() })
}

// Kill ends the nodes at once, as in a crash.
func Kill(nodes ...*Node) {
	for _, n := range nodes {
		n.MayDie()
		n.process.Signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		<-n.exited
	}
}

// Kill ends the node at once, as in a crash.
func (n *Node) Kill() { Kill(n) }

// Stop asks the node to stop, and requires a clean exit.
func (n *Node) Stop() {
	n.process.Signal(syscall.SIGTERM)
	n.AwaitExit()
	if n.exit.Code != 0 {
		n.network.T.Fatalf("%s did not stop cleanly (%v):\n%s", n.Name, n.exit.How, n.LastWords())
	}
}

// Pause freezes the process. Its connections stay open.
func (n *Node) Pause() {
	n.paused = true
	n.process.Signal(syscall.SIGSTOP)
}

// Resume wakes the process.
func (n *Node) Resume() {
	n.paused = false
	n.process.Signal(syscall.SIGCONT)
}

// LastWords returns the end of what the node's processes wrote to standard error.
func (n *Node) LastWords() string {
	text, _ := os.ReadFile(n.stderrPath()) // no file, no words
	return string(text[max(0, len(text)-lastWords):])
}
