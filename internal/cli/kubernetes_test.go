package cli

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

func needJQ(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("manifests.sh needs jq")
	}
}

func (u *user) manifests(folder string) (string, error) {
	_, here, _, _ := runtime.Caller(0) // a simulated test runs in its own folder
	script := filepath.Join(filepath.Dir(here), "../../deploy/kubernetes/manifests.sh")
	said, err := exec.Command(script, "image", u.path(folder)).CombinedOutput()
	return string(said), err
}

// mountSecret writes the files of the manifests' first secret, and returns their size.
func (u *user) mountSecret(yaml, dir string) (size int) {
	secret, _, _ := strings.Cut(yaml, "\n---\n")
	_, secret, _ = strings.Cut(secret, "\ndata:\n")
	u.check(os.MkdirAll(u.path(dir), 0o700))
	for _, file := range regexp.MustCompile(`(?m)^  (\S+): (\S+)$`).FindAllStringSubmatch(secret, -1) {
		data, err := base64.StdEncoding.DecodeString(file[2])
		u.check(err)
		u.check(os.WriteFile(u.path(dir+"/"+file[1]), data, 0o600))
		size += len(data)
	}
	return size
}

// The certifiers' steps make rosters that nobody signs, and only the chain proves one.
func TestAReplicaThatHasMovedRunsFromItsSecret(t *testing.T) {
	needJQ(t)
	simulate(t, func(t *testing.T) {
		const name, folder = "aggregator-0-2", "net/127.0.0.1/aggregator-0-2"
		u := newUser(t)
		u.machines("--admin-on all")
		move := u.start("move --dir net --node %s --host 127.0.0.1", name).await("wrote " + folder)
		moved := u.start("node %s", folder)
		u.want(object{"exit": move.wait()}, "exit", 0)
		moved.interrupt()

		yaml, err := u.manifests(folder)
		u.check(err)
		u.mountSecret(yaml, "pod")
		u.want(u.run(0, "roster show --dir pod"), "version", u.rosterVersion())
		u.start("node pod")
		u.awaitReady(name)
	})
}

func TestAGatewaysSecretHoldsThousandsOfTokensOrIsRefused(t *testing.T) {
	needJQ(t)
	const folder, terminals = "net/a.test/gateway-0", 4000
	u := newUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("a.test\n"), 0o644))
	u.run(0, "init --dir net --hosts hosts --archive none --admin-on all")
	manifests := func(revokedPhones int) (string, error) {
		tokens := make([]access.Token, terminals)
		for i := range tokens {
			tokens[i] = access.Token{Name: fmt.Sprint("terminal-", i), Hash: proof.Hash(newPublicKey()), Rate: 100, Burst: 201, Quota: 864001, Streams: 16}
		}
		maker := access.Maker{Name: "acme", Keys: []proof.PublicKey{proof.PublicKey(newPublicKey())}, Rate: 1, Burst: 1, DeviceRate: 1, DeviceBurst: 1, MaxLife: 1}
		for range revokedPhones {
			maker.Revoked = append(maker.Revoked, rand.Text())
		}
		text, err := json.MarshalIndent(object{"version": 2, "anonymous": access.DefaultAnonymous, "tokens": tokens, "makers": []access.Maker{maker}}, "", "  ")
		u.check(err)
		u.check(os.WriteFile(u.path(folder+"/tokens.json"), text, 0o600))
		return u.manifests(folder)
	}

	yaml, err := manifests(30_000)
	u.check(err)
	size := u.mountSecret(yaml, ".")
	if tokens, err := access.ListTokens(u.path("tokens.json")); size > 1<<20 || len(tokens) != terminals {
		t.Errorf("the secret has %d bytes, and %d tokens (%v)", size, len(tokens), err)
	}
	u.check(os.Truncate(u.path("tokens.json"), 100_000))
	if _, err := access.ListTokens(u.path("tokens.json")); err == nil {
		t.Error("a file that is cut short is taken")
	}

	if said, err := manifests(80_000); err == nil || !strings.Contains(said, "tokens.json is too large") || strings.Contains(said, "kind:") {
		t.Errorf("with too many, it prints %.200s (%v)", said, err)
	}
}
