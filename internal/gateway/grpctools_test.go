package gateway_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	rpc "keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

// stockClient is gRPC's own Go client, with gzip on every call.
func stockClient(t *testing.T, n *gatewaytest.Network) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///127.0.0.1:7400",
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return n.Dial(ctx, "tcp", address) }),
		grpc.WithDefaultCallOptions(grpc.UseCompressor(grpcgzip.Name)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestReflectionDescribesEveryService(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		conn := stockClient(t, n)
		for _, version := range []string{"v1", "v1alpha"} {
			stream, err := conn.NewStream(t.Context(), bidirectional, "/grpc.reflection."+version+".ServerReflection/ServerReflectionInfo")
			if err != nil {
				t.Fatal(err)
			}
			ask := func(request *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
				response := new(reflection.ServerReflectionResponse)
				if err := errors.Join(stream.SendMsg(request), stream.RecvMsg(response)); err != nil {
					t.Fatal(err)
				}
				return response
			}
			var methods []string
			list := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
			for _, service := range list.GetListServicesResponse().GetService() {
				symbol := &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name}
				for _, encoded := range ask(&reflection.ServerReflectionRequest{MessageRequest: symbol}).GetFileDescriptorResponse().GetFileDescriptorProto() {
					methods = append(methods, methodsIn(t, encoded)...)
				}
			}
			if !slices.Contains(methods, "keelstone.v1.Gateway.Spend") || !slices.Contains(methods, "grpc.health.v1.Health.Check") {
				t.Errorf("%s describes only %v", version, methods)
			}
		}
	})
}

func methodsIn(t *testing.T, encoded []byte) (names []string) {
	var file descriptorpb.FileDescriptorProto
	if err := proto.Unmarshal(encoded, &file); err != nil {
		t.Fatal(err)
	}
	described, err := protodesc.NewFile(&file, nil)
	if err != nil {
		t.Fatal(err)
	}
	for i := range described.Services().Len() {
		methods := described.Services().Get(i).Methods()
		for j := range methods.Len() {
			names = append(names, string(methods.Get(j).FullName()))
		}
	}
	return names
}

func TestEachReflectionMessageCountsAgainstTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		n.Start(0, gateway.Config{TokensFile: t.TempDir() + "/none.json"})
		stream, err := reflection.NewServerReflectionClient(stockClient(t, n)).ServerReflectionInfo(t.Context())
		answered := -1
		for ; err == nil && answered < 1000; answered++ {
			_ = stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}) // Recv has the verdict
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.ResourceExhausted || answered < 100 || answered > 300 { // the rate adds a few
			t.Fatalf("a caller with a burst of 200 got %d answers, and then %v", answered, err)
		}
	})
}

func TestGRPCHealthFollowsTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		client := health.NewHealthClient(stockClient(t, n))
		time.Sleep(time.Second)
		watch, err := client.Watch(t.Context(), &health.HealthCheckRequest{Service: rpc.GatewayName})
		if err != nil {
			t.Fatal(err)
		}
		want := func(want health.HealthCheckResponse_ServingStatus) {
			t.Helper()
			watched, err := watch.Recv()
			checked, checkErr := client.Check(t.Context(), &health.HealthCheckRequest{})
			if watched.GetStatus() != want || checked.GetStatus() != want {
				t.Fatalf("Watch says %v (%v) and Check %v (%v), want %v", watched, err, checked, checkErr, want)
			}
		}
		want(health.HealthCheckResponse_SERVING)
		if _, err := client.Check(t.Context(), &health.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
			t.Errorf("an unknown service gives %v", err)
		}
		time.Sleep(time.Minute) // a watch outlasts a plain call
		n.Do(func() { n.Lose = func(_, _ string, _ any) bool { return true } })
		want(health.HealthCheckResponse_NOT_SERVING)

		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := g.Shutdown(ctx); err != nil {
			t.Errorf("a watch held up the shutdown: %v", err)
		}
	})
}

func TestGzipIsTakenUpToALimit(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		n.Every(time.Second, n.Certify)
		conn, answer := stockClient(t, n), new(pb.Answer)
		if err := conn.Invoke(t.Context(), rpc.GatewayLookupProcedure, &pb.LookupRequest{StateId: proof.Hash{1}.String()}, answer); err != nil || len(answer.Proof) == 0 {
			t.Fatalf("lookup: %v, %v", answer, err)
		}
		stream, err := conn.NewStream(t.Context(), bidirectional, rpc.GatewayExchangeProcedure)
		if err != nil {
			t.Fatal(err)
		}
		var batch pb.ExchangeRequest
		for tag := range uint64(1000) {
			batch.Requests = append(batch.Requests, lookupRequest(tag, proof.Hash{}))
		}
		var response pb.ExchangeResponse
		err = stream.SendMsg(&batch)
		for err == nil && len(response.Answers) == 0 { // a sign of life may come first
			err = stream.RecvMsg(&response)
		}
		if err != nil || response.Answers[0].Outcome != proved {
			t.Fatalf("a stream got %v, %v", response.Answers, err)
		}
		_ = stream.SendMsg(&pb.ExchangeRequest{Requests: []*pb.StreamRequest{{Spend: make([]byte, 32<<20)}}}) // RecvMsg has the verdict
		for err == nil {
			err = stream.RecvMsg(&response)
		}
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "64 KiB once decompressed") {
			t.Errorf("a bomb ended the stream with %v", err)
		}

		// The end of this one is cut off, which only a gateway that read on would notice.
		var bomb bytes.Buffer
		z := gzip.NewWriter(&bomb)
		_, err = z.Write(bytes.Repeat([]byte(" "), 2<<20))
		if err := errors.Join(err, z.Flush()); err != nil {
			t.Fatal(err)
		}
		for body, want := range map[string]string{bomb.String(): "8 KiB once decompressed", "not gzip at all": "invalid_argument"} {
			request, _ := http.NewRequest(http.MethodPost, base+"Status", strings.NewReader(body))
			request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
			reply, err := (&http.Transport{DialContext: n.Dial, DisableKeepAlives: true}).RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			text, _ := io.ReadAll(reply.Body)
			reply.Body.Close()
			if !strings.Contains(string(text), want) || strings.Contains(string(text), "EOF") || reply.Uncompressed {
				t.Errorf("got %s, want %q", text, want)
			}
		}
	})
}

func TestAStoppingGatewayEndsAnExchangeAsUnavailable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		stream, _ := grpcClient(n, "").Exchange(t.Context()) // Receive reports a refusal
		defer stream.CloseRequest()                          //nolint:errcheck // it has ended
		if _, err := stream.Receive(); err != nil {
			t.Fatal(err)
		}
		go g.Shutdown(t.Context()) //nolint:errcheck // only the stream's end matters
		if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Error(err)
		}
	})
}
