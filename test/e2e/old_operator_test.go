package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/test/testnet"
)

// copyOperator copies the operator's folder, and returns what puts that in its place.
func (f *fleet) copyOperator() (putBack func()) {
	home := filepath.Join(f.Folder(), "operator")
	f.must(os.CopyFS(f.Path("copy"), os.DirFS(home)))
	return func() {
		f.must(os.RemoveAll(home))
		f.must(os.Rename(f.Path("copy"), home))
	}
}

// rotate replaces the operator's keys, while the machines' operators copy each operator.json into their machines' folders.
func (f *fleet) rotate(flags ...string) testnet.Output {
	rotation := f.Go(append([]string{"operator", "rotate", "--dir", f.Folder()}, flags...)...)
	f.Await("the rotation", func() bool {
		f.copyTrust()
		return rotation.Done()
	})
	return rotation.Wait()
}

func (f *fleet) copyTrust() {
	if trust, err := os.ReadFile(filepath.Join(f.Folder(), "operator", config.TrustFile)); err == nil {
		for machine := range 4 {
			f.must(config.WriteFile(filepath.Join(f.home(machine), config.TrustFile), trust, 0o644))
		}
	}
}

// awaitTokens waits until both gateways take one token, and requires that they then refuse another.
func (f *fleet) awaitTokens(t *testing.T, taken, refused string) {
	t.Helper()
	for gateway := range 2 {
		f.Await("a gateway to take a token", func() bool { return f.honours(gateway, taken) })
		if f.honours(gateway, refused) {
			t.Fatalf("gateway %d takes a revoked token", gateway)
		}
	}
}

// The copy reaches only a machine that has missed the revocation, and its editions overtake that.
func TestAnOldCopyOfTheOperatorsFolderBringsBackNoRevokedToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, putBack := f.deploy(), f.copyOperator()
		f.halt(0)
		f.operate(exitDone, "token", "revoke", "first")
		for machine := 1; machine < 4; machine++ {
			f.halt(machine)
		}
		f.run(0)
		putBack()
		f.Await("that machine to answer", func() bool {
			return strings.Contains(f.Run("machine", "list", "--dir", f.Folder(), "--json").Stdout, `"answers":true`)
		})
		f.operate(exitDone, "token", "add", "second")
		third := f.operate(exitDone, "token", "add", "third").text("token")
		for machine := 1; machine < 4; machine++ {
			f.run(machine)
		}
		f.awaitAll()
		f.Await("the revocation to reach that machine", func() bool { return f.honours(0, third) && !f.honours(0, first) })
		f.awaitTokens(t, third, first)

		f.awaitTokens(t, f.operate(exitDone, "token", "add", "last").text("token"), first)
		if listed := f.Run("token", "list", "--dir", f.Folder()).Stdout; strings.Contains(listed, "first") {
			t.Errorf("the folder still has it:\n%s", listed)
		}
	})
}

func TestAnOldCopyThatPublishesBringsBackNoRevokedToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, putBack := f.deploy(), f.copyOperator()
		f.operate(exitDone, "token", "revoke", "first")
		putBack()
		f.operate(exitDone, "token", "publish")
		f.awaitTokens(t, f.operate(exitDone, "token", "add", "second").text("token"), first)
	})
}

// To a rotation, an old copy looks like the true folder after a theft. So it must be possible to undo the revocation too.
func TestAnOldCopyThatRotatesBringsBackNoRevokedTokenUnlessItIsAsked(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, home := f.deploy(), filepath.Join(f.Folder(), "operator")
		second, putBack := f.operate(exitDone, "token", "add", "second").text("token"), f.copyOperator()
		f.operate(exitDone, "token", "revoke", "first")
		putBack()
		if out := f.rotate(); out.Code != exitDone || !strings.Contains(out.Stdout+out.Stderr, "stay revoked") {
			t.Fatalf("%+v", out)
		}
		for _, gateway := range []string{"gateway-0", "gateway-1"} {
			f.operate(exitDone, "gateway", "renew", "--node", gateway)
		}
		f.awaitTokens(t, f.operate(exitDone, "token", "add", "third").text("token"), first)

		f.must(os.Rename(filepath.Join(home, "tokens.unrevoked.json"), filepath.Join(home, config.TokensFile)))
		f.operate(exitDone, "token", "publish")
		f.operate(exitDone, "token", "revoke", "second")
		f.Await("the gateways to refuse the second", func() bool { return !f.honours(0, second) && !f.honours(1, second) })
		f.awaitTokens(t, first, second)
	})
}

