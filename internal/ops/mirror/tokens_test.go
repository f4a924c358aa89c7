package mirror

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/gateway/access"
)

func TestAMirrorIsOpenOnlyUntilItHasHadTokens(t *testing.T) {
	w := newWorld(t, "tokens")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer l.Close()
	start := func() *access.Gate {
		front := Front{mirror: &Mirror{Options: Options{Network: w.Network, Dir: w.dir}}}
		c, err := front.gatewayConfig(l)
		w.must(err)
		gate, err := access.New(c.TokensFile, w.Network.ID, time.Second, 0, slog.New(slog.DiscardHandler))
		w.must(err)
		return gate
	}
	want := func(when string, gate *access.Gate, open bool) {
		w.must(gate.Reload())
		if anyone, _ := gate.Identify("", netip.Addr{}); (anyone.MayAudit() == nil) != open {
			t.Errorf("%s, open is %v", when, !open)
		}
	}
	gate, own := start(), filepath.Join(t.TempDir(), config.TokensFile)
	want("at first", gate, true)
	want("after a restart", start(), true)

	_, err = access.AddToken(own, access.Token{Name: "regulator", Audit: true})
	w.must(err)
	w.must(os.Rename(own, filepath.Join(w.dir, config.TokensFile)))
	want("once it is given tokens", gate, false)
	w.must(os.Remove(filepath.Join(w.dir, config.TokensFile)))
	want("after a restart without them", start(), false)
}
