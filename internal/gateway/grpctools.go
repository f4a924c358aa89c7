package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
)

// serveGRPCTools adds the two services that standard gRPC tools expect: health and reflection.
func (g *Gateway) serveGRPCTools(mux *http.ServeMux) {
	small := connect.WithHandlerOptions(connect.WithReadMaxBytes(smallBody), takeGzip(smallBody))

	prefix, health := grpchealth.NewHandler(healthService{g}, small)
	mux.Handle(prefix+"Check", health) // unmetered, like healthPath
	mux.Handle(prefix+"Watch", g.guard(g.untilClosing(health), streaming))

	// A reflection stream is a plain call, so it ends at readTimeout. Tools open another.
	reflector := grpcreflect.NewStaticReflector(keelstonev1connect.GatewayName, grpchealth.HealthV1ServiceName)
	for _, version := range []func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler){
		grpcreflect.NewHandlerV1, grpcreflect.NewHandlerV1Alpha,
	} {
		path, reflection := version(reflector, small, connect.WithInterceptors(messageMeter{}))
		mux.Handle(path, g.guard(reflection, metered))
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

// healthService says in gRPC what serveHealth does.
type healthService struct{ *Gateway }

func (h healthService) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if r.Service != "" && r.Service != keelstonev1connect.GatewayName {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the only service is "+keelstonev1connect.GatewayName))
	}
	if h.unfit() != "" {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch has the library check again each second. It sends only changes.
func (healthService) Watch(ctx context.Context, _ *grpchealth.CheckRequest, check func()) (stop func(), err error) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(time.Second); ; check() {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
		}
	}()
	return stop, nil
}

// messageMeter counts each message of a stream as a request, since a few bytes draw a whole descriptor.
type messageMeter struct{}

func (messageMeter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (messageMeter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (messageMeter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, meteredStream{conn, visitOf(ctx).caller})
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
		return exhausted(why.Message)
	}
	return nil
}
