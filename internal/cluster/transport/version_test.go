package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// logLines is a log's destination.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func (l logLines) want(t *testing.T, text string) {
	t.Helper()
	select {
	case line := <-l:
		if !strings.Contains(line, text) {
			t.Fatalf("the log says %q, want %q", line, text)
		}
	case <-time.After(patience):
		t.Fatal("nothing was logged")
	}
}

func (c *cluster) openLogged(name string) (*Transport, logLines) {
	config, lines := c.config(name), make(logLines, 16)
	config.Log = slog.New(slog.NewTextHandler(lines, nil))
	return c.open(config), lines
}

// firstVersion is the handshake of a node that speaks version 1.
func (c *cluster) firstVersion(name string) *tls.Config {
	t := c.open(c.config(name))
	config := t.tlsConfig(func(ed25519.PublicKey, uint64) error { return nil })
	config.NextProtos, config.VerifyConnection = []string{t.protocol(1)}, nil
	return config
}

func countOf(counter prometheus.Counter) float64 {
	var m dto.Metric
	_ = counter.Write(&m) // a counter cannot fail
	return m.GetCounter().GetValue()
}

func TestACallerOfAnotherVersionIsRefusedByName(t *testing.T) {
	c, before := newCluster(t), countOf(rejected.WithLabelValues("version"))
	node, log := c.openLogged(certifier)
	node.Listen(c.listeners[certifier], Receiver{})
	if _, err := tls.Dial("tcp", c.node(certifier).Address, c.firstVersion(leader)); err == nil {
		t.Fatal("it connected")
	}
	log.want(t, "another version of the protocol between nodes: 1, and this node")
	if got := countOf(rejected.WithLabelValues("version")) - before; got != 1 {
		t.Fatalf("counted %v", got)
	}
}

func TestADiallerSaysThatItsVersionWasRefused(t *testing.T) {
	c, before := newCluster(t), countOf(rejected.WithLabelValues("version"))
	other := tls.NewListener(c.listeners[certifier], c.firstVersion(certifier))
	go func() {
		if conn, err := other.Accept(); err == nil {
			defer conn.Close()
			_, _ = conn.Read(make([]byte, 1))
		}
	}()
	node, log := c.openLogged(leader)
	if _, err := node.Exchange(t.Context(), c.node(certifier), []byte("hi")); !errors.Is(err, errOtherVersion) {
		t.Fatal(err)
	}
	log.want(t, "peer="+certifier)
	if got := countOf(rejected.WithLabelValues("version")) - before; got != 1 {
		t.Fatalf("counted %v", got)
	}
}

func TestACallerOfAnotherVersionMayOnlyExchange(t *testing.T) {
	c := newCluster(t)
	answer := func(reply string) func(roster.Node, []byte) []byte {
		return func(roster.Node, []byte) []byte { return []byte(reply) }
	}
	node := c.open(c.config(certifier))
	node.Listen(c.listeners[certifier], Receiver{Exchange: answer("same"), ExchangeAcross: answer("across")})
	config := c.firstVersion(leader)
	config.NextProtos = append(config.NextProtos, node.anyVersion())
	call := func(lane wire.Lane) (*tls.Conn, error) {
		caller, err := tls.Dial("tcp", c.node(certifier).Address, config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { caller.Close() })
		_, _ = caller.Write([]byte{byte(lane)})
		_, err = caller.Read(make([]byte, 1))
		return caller, err
	}
	if _, err := call(wire.Control); err == nil {
		t.Error("it was let in to send messages")
	}
	caller, err := call(exchangeLane)
	if err := errors.Join(err, (&frameWriter{w: caller}).write(frame{head: []byte("hi")})); err != nil {
		t.Fatal(err)
	}
	if reply, err := readShown(&conn{tls: caller}); string(reply) != "across" {
		t.Fatalf("the reply is %q (%v)", reply, err)
	}
}

func TestAMessageOfAnUnknownKindIsSkippedAndCounted(t *testing.T) {
	c, before := newCluster(t), countOf(unknownKinds)
	_, inbox := c.start(certifier)
	conn := c.connect(leader, certifier, wire.Control)
	count := 2 * allowances[roster.Aggregator].backlogMessages // each must give its budget back
	for range count {
		if err := (&frameWriter{w: conn.tls}).write(frame{head: []byte{wire.Version, 255, 1, 2}, bulk: []byte{3}}); err != nil {
			t.Fatal(err)
		}
	}
	say(conn, &wire.Status{}, 1)
	next[wire.Status](t, inbox, leader)
	if got := countOf(unknownKinds) - before; got != float64(count) {
		t.Fatalf("counted %v of %d", got, count)
	}
}
