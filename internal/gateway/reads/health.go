package reads

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// ServeHealth tells a load balancer whether another gateway could do better. Unlike
// Ready, it passes while rounds are paused: a gateway then still proves states, and
// says that a spend was refused, where a balancer's error would leave it unknown.
func (s *Service) ServeHealth(w http.ResponseWriter, _ *http.Request) {
	if why := s.Unfit(); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("ok\n")) // the caller may have gone
}

// Unfit says why callers should be sent to another gateway. It is empty if they should not.
func (s *Service) Unfit() string {
	heard := s.config.View.Nodes.Live(func(r *netview.Report) bool { return r.Node.Role.KeepsRounds() })
	switch {
	case s.config.Closing.Err() != nil:
		return "shutting down"
	case len(heard) == 0:
		return "no replica or certifier is heard from"
	case s.config.View.Isolated():
		return "its site is cut off from the others"
	case s.config.View.CutOff():
		return errOutOfTouch.Error()
	case s.outdone.Load() && s.config.HonoursNoToken():
		return "it cannot use its tokens.json, and another gateway can"
	case s.outdone.Load():
		return "it is cut off from a shard that another gateway reaches"
	}
	for _, span := range s.config.View.Chain.Tip().Cut {
		if len(s.config.Roster().Replicas(span.Shard)) == 0 {
			return fmt.Sprintf("its roster lacks shard %d", span.Shard)
		}
	}
	return ""
}

// GRPCHealth says in gRPC what ServeHealth does.
func (s *Service) GRPCHealth() grpchealth.Checker { return healthService{s} }

type healthService struct{ *Service }

func (h healthService) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if r.Service != "" && r.Service != keelstonev1connect.GatewayName {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the only service is "+keelstonev1connect.GatewayName))
	}
	if h.Unfit() != "" {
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
