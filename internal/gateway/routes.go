package gateway

import (
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/calls"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/gateway/reads"
)

// api puts the calls of keelstone.proto together, but for Exchange, which skips the generated types.
type api struct {
	*singleCalls
	*readCalls
	unimplemented
}

type (
	singleCalls = calls.Service
	readCalls   = reads.Service
	// unimplemented is one level deeper than the others, so that their methods win.
	unimplemented struct {
		keelstonev1connect.UnimplementedGatewayHandler
	}
)

// routes returns the handler of every path.
func (g *Gateway) routes() http.Handler {
	single := calls.New(g.intake, g.scheduler, g.view.Chain, g.reads.Ancestry)
	options := connect.WithHandlerOptions(
		connect.WithCodec(pb.Codec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(pb.MaxRequestBytes),
	)
	prefix, library := keelstonev1connect.NewGatewayHandler(api{singleCalls: single, readCalls: g.reads}, options, guard.TakeGzip(guard.MaxInflatedCall))
	grpcExchange := connect.NewBidiStreamHandler(keelstonev1connect.GatewayExchangeProcedure, g.streams.ServeGRPC, options, guard.TakeGzip(pb.MaxRequestBytes))
	exchange := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if websocket.IsWebSocketUpgrade(r) {
			g.streams.ServeSocket(w, r)
		} else {
			grpcExchange.ServeHTTP(w, r)
		}
	})

	plain := single.Plain()
	mux := http.NewServeMux()
	mux.Handle(prefix, guard.Limit(g.access, library, guard.Metered))
	for path, handler := range plain {
		mux.Handle(path, handler.Or(guard.Limit(g.access, library, guard.SelfMetered)))
	}
	mux.Handle(keelstonev1connect.GatewayGetHandoversProcedure, guard.Limit(g.access, library, guard.FollowUp))
	mux.Handle(keelstonev1connect.GatewayProveProcedure, guard.Limit(g.access, library, guard.SelfMetered))
	mux.Handle(keelstonev1connect.GatewayWatchRoundsProcedure, guard.Limit(g.access, library, guard.Streaming))
	mux.Handle(keelstonev1connect.GatewayAuditProcedure, guard.Limit(g.access, library, guard.Auditing))
	mux.Handle(keelstonev1connect.GatewayExchangeProcedure, guard.Limit(g.access, exchange, guard.Streaming))
	mux.Handle("GET "+datagram.TurnPath, guard.Limit(g.access, http.HandlerFunc(g.serveKnock), guard.Metered))
	mux.HandleFunc("GET "+guard.PingPath, guard.Uncached(ping))
	mux.HandleFunc("GET "+guard.HealthPath, guard.Uncached(g.reads.ServeHealth))
	g.serveGRPCTools(mux)
	if g.config.Explorer != nil {
		mux.Handle("/", guard.UnlessFlooding(g.config.Explorer))
	}
	return g.sendProxiesAway(guard.New(g.access, mux, plain))
}

// needShards are the calls that a gateway which is cut off can only refuse.
var needShards = []string{
	keelstonev1connect.GatewaySpendProcedure, keelstonev1connect.GatewayLookupProcedure,
	keelstonev1connect.GatewayProveProcedure, keelstonev1connect.GatewayExchangeProcedure,
}

// sendProxiesAway hangs up on those calls while /health fails. A proxy that makes no health checks takes
// any reply to a POST for an answer, and favours the gateway that gives it soonest.
func (g *Gateway) sendProxiesAway(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conns.FromContext(r.Context()).Proxied() && slices.Contains(needShards, r.URL.Path) && g.stillUnfit() {
			conns.FromContext(r.Context()).Drop()
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
}

// stillUnfit looks again if the last tick found the gateway unfit, as the first tick after a start does.
func (g *Gateway) stillUnfit() bool { return g.wasUnfit.Load() && g.reads.Unfit() != "" }

// ping is the sign of life for clients that cannot send HTTP/2's own, such as browsers.
func ping(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(http.StatusNoContent)
}
