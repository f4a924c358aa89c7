package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

// fronted is a network whose two gateways have TLS and a token, and trust a proxy on 127.0.0.1.
type fronted struct {
	*network
	public   *proof.Network
	backends []string // host:port
	roots    *x509.CertPool
	token    string
}

func startFronted(t *testing.T) *fronted {
	f := &fronted{network: start(t, "--gateways", "2", "--replicas", "1", "--round", "250ms"), roots: x509.NewCertPool()}
	f.token = f.ask(exitDone, "token", "add", "--dir", f.Folder(), "shop").text("token")
	certificate, key := f.selfSigned()
	f.roots.AppendCertsFromPEM([]byte(certificate))
	f.write(f.Path("ca.pem"), certificate)
	f.write(f.Path("public.pem"), certificate+key)
	for _, g := range f.Nodes("gateway") {
		g.Stop()
		f.write(filepath.Join(g.Dir, "tls.crt"), certificate)
		f.write(filepath.Join(g.Dir, "tls.key"), key)
		path := filepath.Join(g.Dir, "config.json")
		f.write(path, strings.Replace(f.read(path), "{", `{"trusted_proxies": ["127.0.0.1/32"],`, 1))
		g.Start()
	}
	f.AwaitReady(f.Nodes("gateway")...)
	var err error
	f.public, err = proof.LoadNetwork(f.File())
	f.must(err)
	for _, url := range f.public.Gateways {
		f.backends = append(f.backends, strings.TrimPrefix(url, "http://"))
	}
	return f
}

func (f *fronted) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fronted) write(path, text string) { f.must(os.WriteFile(path, []byte(text), 0o600)) }

func (f *fronted) read(path string) string {
	data, err := os.ReadFile(path)
	f.must(err)
	return string(data)
}

// selfSigned returns a certificate and key for every name in the shipped configurations.
func (f *fronted) selfSigned() (certificate, key string) {
	private, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test"}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		DNSNames: []string{"api.example.org", "edge1.internal", "edge2.internal"}, IPAddresses: []net.IP{{127, 0, 0, 1}},
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(private)
	f.must(errors.Join(certErr, keyErr))
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

// runProxy starts a shipped configuration, with only its paths and addresses changed, and returns its URL.
func (f *fronted) runProxy(program, file string) string {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	f.must(err)
	address := free.Addr().String()
	free.Close()
	text := strings.NewReplacer("/etc/keelstone", f.Dir, "bind :443", "bind "+address, "listen 443", "listen "+address, "maxconn 9000", "maxconn 200",
		"edge1.internal:7400", f.backends[0], "edge2.internal:7401", f.backends[1]).Replace(f.read("../../deploy/proxy/" + file))
	path := f.Path(file)
	cmd := exec.Command(program, "-db", "-f", path)
	if program == "nginx" {
		temp := ""
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			temp += fmt.Sprintf("%s_temp_path %s;", kind, f.Path("nginx-temp"))
		}
		text = "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; " + temp + "\n" + text + "}"
		cmd = exec.Command(program, "-e", "stderr", "-p", f.Dir, "-c", path)
	}
	f.write(path, text)
	var complaints testnet.Text
	cmd.Stderr = &complaints
	f.must(cmd.Start())
	f.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		_ = cmd.Wait()                          // with that signal
		if f.t.Failed() {
			f.t.Log(complaints.String())
		}
	})
	url := "https://" + address
	f.Await(program+" to serve", func() bool { return f.get("127.0.0.1", url+"/health", "") == http.StatusOK })
	return url
}

// get returns the status of a call from an address of this machine, or 0.
func (f *fronted) get(from, url, claimed string) int {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	transport := &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: f.roots}, DisableKeepAlives: true}
	request, _ := http.NewRequestWithContext(f.t.Context(), http.MethodGet, url, nil)
	request.Header.Set("X-Forwarded-For", claimed)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	if response.StatusCode == http.StatusOK && response.Header.Get("Cache-Control") != "no-store" {
		f.t.Errorf("%s may be cached", url)
	}
	return response.StatusCode
}

func (f *fronted) connect(url string, o client.Options) *client.Client {
	o.Gateways, o.RootCAs, o.Token, o.Calls = []string{url}, f.roots, f.token, client.HTTPS
	c, err := client.New(f.public, o)
	f.must(err)
	f.t.Cleanup(c.Close)
	return c
}

func (f *fronted) freshSpend() proof.Spend {
	_, key, _ := ed25519.GenerateKey(nil)
	return proof.SignSpend(f.public.ID, key, proof.Hash{1}, proof.Hash{2})
}

func (f *fronted) spendOnStream(c *client.Client) {
	f.t.Helper()
	results := make(chan client.Result, 1)
	stream, err := c.OpenStream(f.t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { results <- *r }})
	f.must(err)
	defer stream.Close()
	for range 2 {
		f.must(stream.Spend(0, new(f.freshSpend())))
		if r := <-results; r.Outcome != client.Certified {
			f.t.Fatalf("on a stream: %v, %s", r.Outcome, r.Reason)
		}
	}
}

