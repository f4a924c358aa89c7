package client

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/test/bubble"
)

// refuser calls every phone in at once, and refuses its spend. If it vanishes, it can then no longer be dialled.
type refuser struct {
	why      *pb.Failure
	vanishes bool
}

// client has a record that vouches for the story's key.
func (g refuser) client(t *testing.T, s *story, timeout time.Duration) *Client {
	var gone atomic.Bool
	mux, listener := http.NewServeMux(), gatewaytest.NewListener("127.0.0.1")
	mux.Handle(keelstonev1connect.NewGatewayHandler(liar{story: s, answer: &pb.Answer{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: g.why}}))
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
	mux.HandleFunc(datagram.TurnPath, func(w http.ResponseWriter, r *http.Request) {
		raw, _ := hex.DecodeString(r.URL.Query().Get("knock"))
		knock, _ := datagram.Parse(raw)
		_, _ = w.Write(datagram.Summons{Call: datagram.ComeIn, Ticket: datagram.Ticket{1}, Wait: time.Second}.Message(knock.ID, nil).Append(nil))
		if g.vanishes {
			gone.Store(true)
			time.AfterFunc(time.Millisecond, func() { server.Close() })
		}
	})
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(listener) //nolint:errcheck // one that does not serve fails its test
	t.Cleanup(func() { server.Close() })
	o := Options{Gateways: []string{"http://127.0.0.1:1"}, Calls: HTTPS, Timeout: timeout, Sent: Folder(t.TempDir())}
	o.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		if gone.Load() {
			return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
		}
		return listener.Dial(ctx, "127.0.0.1")
	}
	c, err := New(s.Network, o)
	if err := errors.Join(err, NoteNewKey(o.Sent, s.mine.Signed().Owner)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestSilenceAfterATurnLeavesTheEarlierRefusalAsItWas(t *testing.T) {
	for newSpends, want := range map[bool]Outcome{true: Refused, false: Unknown} {
		for _, gatewayBusy := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				s, why := newStory(), &pb.Failure{Refusal: pb.Refusal_REFUSAL_OVERLOADED, GatewayBusy: gatewayBusy}
				c := refuser{why: why, vanishes: true}.client(t, s, 2*time.Minute)
				c.options.NewSpends = newSpends
				if r, _ := c.Spend(t.Context(), s.mine); r.Outcome != want || r.Refusal != Overloaded || r.HeldBack {
					t.Errorf("got %v, %v (%s); want %v", r.Outcome, r.Refusal, r.Reason, want)
				}
			})
		}
	}
}

func TestNoGatewayKeepsASpendInLinePastItsTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, why := newStory(), &pb.Failure{Refusal: pb.Refusal_REFUSAL_OVERLOADED, GatewayBusy: true, RetryAfterMs: 1 << 30}
		c, began := refuser{why: why}.client(t, s, 2*time.Minute), time.Now()
		if r, _ := c.Spend(t.Context(), s.mine); r.Outcome != Unknown || r.Refusal != Overloaded || time.Since(began) > 2*time.Minute {
			t.Errorf("got %v after %v", r.Outcome, time.Since(began))
		}
	})
}

func TestNoGatewayHasASpendThatItTookCalledUnreachable(t *testing.T) {
	for _, number := range []pb.Refusal{pb.Refusal(Unreachable), 256, 256 + pb.Refusal(Unreachable)} {
		bubble.Test(t, func(t *testing.T) {
			s := newStory()
			r, _ := refuser{why: &pb.Failure{Refusal: number, NotLogged: true}}.client(t, s, 0).Spend(t.Context(), s.mine)
			if r.Refusal == Unreachable || r.Refusal == 0 {
				t.Errorf("refusal %d gives %v, %q", number, r.Outcome, r.Refusal)
			}
		})
	}
}
