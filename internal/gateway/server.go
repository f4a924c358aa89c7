package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"strings"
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
		Handler:        corkHTTP2(g.newHandler()),
		ConnContext:    withSocket,
		Protocols:      protocols,
		ReadTimeout:    readTimeout,
		WriteTimeout:   readTimeout + g.timing.acceptedLife + writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: maxConnectionCalls, WriteByteTimeout: writeTimeout},
		ConnState:      new(connections).track,
		// Anyone can cause a failed handshake, so those stay out of the usual log.
		ErrorLog: slog.NewLogLogger(g.config.Log.Handler(), slog.LevelDebug),
	}
	if g.keyPair != nil {
		server.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: g.keyPair.certificate}
	}
	return server
}

func (g *Gateway) newHandler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithCodec(pb.Codec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(pb.MaxRequestBytes),
		connect.WithCompression("gzip", nil, nil), // proofs are hashes, which do not compress
	)
	prefix, calls := keelstonev1connect.NewGatewayHandler(service{Gateway: g}, options)
	grpcExchange := connect.NewBidiStreamHandler(keelstonev1connect.GatewayExchangeProcedure, g.serveGRPC, options)
	exchange := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if websocket.IsWebSocketUpgrade(r) {
			g.serveSocket(w, r)
		} else {
			grpcExchange.ServeHTTP(w, r)
		}
	})

	mux := http.NewServeMux()
	mux.Handle(prefix, g.guard(calls, metered))
	mux.Handle(keelstonev1connect.GatewaySpendProcedure, servePlain(g, g.spend, g.guard(calls, selfMetered)))
	mux.Handle(keelstonev1connect.GatewayLookupProcedure, servePlain(g, g.lookup, g.guard(calls, selfMetered)))
	mux.Handle(keelstonev1connect.GatewayWatchRoundsProcedure, g.guard(calls, streaming))
	mux.Handle(keelstonev1connect.GatewayAuditProcedure, g.guard(calls, streaming))
	mux.Handle(keelstonev1connect.GatewayExchangeProcedure, g.guard(exchange, streaming))
	mux.HandleFunc("GET /ping", ping)
	if g.config.Explorer != nil {
		mux.Handle("/", g.config.Explorer)
	}
	return allowBrowsers(mux)
}

// ping is the sign of life for clients that cannot send HTTP/2's own, such as browsers.
func ping(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusNoContent)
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
		if r.Method == http.MethodPost && r.Header["Origin"] == nil {
			next.ServeHTTP(w, r) // no page asks and no cache keeps the answer, so it needs no headers
		} else {
			browsers.ServeHTTP(w, r)
		}
	})
}

// callKind says how guard limits a call.
type callKind uint8

const (
	metered     callKind = iota // counts as one request
	selfMetered                 // its handler meters it, as a refusal is one of its outcomes
	streaming                   // counts as one request and one open stream, and has no time limit
)

// visit is what a handler knows of its HTTP request.
type visit struct {
	caller  *caller
	control *http.ResponseController
}

type visitKey struct{}

func visitOf(ctx context.Context) visit { return ctx.Value(visitKey{}).(visit) }

var errorWriter = connect.NewErrorWriter()

// guard identifies the caller and applies its limits.
func (g *Gateway) guard(next http.Handler, kind callKind) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := g.access.identify(tokenOf(r), r.RemoteAddr)
		v := visit{from, http.NewResponseController(w)}
		var err error
		switch {
		case from == nil:
			err = connect.NewError(connect.CodeUnauthenticated, errors.New("unknown access token; ask the gateway's operator for one"))
		case isForm(r):
			err = connect.NewError(connect.CodeInvalidArgument, errors.New("send the header 'Content-Type: application/json'"))
		case kind != selfMetered && from.admit(false, clock()) != nil:
			err = exhausted(overRate.Message)
		case kind != streaming:
		case !g.access.openStream(from):
			err = exhausted("too many open streams; close some, or try again later")
		default:
			defer g.access.closeStream(from)
			err = errors.Join(v.control.SetReadDeadline(time.Time{}), v.control.SetWriteDeadline(time.Time{}))
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err) // the caller may have gone
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
	})
}

// isForm reports whether r has the content type that curl gives a body by
// default, which the RPC library would refuse without a word.
func isForm(r *http.Request) bool {
	return r.Header.Get("Content-Type") == "application/x-www-form-urlencoded"
}

func tokenOf(r *http.Request) string {
	if header := r.Header.Get("Authorization"); header != "" {
		if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
			return strings.TrimSpace(token)
		}
		return header // matches no token, and so gets a clear error
	}
	for _, protocol := range websocket.Subprotocols(r) {
		if token, ok := strings.CutPrefix(protocol, pb.TokenSubprotocol); ok {
			return token
		}
	}
	return ""
}
