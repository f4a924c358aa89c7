package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/keyagent"
)

// module is a SoftHSM token behind an OpenSSH agent, as in docs/tasks/hardware-keys.md. Its programs inherit no variable, so they meet no other agent.
type module struct {
	n             *network
	dir, library  string
	tools, socket string
}

const modulePIN = "123456"

func newModule(n *network, tools string) *module {
	dir, err := os.MkdirTemp("", "module") // short, for the socket
	n.must(err)
	n.t.Cleanup(func() { os.RemoveAll(dir) })
	m := &module{n: n, dir: dir, tools: tools, socket: filepath.Join(dir, "agent")}
	m.library, err = filepath.EvalSymlinks(cmp.Or(os.Getenv("KEELSTONE_SOFTHSM"), "/usr/lib/softhsm/libsofthsm2.so"))
	n.must(err)
	n.must(os.Mkdir(filepath.Join(dir, "tokens"), 0o700))
	n.must(os.WriteFile(filepath.Join(dir, "conf"), []byte("directories.tokendir = "+dir+"/tokens\n"), 0o600))
	m.run("softhsm2-util", "--init-token", "--free", "--label", "seat", "--pin", modulePIN, "--so-pin", modulePIN)
	return m
}

func (m *module) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = m.dir, []string{"SOFTHSM2_CONF=" + filepath.Join(m.dir, "conf"), "SSH_AUTH_SOCK=" + m.socket, "SSH_ASKPASS_REQUIRE=never"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // with no terminal, ssh-add reads the PIN from its input
	return cmd
}

func (m *module) run(program string, args ...string) {
	m.n.t.Helper()
	cmd := m.command(program, args...)
	cmd.Stdin = strings.NewReader(modulePIN + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		m.n.t.Fatalf("%s %v: %v: %s", program, args, err, out)
	}
}

// serve starts the agent, and gives it the token's keys.
func (m *module) serve() *os.Process {
	agent := m.command(filepath.Join(m.tools, "ssh-agent"), "-D", "-a", m.socket, "-P", m.library)
	m.n.must(agent.Start())
	m.n.t.Cleanup(func() {
		_ = syscall.Kill(-agent.Process.Pid, syscall.SIGKILL) // with its helper
		_ = agent.Wait()
	})
	m.n.Await("the agent", func() bool {
		_, err := keyagent.List(m.socket)
		return err == nil
	})
	m.run(filepath.Join(m.tools, "ssh-add"), "-s", m.library)
	return agent.Process
}

func TestKeysInARealModule(t *testing.T) {
	tools := os.Getenv("KEELSTONE_OPENSSH")
	if tools == "" {
		t.Skip("needs SoftHSM, and KEELSTONE_OPENSSH to name the folder of OpenSSH 10.1 or later: `.ci/run hardware_keys` sees to both")
	}
	n := start(t, "--round", "250ms")
	seats := n.Nodes("certifier")

	// A certifier's key moves into a module.
	m := newModule(n, tools)
	m.run("softhsm2-util", "--import", keyOf(seats[0]), "--token", "seat", "--label", "moved", "--id", "01", "--pin", modulePIN)
	agent := m.serve()
	seats[0].Stop()
	n.must(os.Remove(keyOf(seats[0])))
	n.ask(exitDone, "key", "link", "--agent", m.socket, "--out", keyOf(seats[0]))
	seats[0].Start()
	n.AwaitReady(seats[0])

	// The operator's next key is born in one.
	m, link := newModule(n, tools), n.Path("next.key")
	m.run("pkcs11-tool", "--module", m.library, "--login", "--pin", modulePIN, "--keypairgen", "--key-type", "EC:edwards25519", "--label", "new", "--id", "01")
	m.serve()
	public := n.ask(exitDone, "key", "link", "--agent", m.socket, "--out", link).text("public_key")
	n.ask(exitDone, "operator", "rotate", "--dir", n.Folder(), "--key", link).is("public_key", public)
	if _, err := config.ReadKey(filepath.Join(n.Folder(), "operator", config.KeyFile)); err == nil {
		t.Error("the operator's folder has a private key")
	}

	const stuck = "keelstone_certifier_signer_stuck"
	n.must(agent.Signal(syscall.SIGSTOP))
	n.Await("the alert's metric", func() bool { return seats[0].Metric(stuck) == 1 })
	n.awaitStatus("it cannot sign, so its seat is silent")
	n.spend(exitDone, "on six seats", "bob")
	n.must(agent.Signal(syscall.SIGCONT))
	n.AwaitReady(seats...)
	seats[1].Stop()
	seats[2].Stop()
	n.Await("a spend that needs the module", func() bool { return n.startSpend("on five seats", "bob").Wait().Code == exitDone })
}
