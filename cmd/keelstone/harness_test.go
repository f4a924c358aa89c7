package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/config"
	"keelstone.example/keelstone/internal/pidfile"
)

// With asProgram in its environment the test binary is keelstone, and so are the nodes that it starts.
const asProgram = "KEELSTONE_TEST_AS_PROGRAM"

const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

// output collects what a process prints while a test reads it.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// user runs commands in a folder of their own, where the network is "net".
type user struct {
	*testing.T
	dir string
	env []string
}

func newUser(t *testing.T) *user {
	t.Parallel()
	return &user{T: t, dir: t.TempDir()}
}

func (u *user) path(name string) string { return filepath.Join(u.dir, name) }

type process struct {
	*exec.Cmd
	u              *user
	stdout, stderr output
	exited         chan struct{}
}

// start runs a command line. NET stands for the flag that names the network file.
func (u *user) start(format string, a ...any) *process {
	u.Helper()
	self, err := os.Executable()
	u.check(err)
	line := strings.ReplaceAll(fmt.Sprintf(format, a...), "NET", "--network net/network.json")
	p := &process{Cmd: exec.Command(self, strings.Fields(line)...), u: u, exited: make(chan struct{})}
	p.Dir, p.Env = u.dir, append(append(os.Environ(), asProgram+"=1"), u.env...)
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	u.check(p.Start())
	go func() {
		_ = p.Wait() // ProcessState has the exit code
		close(p.exited)
	}()
	u.Cleanup(func() {
		if p.interrupt(); u.Failed() {
			u.Logf("keelstone %s\n%s%s", line, &p.stdout, &p.stderr)
		}
	})
	return p
}

func (p *process) wait() int {
	p.u.Helper()
	select {
	case <-p.exited:
	case <-time.After(patience):
		_ = p.Process.Kill()
		<-p.exited
		p.u.Errorf("%v did not end", p.Args[1:])
	}
	return p.ProcessState.ExitCode()
}

func (p *process) interrupt() int {
	_ = p.Process.Signal(syscall.SIGTERM) // fails only if it has ended
	return p.wait()
}

// await waits for a line of standard output that starts with prefix.
func (p *process) await(prefix string) *process {
	p.u.Helper()
	p.u.eventually("a line starting with "+prefix, func() bool {
		select {
		case <-p.exited:
			p.u.Fatalf("%v ended without printing %q", p.Args[1:], prefix)
		default:
		}
		return strings.Contains("\n"+p.stdout.String(), "\n"+prefix)
	})
	return p
}

type object = map[string]any

// run runs a command with --json, and requires its exit code and one object.
func (u *user) run(code int, format string, a ...any) (result object) {
	u.Helper()
	p := u.start(format+" --json", a...)
	if got := p.wait(); got != code {
		u.Fatalf("%v exited with %d, want %d", p.Args[1:], got, code)
	}
	u.check(json.Unmarshal([]byte(p.stdout.String()), &result))
	return result
}

// up starts the network, and makes the key "owner".
func (u *user) up(flags string) *process {
	u.Helper()
	u.run(0, "keygen --out owner")
	return u.start("up --dir net --round 200ms %s", flags).await("ready")
}

func hash(n int) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n))) }

func (u *user) spend(code, source, payload int, flags string) object {
	u.Helper()
	return u.run(code, "spend NET --key owner --source %s --payload %s %s", hash(source), hash(payload), flags)
}

// node returns a node's entry in status.
func (u *user) node(name string) object {
	u.Helper()
	for _, n := range u.run(0, "status NET")["nodes"].([]any) {
		if n.(object)["name"] == name {
			return n.(object)
		}
	}
	return nil
}

func (u *user) awaitReady(name string) {
	u.Helper()
	u.eventually(name+" to be ready", func() bool { return u.node(name)["ready"] == true })
}

func (u *user) pid(name string) int {
	u.Helper()
	text, err := os.ReadFile(u.path("net/" + name + "/pid"))
	u.check(err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	u.check(err)
	return pid
}

// running counts the node folders that a process holds.
func (u *user) running() (n int) {
	dirs, _ := config.NodeDirs(u.path("net"))
	for _, dir := range dirs {
		if pidfile.Held(filepath.Join(dir, config.PIDFile)) {
			n++
		}
	}
	return n
}

func (u *user) eventually(what string, done func() bool) {
	u.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			u.Fatal("gave up waiting for " + what)
		}
	}
}

// want requires that got has each key, with the value after it.
func (u *user) want(got object, pairs ...any) {
	u.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if value, ok := got[pairs[i].(string)]; !ok || fmt.Sprint(value) != fmt.Sprint(pairs[i+1]) {
			u.Fatalf("want %s = %v in %v", pairs[i], pairs[i+1], got)
		}
	}
}

func (u *user) check(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}
