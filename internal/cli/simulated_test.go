package cli

import (
	"strings"
	"syscall"
	"testing"

	sysprocess "keelstone.example/keelstone/internal/sys/process"
	"keelstone.example/keelstone/test/simhost"
)

// simulate runs a test whose commands and nodes are goroutines on a simulated clock. That is far quicker
// than real processes, and steady on a busy machine. Package simhost says what it cannot show.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	needsNodes(t)
	simhost.Test(t, Run, test)
}

// signal signals the process that has a node's folder.
func (u *user) signal(name string, s syscall.Signal) {
	u.Helper()
	if !simhost.Active() {
		u.check(syscall.Kill(u.pid(name), s))
		return
	}
	u.simulatedNode(name).Signal(s)
}

func (u *user) simulatedNode(name string) sysprocess.Process {
	u.Helper()
	node := simhost.Find(func(args []string) bool { return args[0] == "node" && strings.HasSuffix("/"+args[1], "/net/"+name) })
	if node == nil {
		u.Fatalf("%s is not running", name)
	}
	return node
}
