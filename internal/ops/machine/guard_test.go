package machine

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/joining"
)

// tokenBench is a machine whose gateway runs, and has the token "shop".
type tokenBench struct {
	*bench
	master string
	serial uint64
}

func newTokenBench(t *testing.T) *tokenBench {
	b := &tokenBench{bench: newBench(t), master: filepath.Join(t.TempDir(), config.TokensFile)}
	b.place("gateway-1")
	b.add("shop")
	b.wantRunning("gateway-1")
	return b
}

func (b *tokenBench) edition() *joining.Edition {
	file, err := os.ReadFile(b.master)
	b.must(err)
	b.serial++
	tokens, err := joining.SignTokens(b.operator, b.key, b.serial, file, joining.History{})
	b.must(err)
	return tokens
}

func (b *tokenBench) send() *wire.MachineStock {
	operator, _ := b.rosters.current().Node(roster.OperatorName)
	return b.nodes.supplies.receive(operator, b.edition().Supply())
}

func (b *tokenBench) add(name string) *wire.MachineStock {
	_, err := access.AddToken(b.master, access.Token{Name: name})
	b.must(err)
	return b.send()
}

// block makes every write of the machine's tokens fail, until mend is called.
func (b *tokenBench) block() (mend func()) {
	path := b.nodes.own.Path("tokens.signed")
	b.must(os.Rename(path, path+".aside"))
	b.must(os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
	return func() {
		b.must(os.RemoveAll(path))
		b.must(os.Rename(path+".aside", path))
	}
}

func (b *tokenBench) gatewayEnded() bool {
	select {
	case <-b.last.ended:
		return true
	default:
		return false
	}
}

func TestAGatewayStaysDownWhileARevocationCannotBeWritten(t *testing.T) {
	b := newTokenBench(t)
	mend := b.block()
	if stock, report := b.add("kiosk"), b.tend(); stock.Problem == "" || report.Problems == nil || b.gatewayEnded() {
		t.Fatalf("a new token that cannot be stored is reported, and stops nothing: %q, %+v", stock.Problem, report)
	}
	b.must(access.RevokeToken(b.master, "shop"))
	b.send()
	for range 2 {
		report := b.tend()
		if !b.gatewayEnded() || report.Running != nil || !slices.ContainsFunc(report.Problems, func(p string) bool { return strings.Contains(p, "revoked") }) {
			t.Fatalf("the gateway runs on with a revoked token: %+v", report)
		}
	}
	mend()
	b.wantRunning("gateway-1")
	tokens, err := access.ListTokens(b.nodes.own.Path("gateway-1/" + config.TokensFile))
	if b.must(err); len(tokens) != 1 || tokens[0].Name != "kiosk" {
		t.Errorf("it came back with %+v", tokens)
	}
	if shelf, err := joining.ReadShelf(b.nodes.own.Dir); err != nil || shelf.Newest().Serial != b.serial {
		t.Errorf("the machine has not stored the last edition: %v", err)
	}
}

func TestAServiceThatRestartsOnAFullDiskStartsNoGatewayOnRevokedTokens(t *testing.T) {
	b := newTokenBench(t)
	b.nodes.processes.StopAll()
	b.nodes.supplies = newSupplies(b.nodes.own, b.rosters, b.nodes.log, func() {})
	b.block()
	b.must(access.RevokeToken(b.master, "shop"))
	b.nodes.supplies.takeTokens(b.edition().Tokens) // from another machine
	if report := b.tend(); report.Running != nil || b.started != 1 {
		t.Fatalf("%+v", report)
	}
}

func TestAGatewayIsKilledIfTheWriteOfARevocationHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTokenBench(t)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go b.nodes.supplies.guard.run(ctx, b.nodes.log)
		b.add("kiosk")
		b.must(access.RevokeToken(b.master, "kiosk"))
		b.send()
		if time.Sleep(2 * writePatience); b.gatewayEnded() {
			t.Fatal("it was killed for a revocation that it has")
		}

		b.nodes.supplies.writing.Lock() // as a write that hangs does
		defer b.nodes.supplies.writing.Unlock()
		b.must(access.RevokeToken(b.master, "shop"))
		b.nodes.supplies.takeTokens(b.edition().Tokens)
		if time.Sleep(writePatience / 2); b.gatewayEnded() {
			t.Fatal("it was killed while the write was only slow")
		}
		if time.Sleep(writePatience); !b.gatewayEnded() {
			t.Fatal("it runs on with a revoked token")
		}
	})
}
