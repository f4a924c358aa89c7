package cli

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/targets"
)

func (u *user) read(name string) string {
	u.Helper()
	data, err := os.ReadFile(name)
	u.check(err)
	return string(data)
}

// admin gets a path from a node's admin port.
func (u *user) admin(address, path string) (status int, body string) {
	u.Helper()
	response, err := http.Get("http://" + address + path)
	u.check(err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	u.check(err)
	return response.StatusCode, string(data)
}

// targets returns each node's admin address, as Prometheus would learn it.
func (u *user) targets() map[string]string {
	u.run(0, "targets --dir net --out targets.json")
	var groups []targets.Group
	u.check(json.Unmarshal([]byte(u.read(u.path("targets.json"))), &groups))
	addresses := map[string]string{}
	for _, g := range groups {
		addresses[g.Labels["node"]] = g.Targets[0]
	}
	return addresses
}

func TestMonitoringNamesRealMetricsAndLeaksNoSecret(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --round 200ms --replicas 1 --spares 1")
	token := u.run(0, "token add --dir net wallet")["token"].(string)
	u.run(0, "maker add --dir net acme %s", u.run(0, "keygen --out maker.key")["public_key"])
	u.env = append(u.env, tokenVariable+"="+token)
	u.run(0, "keygen --out owner")
	u.start("up --dir net --log-level debug").await("ready")
	u.spend(0, 1, 1, "")

	secrets := []string{token}
	var metrics, shown strings.Builder
	fmt.Fprint(&shown, u.run(0, "status NET"))
	for name, address := range u.targets() {
		dir := "net/" + strings.TrimPrefix(name, "machine-")
		key, err := config.ReadKey(u.path(dir + "/node.key"))
		u.check(err)
		pem := strings.Split(u.read(u.path(dir+"/node.key")), "\n")[1]
		secrets = append(secrets, string(key.Seed()), hex.EncodeToString(key.Seed()), base64.StdEncoding.EncodeToString(key.Seed())[:40], pem)
		for _, path := range []string{"/metrics", "/livez", "/readyz", "/targets", "/debug/pprof/cmdline", "/debug/pprof/goroutine?debug=2", "/debug/pprof/heap?debug=1"} {
			_, body := u.admin(address, path)
			shown.WriteString(body)
			if path == "/metrics" {
				metrics.WriteString(body)
				if strings.Contains(body, "keelstone_aggregator_") != strings.HasPrefix(name, "aggregator") {
					t.Errorf("%s must export a replica's metrics exactly if it is one", name)
				}
			}
		}
		for line := range strings.Lines(u.read(u.path(dir + "/log"))) {
			var entry struct{ Time, Level, Msg, Node string }
			if json.Unmarshal([]byte(line), &entry) != nil || entry.Node != name || entry.Time == "" || entry.Level == "" || entry.Msg == "" {
				t.Errorf("%s logs %q", name, line)
			}
			shown.WriteString(line)
		}
	}
	for i, secret := range secrets {
		if strings.Contains(shown.String(), secret) {
			t.Errorf("secret %d is shown", i)
		}
	}
	requireExported(u, metrics.String())
}

// requireExported checks each metric in the rules, the dashboard and the manual,
// with the values of its own labels that they select.
func requireExported(u *user, metrics string) {
	selector := regexp.MustCompile(`\b((?:keelstone|process)_[a-z_]*[a-z])\b(?:\{([^}]*)\})?`)
	matcher := regexp.MustCompile(`(outcome|reason)=~?\\?"([a-z_|]+)`)
	for _, file := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/keelstone.json", "docs/reference/alerts.md", "docs/tasks/monitor.md"} {
		named := selector.FindAllStringSubmatch(u.read("../../"+file), -1)
		if len(named) == 0 {
			u.Errorf("%s names no metric", file)
		}
		for _, m := range named {
			patterns := []string{`[{ ]`}
			for _, label := range matcher.FindAllStringSubmatch(m[2], -1) {
				for value := range strings.SplitSeq(label[2], "|") {
					patterns = append(patterns, `\{.*`+label[1]+`="`+value+`"`)
				}
			}
			for _, pattern := range patterns {
				if !regexp.MustCompile(`\n` + m[1] + pattern).MatchString(metrics) {
					u.Errorf("%s names %s, which no node exports", file, m[0])
				}
			}
		}
	}
}

func TestEveryAlertHasARunbook(t *testing.T) {
	u := newUser(t)
	rules, runbook := u.read("../../deploy/prometheus/alerts.yml"), u.read("../../docs/reference/alerts.md")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	for _, alert := range alerts {
		if !strings.Contains(runbook, "\n### "+alert[1]+"\n") || !strings.Contains(rules, "docs/reference/alerts.md#"+strings.ToLower(alert[1])+"\n") {
			t.Errorf("%s has no section, or no link to it", alert[1])
		}
	}
	if sections := strings.Count(runbook, "\n### Keelstone"); sections != len(alerts) {
		t.Errorf("%d sections for %d alerts", sections, len(alerts))
	}
}

func TestANodeThatCannotServeIsLiveButNotReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1")
		addresses := u.targets()
		for _, name := range []string{"certifier-4", "certifier-5", "certifier-6"} {
			u.halt(name, syscall.SIGTERM)
		}
		await := func(want int) {
			for _, name := range []string{"aggregator-0-0", "gateway-0"} {
				u.eventually(fmt.Sprint(name, " to answer ", want), func() bool {
					if live, _ := u.admin(addresses[name], "/livez"); live != http.StatusOK {
						t.Fatalf("%s is not live", name)
					}
					ready, _ := u.admin(addresses[name], "/readyz")
					return ready == want
				})
			}
		}
		await(http.StatusServiceUnavailable)
		u.start("node net/certifier-4")
		await(http.StatusOK)
	})
}