// watchRounds wants a round that was made after the call began, while it is still the newest or nearly.
func (f *fronted) watchRounds(c *client.Client) {
	first, err := c.Latest(f.t.Context())
	f.must(err)
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	defer cancel()
	enough := errors.New("enough")
	err = c.WatchRounds(ctx, first.Round+1, func(seen proof.Checkpoint) error {
		if newest, _ := c.Latest(ctx); newest.Round > seen.Round+8 {
			return fmt.Errorf("round %d came with round %d", seen.Round, newest.Round)
		}
		return enough
	})
	if !errors.Is(err, enough) {
		f.t.Fatal(err)
	}
}

func TestShippedProxies(t *testing.T) {
	for program, file := range map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skipf("%s is not installed; `.ci/run proxies` installs it", program)
			}
			f := startFronted(t)
			url := f.runProxy(program, file)
			c := f.connect(url, client.Options{Timeout: f.Patience})
			if r, _ := c.Spend(t.Context(), f.freshSpend()); r.Outcome != client.Certified {
				t.Fatalf("a call: %v, %s", r.Outcome, r.Reason)
			}
			f.spendOnStream(c)
			f.spendOnStream(f.connect(url, client.Options{Timeout: f.Patience, Carrier: client.GRPC}))
			f.watchRounds(c)
			f.wantNoBlackout(url)
			f.wantAddressesApart(url)

			f.Nodes("gateway")[0].Kill()
			testnet.Kill(f.Nodes("certifier")[:3]...)
			f.Await("the pause", func() bool { return !f.Nodes("gateway")[1].Ready() })
			time.Sleep(3 * time.Second) // long enough for a health check to drop a gateway
			r, _ := f.connect(url, client.Options{Timeout: 5 * time.Second}).Spend(t.Context(), f.freshSpend())
			if r.Refusal != client.NoQuorum {
				t.Fatalf("during a pause: %v, %s", r.Outcome, r.Reason)
			}
		})
	}
}

// wantNoBlackout sends requests that a gateway hangs up on, which a proxy may take for its failure.
func (f *fronted) wantNoBlackout(url string) {
	for range 3 {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), &tls.Config{RootCAs: f.roots})
		f.must(err)
		fmt.Fprint(conn, "GET /keelstone.v1.Gateway/Exchange HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nContent-Length: 5\r\n\r\nhello")
		_, _ = conn.Read(make([]byte, 1)) // any reply will do, or none
		conn.Close()
		if status := f.get("127.0.0.4", url+"/health", ""); status != http.StatusOK {
			f.t.Fatalf("after a stranger's bad request, another caller got %d", status)
		}
	}
}

// wantAddressesApart has one address use up its rate, whatever it claims to be, and wants another served.
func (f *fronted) wantAddressesApart(url string) {
	master := filepath.Join(f.Folder(), "operator", "tokens.json")
	f.write(master, strings.NewReplacer(`"rate": 50,`, `"rate": 0.001,`, `"burst": 200,`, `"burst": 3,`).Replace(f.read(master)))
	f.ask(exitDone, "token", "publish", "--dir", f.Folder())
	url += "/keelstone.v1.Gateway/GetRound?encoding=json&message=%7B%7D"
	claims, limitedInARow := 0, 0
	f.Await("one address to be limited", func() bool {
		claims, limitedInARow = claims+1, limitedInARow+1
		if f.get("127.0.0.2", url, fmt.Sprint("192.0.2.", claims%256)) != http.StatusTooManyRequests {
			limitedInARow = 0
		}
		return limitedInARow == 6
	})
	if status := f.get("127.0.0.3", url, ""); status != http.StatusOK {
		f.t.Fatalf("another address got %d", status)
	}
}

func TestCommandsUseHTTPSProxyAndThePublicURL(t *testing.T) {
	f := startFronted(t)
	var tunnels atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := net.Dial("tcp", f.backends[0])
		if r.Method != http.MethodConnect || r.Host != "api.example.org:443" || err != nil {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		defer far.Close()
		tunnels.Add(1)
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(near, far) //nolint:errcheck // it ends with the tunnel
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()

	f.ask(exitUsage, "gateway", "url", "--dir", f.Folder(), "--node", "gateway-0", "api.example.org")
	for _, g := range f.Nodes("gateway") {
		f.ask(exitDone, "gateway", "url", "--dir", f.Folder(), "--node", g.Name, "https://api.example.org")
	}
	listed, err := proof.LoadNetwork(f.File())
	f.must(err)
	listed.CA = f.read(f.Path("ca.pem"))
	f.write(f.File(), string(listed.Encode()))
	f.Env = append(f.Env, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=", "KEELSTONE_TOKEN="+f.token)
	f.spend(exitDone, 1, 1)
	f.client("bench", "--rate", "10", "--duration", "1s", "--connections", "4", "--timeout", "1m").is("certified", 10)
	if tunnels.Load() < 5 {
		t.Fatalf("%d tunnels", tunnels.Load())
	}
}
