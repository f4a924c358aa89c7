// Package conns holds clients' TCP connections: accepting, TLS, the HTTP server's
// settings, and the turns in which they are read. It knows nothing of the API.
//
// A connection belongs to the first token that it shows, and otherwise to its address.
// When room runs out, the server closes the oldest of the address that holds the most.
// A token's own connections are never closed to make room, but a device's idle ones are.
//
// Refusing a call costs over half as much as serving it, so a connection that ignores
// refusals is read last.
package conns

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/sys/tcpopt"
)

// Config configures a Server.
type Config struct {
	// KeyPair is nil if the gateway has no certificate, and then serves only loopback.
	KeyPair *KeyPair
	// TrustedProxies are believed when they name a client in X-Forwarded-For.
	TrustedProxies []netip.Prefix
	// LongestCall is how long a handler may take to answer a single call.
	LongestCall time.Duration
	// AdmitsHandshake reports whether there is room for a new TLS client.
	AdmitsHandshake func() bool
	// Unwanted is for the streams' sockets: see [paced.Group].
	Unwanted  func() time.Duration
	Scheduler *Scheduler
	Log       *slog.Logger
}

// Server accepts clients' connections, and speaks TLS and HTTP on them.
type Server struct {
	config Config
	table  *table
	http   *http.Server
}

// NewServer returns a server that passes every request to handler.
func NewServer(config Config, handler http.Handler) *Server {
	s := &Server{config: config, table: newTable(connectionRoom(), config.Scheduler)}
	s.table.paced.Unwanted = config.Unwanted
	s.table.proxies = config.TrustedProxies
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	s.http = &http.Server{
		Handler:        handler,
		ConnContext:    withConnection,
		Protocols:      protocols,
		ReadTimeout:    ReadTimeout,
		WriteTimeout:   ReadTimeout + config.LongestCall + WriteTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionCalls,
			MaxReadFrameSize:     maxFrameBytes,
			WriteByteTimeout:     WriteTimeout,
			SendPingTimeout:      QuietAfter,
			PingTimeout:          VanishedAfter - QuietAfter,
		},
		ConnState: countHTTP,
		// "OPTIONS *" must reach the handler like any other request.
		DisableGeneralOptionsHandler: true,
		// Anyone can cause a failed handshake, so those stay out of the usual log.
		ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	if config.KeyPair != nil {
		s.http.TLSConfig = s.tlsConfig()
	}
	countSecureFrames(s.http)
	return s
}

// OnLoopback reports whether only this machine can reach l.
func OnLoopback(l net.Listener) bool {
	address, _ := l.Addr().(*net.TCPAddr)
	return address != nil && address.IP.IsLoopback()
}

// Serve takes clients from l until Shutdown, and then returns nil.
func (s *Server) Serve(l net.Listener) (err error) {
	tcpopt.DelayAcks(l)
	switch {
	case s.config.KeyPair != nil:
		tcpopt.AcceptOnData(l)
		err = s.http.ServeTLS(clientListener{handshakeLimiter{l, s.admitsHandshake}, s.table}, "", "")
	case OnLoopback(l):
		config := s.tlsConfig()
		config.NextProtos = []string{"h2", "http/1.1"}
		err = s.http.Serve(withOptionalTLS(clientListener{l, s.table}, config, s.admitsHandshake))
	default:
		l.Close()
		return fmt.Errorf("%v is not a loopback address, so clients need TLS: give the gateway a certificate and its key", l.Addr())
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown stops accepting, and lets calls finish until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.http.Shutdown(ctx) != nil {
		return s.http.Close() // the callers that were cut off retry elsewhere
	}
	return nil
}

// Connections counts those that are open.
func (s *Server) Connections() int {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.table.total
}

// StrangersBytes returns what is charged to the connections that have never shown a token.
func (s *Server) StrangersBytes() int64 {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.table.unowned.strangers
}

// tlsConfig suits phones, whose one call costs less than their handshake. A ticket
// would save only the signature, and link one spend to the next.
func (s *Server) tlsConfig() *tls.Config {
	certificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.config.KeyPair.Certificate(), nil }
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: certificate, GetConfigForClient: noteHello,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // an answer is of no use until it is whole
	}
}

// noteHello keeps a whole hello's bytes from being taken for headers, and tells the connection what will follow.
func noteHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := hello.Conn.(*Conn)
	c.settle()
	c.offeredHTTP2 = slices.Contains(hello.SupportedProtos, "h2")
	return nil, nil //nolint:nilnil // this keeps the server's configuration
}
