package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway/access"
)

var (
	benchConnections = flag.Int("connections", 1000, "connections in the benchmarks; each spends 37.5 times a second")
	benchSpan        = flag.Duration("span", 6*time.Second, "how long each benchmark measures")
)

// benchGateway is a gateway in another process.
type benchGateway struct {
	*benchTree
	url   string
	roots *x509.CertPool
	cpu   func() time.Duration
}

func startBenchGateway(b *testing.B, secure bool, args ...string) *benchGateway {
	g, folder := &benchGateway{benchTree: newBenchTree(), url: "http://"}, ""
	if secure {
		folder = b.TempDir()
		g.url, g.roots = "https://", writeCertificate(b, folder)
	}
	tokens := filepath.Join(b.TempDir(), "tokens.json")
	if err := access.OpenToAll(tokens); err != nil {
		b.Fatal(err)
	}
	process := exec.Command(os.Args[0], args...)
	process.Env, process.Stderr = append(os.Environ(), benchGatewayEnv+"="+folder, benchTokensEnv+"="+tokens), os.Stderr
	input, _ := process.StdinPipe()
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		input.Close()
		_ = process.Wait() // it has reported any failure itself
	})
	read := func(into any) {
		if _, err := fmt.Fscanln(output, into); err != nil {
			b.Fatal(err)
		}
	}
	var address string
	read(&address)
	g.url += address
	g.cpu = func() (used time.Duration) {
		fmt.Fprintln(input)
		read(&used)
		return used
	}
	return g
}

func (g *benchGateway) client(b *testing.B, carrier client.Carrier) *client.Client {
	c, err := client.New(g.chain.Network, client.Options{Gateways: []string{g.url}, RootCAs: g.roots, Carrier: carrier})
	if err != nil {
		b.Fatal(err)
	}
	return c
}

// measure runs load twice, and reports each side's CPU for each operation of the second run.
func (g *benchGateway) measure(b *testing.B, load func(time.Duration) (operations int)) {
	load(2 * time.Second)
	theirs, ours := g.cpu(), cpuTime()
	operations := float64(load(*benchSpan))
	b.ReportMetric(float64((g.cpu()-theirs).Microseconds())/operations, "gateway-µs")
	b.ReportMetric(float64((cpuTime()-ours).Microseconds())/operations, "client-µs")
	b.ReportMetric(0, "ns/op")
}

// openLoop calls send at a steady rate, and returns how often.
func openLoop(perSecond float64, span time.Duration, send func()) (sent int) {
	for start := time.Now(); time.Since(start) < span; time.Sleep(500 * time.Microsecond) {
		for ; float64(sent) < time.Since(start).Seconds()*perSecond; sent++ {
			send()
		}
	}
	return sent
}

// waits collects how long spends took.
type waits struct {
	mu     sync.Mutex
	all    []time.Duration
	failed atomic.Int64
}

var benchStart = time.Now()

func (w *waits) note(r *client.Result) {
	if r.Outcome == client.Certified {
		w.mu.Lock()
		w.all = append(w.all, time.Since(benchStart)-time.Duration(r.Tag))
		w.mu.Unlock()
	} else if r.Outcome != client.Spent {
		w.failed.Add(1)
	}
}

func (w *waits) report(b *testing.B) {
	if w.failed.Load() > 0 {
		b.Fatalf("%d requests got no proof", w.failed.Load())
	}
	slices.Sort(w.all)
	b.ReportMetric(w.all[len(w.all)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(w.all[len(w.all)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkStreams gives the CPU of a spend and 0.3 lookups, each sent at its own time.
func BenchmarkStreams(b *testing.B) {
	for _, test := range []struct {
		name    string
		carrier client.Carrier
		secure  bool
	}{{"websocket", client.WebSocket, false}, {"websocket-tls", client.WebSocket, true}, {"grpc", client.GRPC, false}} {
		b.Run(test.name, func(b *testing.B) {
			g := startBenchGateway(b, test.secure)
			c, streams := g.client(b, test.carrier), make([]*client.Stream, *benchConnections)
			var w waits
			for i := range streams {
				var err error
				streams[i], err = c.OpenStream(b.Context(), client.StreamOptions{OnResult: w.note})
				if err != nil {
					b.Fatal(err)
				}
				defer streams[i].Close()
			}
			g.measure(b, func(span time.Duration) int {
				return openLoop(37.5*float64(len(streams)), span, func() {
					spend := &g.spends[rand.IntN(len(g.spends))]
					err := streams[rand.IntN(len(streams))].Spend(uint64(time.Since(benchStart)), spend)
					if err == nil && rand.IntN(10) < 3 {
						err = streams[rand.IntN(len(streams))].Lookup(0, spend.StateID(), 0)
					}
					if err != nil {
						b.Fatal(err)
					}
				})
			})
			for _, s := range streams {
				if err := s.Drain(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
			w.report(b)
		})
	}
}

// BenchmarkCalls gives the CPU of a spend as a single call from the Go client, over HTTP/2 and TLS.
func BenchmarkCalls(b *testing.B) {
	g := startBenchGateway(b, true)
	c, clients := g.client(b, client.WebSocket), make([]*client.Client, *benchConnections/2)
	for i := range clients {
		clients[i] = c.Fork()
		if _, err := clients[i].Status(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	var w waits
	var calls sync.WaitGroup
	g.measure(b, func(span time.Duration) int {
		return openLoop(30*float64(len(clients)), span, func() {
			start := time.Since(benchStart)
			calls.Go(func() {
				r, _ := clients[rand.IntN(len(clients))].Spend(b.Context(), g.spends[rand.IntN(len(g.spends))])
				r.Tag = uint64(start)
				w.note(&r)
			})
		})
	})
	calls.Wait()
	w.report(b)
}

// BenchmarkJSON gives the CPU of a spend as an HTTP/1.1 call with JSON.
func BenchmarkJSON(b *testing.B) {
	for _, test := range []struct {
		name                string
		secure, keep, cache bool
	}{
		{name: "plain-kept", keep: true}, {name: "tls-kept", secure: true, keep: true},
		{name: "tls-resumed", secure: true, cache: true}, {name: "tls-new", secure: true},
	} {
		b.Run(test.name, func(b *testing.B) {
			g := startBenchGateway(b, test.secure, "instant")
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: g.roots}, DisableKeepAlives: !test.keep, MaxIdleConnsPerHost: 256}
			if test.cache {
				transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
			}
			body := spendJSON(g.spends[0], "")
			g.measure(b, func(span time.Duration) int {
				var callers sync.WaitGroup
				var done atomic.Int64
				for range 64 {
					callers.Go(func() {
						for start := time.Now(); time.Since(start) < span; done.Add(1) {
							if err := postSpend(transport, g.url, body); err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				callers.Wait()
				return int(done.Load())
			})
		})
	}
}

func postSpend(transport *http.Transport, url, body string) error {
	response, err := (&http.Client{Transport: transport}).Post(url+"/keelstone.v1.Gateway/Spend", "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(text), "OUTCOME_CERTIFIED") {
		err = fmt.Errorf("answered %s", text)
	}
	return err
}
