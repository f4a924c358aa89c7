// Package simhost runs a test's programs as goroutines, on a simulated clock and a network in memory.
// They run their real code on real files, but sync none. The clock jumps whenever all are waiting, and stands still
// while any works, so no test waits for a round, and none misses a deadline on a busy machine.
//
// The programs share what belongs to a process: metrics, fault controls, the process ID and
// the working folder. They cannot be paused, nor killed in the middle of a write. A test
// that depends on any of that needs real processes.
package simhost

import (
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/process"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/test/bubble"
)

// alone is set in the environment of a process that runs one simulated test.
const alone = "KEELSTONE_TEST_SIMULATED"

var realProcesses bool

func init() {
	if testing.Testing() { // the fault harness imports this package too
		flag.BoolVar(&realProcesses, "real", false, "run the simulated networks' tests on real processes and the wall clock")
	}
}

var (
	active  = os.Getenv(alone) != ""
	running *programs // set when the test begins
)

// Active reports whether this process runs a simulated test.
func Active() bool { return active }

// Test runs test in parallel with others, with main in place of every program that it starts.
//
// It does so in a new process, because the programs change what a process has only one
// of, and leave goroutines, files and memory behind for the kernel to clear away.
func Test(t *testing.T, main Main, test func(*testing.T)) {
	t.Helper()
	switch {
	case realProcesses:
		test(t)
	case !active:
		t.Parallel()
		runAlone(t)
	default:
		simulate(t, main, test)
	}
}

// Find returns the running program whose arguments match, or nil.
func Find(match func(args []string) bool) process.Process {
	if p := running.find(match); p != nil {
		return p
	}
	return nil
}

func runAlone(t *testing.T) {
	t.Helper()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.run=" + only, "-test.v"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), self, args...)
	// Two threads let goroutines race. More would mostly look for work, as nodes wake to do very little.
	// The race detector crashes on two, so .ci/run gives it one.
	cmd.Env = append(os.Environ(), alone+"=1", fmt.Sprint("GOMAXPROCS=", min(2, runtime.GOMAXPROCS(0))))
	out, err := cmd.CombinedOutput()
	switch said := string(out); {
	case err != nil:
		t.Fatalf("%v:\n%s", err, said)
	case strings.Contains(said, "--- SKIP: "+t.Name()+" "):
		t.Skip(said)
	case !strings.Contains(said, "--- PASS: "+t.Name()+" "):
		t.Fatalf("the test did not run:\n%s", said)
	}
}

func simulate(t *testing.T, main Main, test func(*testing.T)) {
	t.Helper()
	// The first call starts a goroutine that waits for the kernel, which inside the bubble would stop its clock.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	network, began := newNetwork(), time.Now()
	running = &programs{main: main}
	sockets.Dial, sockets.Listen, udp.Serve, process.Start = network.dial, network.listen, network.serveUDP, running.start
	disk.SyncFile, disk.SyncFolder = running.sync, func(string) error { return nil }
	http.DefaultTransport = &http.Transport{DialContext: sockets.Dialler(net.Dialer{})}
	bubble.Abandon(t, began, test)
}
