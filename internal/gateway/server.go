package gateway

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"
	"github.com/rs/cors"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
)

// service implements the calls of keelstone.proto, but for Exchange, which
// skips the generated types.
type service struct {
	keelstonev1connect.UnimplementedGatewayHandler
	*Gateway
}

func (g *Gateway) newServer() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:        g.newDoor(),
		ConnContext:    withConnection,
		Protocols:      protocols,
		ReadTimeout:    readTimeout,
		WriteTimeout:   readTimeout + g.timing.AcceptedLife + writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionCalls,
			MaxReadFrameSize:     maxFrameBytes,
			WriteByteTimeout:     writeTimeout,
			SendPingTimeout:      quietAfter,
			PingTimeout:          vanishedAfter - quietAfter,
		},
		ConnState: countHTTP,
		// "OPTIONS *" must pass the door like any other request.
		DisableGeneralOptionsHandler: true,
		// Anyone can cause a failed handshake, so those stay out of the usual log.
		ErrorLog: slog.NewLogLogger(g.config.Log.Handler(), slog.LevelDebug),
	}
	if g.keyPair != nil {
		server.TLSConfig = g.tlsConfig()
	}
	return server
}

// tlsConfig suits phones, whose one call costs less than their handshake. A ticket
// would save only the signature, and link one spend to the next.
func (g *Gateway) tlsConfig() *tls.Config {
	certificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.certificate(), nil }
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: certificate, GetConfigForClient: settleHello,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // an answer is of no use until it is whole
	}
}

// settleHello keeps a whole hello's bytes from being taken for headers.
func settleHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	hello.Conn.(*connection).settle()
	return nil, nil //nolint:nilnil // this keeps the server's configuration
}

func (g *Gateway) newDoor() *door {
	options := connect.WithHandlerOptions(
		connect.WithCodec(pb.Codec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(pb.MaxRequestBytes),
	)
	prefix, calls := keelstonev1connect.NewGatewayHandler(service{Gateway: g}, options, takeGzip(maxInflatedCall))
	grpcExchange := connect.NewBidiStreamHandler(keelstonev1connect.GatewayExchangeProcedure, g.serveGRPC, options, takeGzip(pb.MaxRequestBytes))
	exchange := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if websocket.IsWebSocketUpgrade(r) {
			g.serveSocket(w, r)
		} else {
			grpcExchange.ServeHTTP(w, r)
		}
	})

	plain := map[string]plainHandler{
		keelstonev1connect.GatewaySpendProcedure:  servePlain(g.spend),
		keelstonev1connect.GatewayLookupProcedure: servePlain(g.lookup),
	}

	mux := http.NewServeMux()
	mux.Handle(prefix, g.guard(calls, metered))
	for path, handler := range plain {
		mux.Handle(path, handler.or(g.guard(calls, selfMetered)))
	}
	mux.Handle(keelstonev1connect.GatewayProveProcedure, g.guard(calls, selfMetered))
	mux.Handle(keelstonev1connect.GatewayWatchRoundsProcedure, g.guard(calls, streaming))
	mux.Handle(keelstonev1connect.GatewayAuditProcedure, g.guard(calls, auditing))
	mux.Handle(keelstonev1connect.GatewayExchangeProcedure, g.guard(exchange, streaming))
	mux.HandleFunc("GET "+pingPath, uncached(ping))
	mux.HandleFunc("GET "+healthPath, uncached(g.serveHealth))
	g.serveGRPCTools(mux)
	if g.config.Explorer != nil {
		mux.Handle("/", g.config.Explorer)
	}
	return &door{access: g.access, proxies: g.config.TrustedProxies, plain: plain, routes: allowBrowsers(mux), overBudget: allowBrowsers(http.HandlerFunc(refuseOverBudget))}
}

const pingPath = "/ping"

// ping is the sign of life for clients that cannot send HTTP/2's own, such as browsers.
func ping(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(http.StatusNoContent)
}

// uncached keeps an answer from caches, which would serve an old round as the newest.
func uncached(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			w.Header().Set("Cache-Control", "no-store")
		}
		next(w, r)
	}
}

// allowBrowsers lets any web page call next.
func allowBrowsers(next http.Handler) http.Handler {
	browsers := cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodPost},
		AllowedHeaders: []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Timeout", "X-Grpc-Web", "X-User-Agent"},
		ExposedHeaders: []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         int(2 * time.Hour / time.Second),
	}).Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if needsCORS(r) {
			browsers.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// needsCORS is false when no page asks and no cache keeps the answer.
func needsCORS(r *http.Request) bool { return r.Method != http.MethodPost || r.Header["Origin"] != nil }
