package gateway

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/guard"
)

// serveGRPCTools adds the two services that standard gRPC tools expect: health and reflection.
func (g *Gateway) serveGRPCTools(mux *http.ServeMux) {
	small := connect.WithHandlerOptions(connect.WithReadMaxBytes(guard.SmallBody), guard.TakeGzip(guard.SmallBody))

	prefix, health := grpchealth.NewHandler(g.reads.GRPCHealth(), small)
	mux.Handle(prefix+"Check", health) // unmetered, like guard.HealthPath
	mux.Handle(prefix+"Watch", guard.Limit(g.access, g.untilClosing(health), guard.Streaming))

	// A reflection stream is a plain call, so it ends at conns.ReadTimeout. Tools open another.
	reflector := grpcreflect.NewStaticReflector(keelstonev1connect.GatewayName, grpchealth.HealthV1ServiceName)
	for _, version := range []func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler){
		grpcreflect.NewHandlerV1, grpcreflect.NewHandlerV1Alpha,
	} {
		path, reflection := version(reflector, small, connect.WithInterceptors(messageMeter{}))
		mux.Handle(path, guard.Limit(g.access, reflection, guard.Metered))
	}
}

// untilClosing ends next's calls when the gateway shuts down.
func (g *Gateway) untilClosing(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(g.closing, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	}
}

// messageMeter counts each message of a stream as a request, since a few bytes draw a whole descriptor.
type messageMeter struct{}

func (messageMeter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (messageMeter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (messageMeter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, meteredStream{conn, guard.CallOf(ctx).Caller})
	}
}

type meteredStream struct {
	connect.StreamingHandlerConn
	from *access.Caller
}

func (s meteredStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	if why := s.from.Admit(false); why != nil {
		return guard.Exhausted(why.Message)
	}
	return nil
}
