package cli

import (
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestALocalNetworkIsOpenOnlyUntilItsFirstToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--replicas 1")
		u.spend(0, 1, 1, "")
		u.run(0, "audit NET --from 0 --to 1")
		up.interrupt()

		shop := u.run(0, "token add --dir net shop")["token"]
		auditor := u.run(0, "token add --dir net auditor --audit")["token"]
		listed := u.run(0, "token list --dir net")["tokens"].([]any)
		u.want(listed[0].(object), "name", "shop", "audit", false)
		u.want(listed[1].(object), "name", "auditor", "audit", true)
		u.run(1, "token open --dir net")

		u.check(os.Remove(u.path("net/gateway-0/tokens.json")))
		u.start("up --dir net").await("ready")
		u.spend(5, 2, 2, "--new")

		u.run(0, "token publish --dir net")
		u.eventually("the tokens to be back", func() bool {
			return u.start("audit NET --from 0 --to 1 --timeout 2s --token %s", auditor).wait() == 0
		})
		refused := u.start("audit NET --from 0 --to 1 --timeout 2s --token %s", shop)
		if refused.wait() == 0 || !strings.Contains(refused.Stderr.String(), "token add --audit") {
			t.Errorf("the shop's audit printed %s", &refused.Stderr)
		}
	})
}

func TestALocalNetworkOfAnEarlierReleaseIsToldHowToOpen(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --replicas 1")
		u.check(os.Remove(u.path("net/operator/tokens.json")))
		u.check(os.Remove(u.path("net/gateway-0/tokens.json")))
		up := u.up("")
		const spend = "spend NET --key owner --source %s --payload %[1]s --new"
		refused := u.start(spend, hash(1))
		code := refused.wait()
		for _, told := range []string{up.Stderr.String(), refused.Stdout.String() + refused.Stderr.String()} {
			if code != 5 || !strings.Contains(told, "keelstone token open --dir") {
				t.Errorf("spend exited with %d, and the step is not named in: %s", code, told)
			}
		}
		u.run(0, "token open --dir net")
		u.eventually("a spend to be taken", func() bool { return u.start(spend, hash(1)).wait() == 0 })
	})
}

func TestANetworkOnManyMachinesCannotBeOpened(t *testing.T) {
	u := newUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("localhost\n"), 0o644))
	u.run(0, "init --dir net --hosts hosts --archive none")
	for _, dir := range []string{"net", "net/localhost/gateway-0"} {
		u.run(1, "token open --dir %s", dir)
	}
	if _, err := os.Stat(u.path("net/localhost/gateway-0/tokens.json")); err == nil {
		t.Error("the gateway has a tokens file")
	}
}

func TestARestoredGatewayBringsBackNoRevokedToken(t *testing.T) {
	u := newUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("127.0.0.1\n"), 0o644))
	u.run(0, "init --dir net --hosts hosts --archive none")
	u.run(0, "token add --dir net thief")
	u.run(0, "backup net/127.0.0.1/gateway-0 --with-keys --out gateway.backup")
	u.run(0, "token revoke --dir net thief")
	u.run(0, "restore restored --from gateway.backup")
	if config.Exists(u.path("restored/tokens.json")) || !config.Exists(u.path("restored/tls.key")) {
		t.Error("the restored folder must have its keys, and not its old tokens")
	}
}

func TestALimitOfZeroIsNotTakenForTheDefault(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net")
	for _, flag := range []string{"quota", "streams", "burst"} {
		u.run(exitUsage, "token add --dir net reader --%s 0", flag)
	}
}
