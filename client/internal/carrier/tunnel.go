package carrier

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/gorilla/websocket"
)

// useProxy sends a dialer through the gateway's proxy, if it has one. It takes the schemes that single calls do.
// The WebSocket library's own tunnel knows no https proxy, and panics on a refusal that gives no reason.
func (c *Config) useProxy(dialer *websocket.Dialer, gateway string) error {
	if c.Proxy == nil {
		return nil
	}
	u, _ := url.Parse(gateway) // it has been checked
	proxy, err := c.Proxy(&http.Request{URL: u})
	switch {
	case proxy == nil:
	case strings.HasPrefix(proxy.Scheme, "socks5"): // either way the proxy resolves the name
		dialer.Proxy = http.ProxyURL(&url.URL{Scheme: "socks5", User: proxy.User, Host: net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "1080"))})
	default:
		dialer.NetDialContext = c.tunnel(proxy, dialer.NetDialContext)
	}
	return err
}

// tunnel returns a way to dial through an HTTP proxy.
func (c *Config) tunnel(proxy *url.URL, dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		port := "80"
		if proxy.Scheme == "https" {
			port = "443"
		}
		raw, err := dial(ctx, network, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, func() { raw.Close() })()
		conn := raw
		if proxy.Scheme == "https" {
			conn = tls.Client(raw, c.proxyTLS(proxy.Hostname()))
		}
		if err := askForTunnel(ctx, conn, proxy, address); err != nil {
			raw.Close()
			return nil, err
		}
		return conn, nil
	}
}

// proxyTLS trusts the system's roots beside the caller's, as a network's authority signs only gateways.
// Two pools cannot be merged, so the library's check is made once for each.
func (c *Config) proxyTLS(name string) *tls.Config {
	verify := func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{DNSName: name, Intermediates: x509.NewCertPool()}
		for _, link := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(link)
		}
		_, err := state.PeerCertificates[0].Verify(options)
		if err != nil && c.TLS != nil {
			options.Roots = c.TLS.RootCAs
			_, err = state.PeerCertificates[0].Verify(options)
		}
		return err
	}
	return &tls.Config{ServerName: name, InsecureSkipVerify: true, VerifyConnection: verify}
}

func askForTunnel(ctx context.Context, conn net.Conn, proxy *url.URL, address string) error {
	ask := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		ask.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := ask.Write(conn); err != nil {
		return err
	}
	// The gateway says nothing until it is spoken to, so the reader takes only the proxy's bytes.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHandshakeBytes)), ask) //nolint:bodyclose // the body is the tunnel
	if err != nil {
		return err
	}
	return checkTunnel(ctx, proxy, ask, response)
}
