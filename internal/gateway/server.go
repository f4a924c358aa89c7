package gateway

import (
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
	"keelstone.example/keelstone/internal/gateway/access"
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
		MinVersion: tls.VersionTLS12, GetCertificate: certificate, GetConfigForClient: g.admitHello,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // an answer is of no use until it is whole
	}
}

func (g *Gateway) newDoor() *door {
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

// callKind says how guard limits a call.
type callKind uint8

const (
	metered     callKind = iota // counts as one request
	selfMetered                 // its handler meters it, as a refusal is one of its outcomes
	streaming                   // counts as one request and one open stream, and lasts as long as its connection
	auditing                    // is streaming, for those who have the right
)

var errorWriter = connect.NewErrorWriter()

// guard applies the caller's rights and rates, before the call's body is read.
func (g *Gateway) guard(next http.Handler, kind callKind) http.Handler {
	return uncached(func(w http.ResponseWriter, r *http.Request) {
		v := visitOf(r.Context())
		err := v.check(r, kind)
		if err == nil && (kind == streaming || kind == auditing) {
			opened := g.access.OpenStream(v.caller)
			if opened {
				defer g.access.CloseStream(v.caller)
				w.Header().Set("X-Accel-Buffering", "no") // or nginx holds messages until its buffer is full
				err = errors.Join(v.control.SetReadDeadline(time.Time{}), v.control.SetWriteDeadline(time.Time{}))
			} else {
				err = exhausted("too many open streams; close some, or try again later")
			}
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err) // the caller may have gone
			return
		}
		next.ServeHTTP(w, r)
		if kind == selfMetered && !v.understood {
			countRefusal(r, v.caller)
		}
	})
}

// check counts a call against its caller's rate, and says why it may not go on.
func (v *visit) check(r *http.Request, kind callKind) error {
	if v.badToken.GetGatewayBusy() {
		return connect.NewError(connect.CodeUnavailable, errors.New(v.badToken.Message))
	}
	if v.badToken != nil {
		countRefusal(r, v.caller)
		return connect.NewError(connect.CodeUnauthenticated, errors.New(v.badToken.Message))
	}
	if isForm(r) {
		countRefusal(r, v.caller)
		return connect.NewError(connect.CodeInvalidArgument, errors.New("send the header 'Content-Type: application/json'"))
	}
	if kind == selfMetered {
		return nil
	}
	why := v.caller.Admit(false)
	if why == access.Flooding {
		v.connection.hangUpOn(v.caller)
	}
	if why != nil {
		return exhausted(access.OverRate.Message)
	}
	if kind == auditing {
		return v.caller.MayAudit()
	}
	return nil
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
