package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

// With asProgram in its environment the test binary is keelstone, and so are the nodes that it starts.
const asProgram = "KEELSTONE_TEST_AS_PROGRAM"

const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		Main()
	}
	testnet.ShareCores()
	os.Exit(m.Run())
}

// user runs commands in a folder of their own, where the network is "net".
type user struct {
	*testing.T
	dir string
	env []string
}

func newUser(t *testing.T) *user {
	if !simhost.Active() {
		t.Parallel()
	}
	u := &user{T: t, dir: t.TempDir()}
	t.Cleanup(u.showLogs)
	return u
}

// showLogs gives a test that failed the end of each node's log.
func (u *user) showLogs() {
	if !u.Failed() {
		return
	}
	logs, _ := filepath.Glob(u.path("net/*/" + config.LogFile))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		u.Logf("%s ends:\n%s", path, text[max(0, len(text)-2000):])
	}
}

func (u *user) path(name string) string { return filepath.Join(u.dir, name) }

// process is a command that a user has started.
type process struct {
	*testnet.Job
	u    *user
	line string
}

// program is the test binary as keelstone, in the user's folder.
func (u *user) program() *testnet.Program {
	self, err := os.Executable()
	u.check(err)
	env := append([]string{asProgram + "=1"}, u.env...)
	return &testnet.Program{T: u.T, Binary: self, WorkDir: u.dir, Env: env, Patience: patience}
}

// networkWord matches only a whole word, as a random token can hold those letters.
var networkWord = regexp.MustCompile(`\bNET\b`)

// start runs a command line. The word NET stands for the flag that names the network file.
func (u *user) start(format string, a ...any) *process {
	u.Helper()
	line := networkWord.ReplaceAllString(fmt.Sprintf(format, a...), "--network net/network.json")
	if strings.HasPrefix(line, "up ") || strings.HasPrefix(line, "node ") {
		needsNodes(u.T)
	}
	line += u.leasePorts(line)
	if strings.HasPrefix(line, "spend ") {
		testnet.ForgetRounds(u.path("owner"))
	}
	p := &process{Job: u.program().Go(strings.Fields(line)...), u: u, line: line}
	u.Cleanup(func() {
		p.interrupt()
		if u.Failed() {
			u.Logf("keelstone %s\n%s%s", line, &p.Stdout, &p.Stderr)
		}
	})
	return p
}

// leasePorts returns a flag for a command that makes the network "net". The test
// process then holds its ports, so that no other test takes them while it is stopped.
func (u *user) leasePorts(line string) string {
	makes := strings.HasPrefix(line, "init --dir net ") || strings.HasPrefix(line, "up --dir net ")
	if !makes || simhost.Active() || strings.Contains(line, "--base-port") || config.Exists(u.path("net/network.json")) {
		return ""
	}
	return fmt.Sprint(" --base-port ", u.freePorts())
}

// freePorts claims a run of ports until the test ends.
func (u *user) freePorts() int {
	base, err := setup.FreePorts(60)
	u.check(err)
	u.Cleanup(func() { setup.ReleasePorts(base) })
	return base
}

func (p *process) wait() int {
	p.u.Helper()
	stuck := time.AfterFunc(patience, func() { p.Signal(syscall.SIGKILL) })
	code := p.Wait().Code
	if !stuck.Stop() {
		p.u.Errorf("%s did not end", p.line)
	}
	return code
}

func (p *process) interrupt() int {
	p.Signal(syscall.SIGTERM)
	return p.wait()
}

// await waits for a line of standard output that starts with prefix.
func (p *process) await(prefix string) *process {
	p.u.Helper()
	p.u.eventually("a line starting with "+prefix, func() bool {
		if p.Done() {
			p.u.Fatalf("%s ended without printing %q", p.line, prefix)
		}
		return strings.Contains("\n"+p.Stdout.String(), "\n"+prefix)
	})
	return p
}

type object = map[string]any

// run runs a command with --json, and requires its exit code and one object.
func (u *user) run(code int, format string, a ...any) (result object) {
	u.Helper()
	p := u.start(format+" --json", a...)
	if got := p.wait(); got != code {
		u.Fatalf("%s exited with %d, want %d", p.line, got, code)
	}
	u.check(json.Unmarshal([]byte(p.Stdout.String()), &result))
	return result
}

// up starts the network, with no archive unless the flags name one, and makes the key "owner".
func (u *user) up(flags string) *process {
	u.Helper()
	u.run(0, "keygen --out owner")
	return u.start("up --dir net --round 200ms --archive none %s", flags).await("ready")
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
	if simhost.Active() {
		u.Fatal("a simulated node has the test's own process ID: use signal")
	}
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
	if !u.program().Poll(done) {
		u.Fatal("gave up waiting for " + what)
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