// The copy drops a maker that it has not heard of, and the operator adds that again.
func TestAnOldCopyThatDropsAMakerBringsBackNoRevokedDevice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy()
		putBack, keyFile := f.copyOperator(), f.Path("maker.key")
		key := f.ask(exitDone, "keygen", "--out", keyFile).text("public_key")
		mint := func(device string) string {
			return f.ask(exitDone, "maker", "mint", "--network", f.File(), "--key", keyFile, device).text("token")
		}
		f.operate(exitDone, "maker", "add", "acme", key)
		f.operate(exitDone, "maker", "revoke", "acme", "stolen")
		putBack()
		f.operate(exitDone, "token", "publish")
		f.Await("the maker to be dropped", func() bool { return !f.honours(0, mint("honest")) && !f.honours(1, mint("honest")) })
		f.operate(exitDone, "maker", "add", "acme", key)
		f.awaitTokens(t, mint("honest"), mint("stolen"))

		f.operate(exitDone, "maker", "revoke", "acme", "stolen", "--undo")
		f.Await("the device to be admitted again", func() bool { return f.honours(0, mint("stolen")) })
	})
}

func TestAnOldCopyThatRotatesBringsBackNoRemovedMachine(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy()
		line := f.join(4, filepath.Join(f.Folder(), "invitation.json"), "--site", "site0")
		f.run(4)
		f.operate(exitDone, "machine", "add", line)
		putBack := f.copyOperator()
		f.operate(exitDone, "machine", "remove", hostOf(4))
		putBack()
		if out := f.rotate(); out.Code != exitDone || !strings.Contains(out.Stdout+out.Stderr, hostOf(4)+", and it stays removed") {
			t.Errorf("%+v", out)
		}
		if machines := f.operate(exitDone, "machine", "list").list("machines"); len(machines) != 4 {
			t.Fatalf("%v", machines)
		}
		f.operate(exitDone, "machine", "add", line)
	})
}

// No edition has counted a token that was revoked before the first.
func TestACopyFromBeforeTheMachinesHadTokensBringsBackNoRevokedToken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		made, master := f.create(), filepath.Join(f.Folder(), "operator", config.TokensFile)
		early, err := access.AddToken(master, access.Token{Name: "early"})
		f.must(err)
		putBack := f.copyOperator()
		f.must(access.RevokeToken(master, "early"))
		f.launch(made)
		putBack()
		if out := f.Run("token", "publish", "--dir", f.Folder()); out.Code != exitDone || !strings.Contains(out.Stderr, "stay revoked") {
			t.Errorf("%+v", out)
		}
		f.awaitTokens(t, f.operate(exitDone, "token", "add", "second").text("token"), early)
	})
}

func TestARotationFromBeforeTheLastReachesJoinedCertifiers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy()
		putBack := f.copyOperator()
		if out := f.rotate(); out.Code != exitDone {
			t.Fatalf("%+v", out)
		}
		putBack()
		if out := f.rotate(); out.Code != exitDone {
			t.Fatalf("%+v", out)
		}
		f.operate(exitDone, "roster", "set", "--repair-after", "20m")
	})
}

// The first stops to ask when the certifiers have taken its key, and before that has signed a roster.
func TestAnUnfinishedRotationGivesWayToOneToAnotherKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy()
		putBack := f.copyOperator()
		f.operate(exitDone, "gateway", "remove", "--node", "gateway-3")
		putBack()
		if out := f.rotate(); out.Code == exitDone || !strings.Contains(out.Stderr, "--keep") {
			t.Fatalf("%+v", out)
		}
		key := f.ask(exitDone, "keygen", "--out", f.Path("other.key")).text("public_key")
		if out := f.rotate("--key", f.Path("other.key"), "--keep", "gateway-3"); out.Code != exitDone || !strings.Contains(out.Stdout+out.Stderr, key) {
			t.Fatalf("%+v", out)
		}
		f.operate(exitDone, "roster", "set", "--repair-after", "20m")
	})
}
