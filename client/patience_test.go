package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
	"keelstone.example/keelstone/test/puppet"
)

type lyingWatch struct{ *puppet.Gateway }

func (lyingWatch) WatchRounds(_ context.Context, _ *pb.WatchRoundsRequest, stream *connect.ServerStream[pb.Round]) error {
	return stream.Send(&pb.Round{Checkpoint: []byte("junk")})
}

func TestOneLiarDoesNotEndAWatchWhileRoundsArePaused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		history := puppet.NewHistory("bob")
		honest, liar := puppet.New(history), puppet.New(history)
		_, lies := keelstonev1connect.NewGatewayHandler(lyingWatch{honest})
		liar.Front = func(http.Handler) http.Handler { return lies }
		c := puppetClient(t, history.Network, honest, liar)
		time.AfterFunc(2*time.Minute, func() { honest.Show(puppet.NewHistory("bob").Wait(1)) })
		err := c.WatchRounds(t.Context(), uint64(len(history.Rounds)), func(proof.Checkpoint) error { return context.Canceled })
		if !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	})
}

func TestOldRoundsAreReadAtTheRateLimit(t *testing.T) {
	truth := puppet.NewHistory("bob").Wait(3).Replace(5)
	for name, read := range readsOfRound2 {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				limit, gateway := rate.NewLimiter(2, 1), puppet.New(truth)
				gateway.Front = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						if limit.Allow() {
							next.ServeHTTP(w, r)
						} else {
							_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, nil))
						}
					})
				}
				if root, err := read(t.Context(), puppetClient(t, truth.Network, gateway)); root != truth.Tree.Root() {
					t.Error(err)
				}
			})
		})
	}
}

func TestATokenWithABurstOfOneLearnsAHandover(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		_, secret := w.requireTokens(access.Token{Name: "machine", Rate: 0.02, Burst: 1})
		w.must(w.client.SetToken(secret))
		w.HandOver()
		w.Every(time.Second, w.Certify)
		time.Sleep(2 * time.Second)
		w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
	})
}

// The liar's false page spoils the joint pass, and it then says nothing for longer than the client's timeout.
func TestALiarCannotUseUpAnAuditsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		history := puppet.NewHistory("bob")
		gateways := []*puppet.Gateway{puppet.New(history), puppet.New(history)}
		var turns, asked atomic.Int32
		for _, g := range gateways {
			g.OnAudit = func(ctx context.Context, _ *pb.AuditRequest, stream *connect.ServerStream[pb.AuditResponse]) error {
				switch turns.Add(1) {
				case 1:
					return stream.Send(&pb.AuditResponse{Page: []byte("junk")})
				case 2:
					<-ctx.Done()
				default:
					asked.Add(1)
				}
				return nil
			}
		}
		gateways = append(gateways, puppet.New(history))
		gateways[2].OnAudit = gateways[0].OnAudit
		_, _ = puppetClient(t, history.Network, gateways...).Audit(t.Context(), 1, 2, nil) // none has true pages
		if asked.Load() == 0 {
			t.Error("the audit ended before the last gateway was asked")
		}
	})
}
