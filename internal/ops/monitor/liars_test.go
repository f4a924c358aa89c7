package monitor

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	server "keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/puppet"
)

// auditor sets up real clients as `audit --follow --from 0` does.
func auditor(t *testing.T, network *proof.Network, urls []string, dial puppet.DialFunc) Options {
	connect := func(urls ...string) *client.Client {
		c, err := client.New(network, client.Options{Gateways: urls, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		return c
	}
	o := Options{
		Any: connect(urls...), From: proof.Checkpoint{Header: network.Genesis}, To: math.MaxUint64,
		Warn: func(error) {}, Checked: func(_, _ proof.Header) {},
	}
	o.Network = network
	for _, url := range urls {
		o.Gateways = append(o.Gateways, connect(url))
	}
	return o
}

func followFor(t *testing.T, d time.Duration, o Options) (proof.Header, error) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	return Follow(ctx, o)
}

type pageStream = *connect.ServerStream[pb.AuditResponse]

// emptyPiece is a page which says that no leaf lies under the position of this depth.
func emptyPiece(cursor proof.Hash, depth byte) *pb.AuditResponse {
	return &pb.AuditResponse{Page: slices.Concat([]byte{1}, cursor[:], []byte{depth, 1, 0, 0, 0, 0})}
}

var auditLies = map[string]func(context.Context, *pb.AuditRequest, pageStream) error{
	"junk": func(_ context.Context, _ *pb.AuditRequest, s pageStream) error {
		return s.Send(&pb.AuditResponse{Page: []byte("junk")})
	},
	"false pages, for the honest gateway to go on from": func(_ context.Context, r *pb.AuditRequest, s pageStream) error {
		cursor, _ := proof.ParseHash(r.Cursor)
		for ; cursor[0] < 250; cursor[0]++ {
			_ = s.Send(emptyPiece(cursor, 8))
		}
		return nil
	},
	"pages that cover next to nothing": func(ctx context.Context, r *pb.AuditRequest, s pageStream) error {
		cursor, _ := proof.ParseHash(r.Cursor)
		for ; ctx.Err() == nil; cursor[19]++ {
			_ = s.Send(emptyPiece(cursor, 160))
			sleep(ctx, 20*time.Second)
		}
		return nil
	},
	"silence": func(ctx context.Context, _ *pb.AuditRequest, _ pageStream) error {
		<-ctx.Done()
		return nil
	},
	"a bad argument": refuse(connect.CodeInvalidArgument),
	"a bad token":    refuse(connect.CodeUnauthenticated),
	"no right":       refuse(connect.CodePermissionDenied),
}

func refuse(code connect.Code) func(context.Context, *pb.AuditRequest, pageStream) error {
	return func(context.Context, *pb.AuditRequest, pageStream) error {
		return connect.NewError(code, errors.New("no"))
	}
}

// besideALiar returns an auditor of forty spends in round 2, with an honest
// gateway and one that lies in audits. The liar is asked first.
func besideALiar(t *testing.T, lie string) (*gatewaytest.Network, Options) {
	n := gatewaytest.New(t, 1, 1)
	n.Start(0, server.Config{})
	wallet, err := client.New(n.Public(), client.Options{Dial: n.Dial})
	if err != nil {
		t.Fatal(err)
	}
	defer wallet.Close()
	for i := range 40 {
		if r, err := wallet.Submit(t.Context(), n.Spend(i, "bob")); r.Outcome != client.Accepted {
			t.Fatal(r.Outcome, err)
		}
	}
	n.Certify()
	liar := puppet.New(&puppet.History{Chain: n.Chain})
	urls, dialLiar := puppet.InMemory(t, liar)
	// The honest gateway is out of reach until the liar has had its say.
	lied := make(chan struct{})
	liar.OnAudit = func(ctx context.Context, r *pb.AuditRequest, s pageStream) error {
		select {
		case <-lied:
		default:
			close(lied)
		}
		return auditLies[lie](ctx, r, s)
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if "http://"+address == urls[0] {
			return dialLiar(ctx, network, address)
		}
		select {
		case <-lied:
			return n.Dial(ctx, network, address)
		default:
			return nil, errors.New("not yet")
		}
	}
	o := auditor(t, n.Public(), slices.Concat(urls, n.Public().Gateways), dial)
	o.To = 2
	return n, o
}

func TestOneLyingGatewayNeitherAlarmsNorStallsAnAudit(t *testing.T) {
	for lie := range auditLies {
		t.Run(lie, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, o := besideALiar(t, lie)
				if last, err := followFor(t, 5*time.Minute, o); err != nil || last.Round != 2 {
					t.Fatalf("it ended at round %d: %v", last.Round, err)
				}
			})
		})
	}
}

func TestALiarRaisesNoAlarmWhileTheHonestGatewayIsDown(t *testing.T) {
	for _, lie := range []string{"junk", "no right"} {
		synctest.Test(t, func(t *testing.T) {
			n, o := besideALiar(t, lie)
			n.Stop(0)
			time.AfterFunc(2*time.Minute, func() { n.Start(0, server.Config{}) })
			if last, err := followFor(t, 5*time.Minute, o); err != nil || last.Round != 2 {
				t.Fatalf("%s: it ended at round %d: %v", lie, last.Round, err)
			}
		})
	}
}

func TestWhatEveryGatewaySaysEndsAnAudit(t *testing.T) {
	for lie, want := range map[string]string{"junk": "fail their audit", "no right": "token add --audit"} {
		synctest.Test(t, func(t *testing.T) {
			h := puppet.NewHistory("bob")
			a, b := puppet.New(h), puppet.New(h)
			a.OnAudit, b.OnAudit = auditLies[lie], auditLies[lie]
			urls, dial := puppet.InMemory(t, a, b)
			_, err := followFor(t, time.Minute, auditor(t, h.Network, urls, dial))
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Fatalf("%s: %v", lie, err)
			}
		})
	}
}

func followHeaders(t *testing.T, network *proof.Network, gateways ...*puppet.Gateway) (proof.Header, error) {
	urls, dial := puppet.InMemory(t, gateways...)
	o := auditor(t, network, urls, dial)
	o.HeadersOnly = true
	return followFor(t, 5*time.Minute, o)
}

func TestRetiredKeysRaiseNoAlarm(t *testing.T) {
	truth, forged := puppet.NewHistory("bob").Wait(3).Replace(5), puppet.NewHistory("eve").Wait(20)
	t.Run("the network file has the handovers", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			if last, err := followHeaders(t, truth.Network, puppet.New(forged), puppet.New(truth)); err != nil || last != truth.Latest().Header {
				t.Fatalf("it ended at round %d: %v", last.Round, err)
			}
		})
	})
	// Two liars and three retired keys need nobody's help.
	t.Run("two of the signers still sit", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			truth := puppet.NewHistory("bob").Wait(3).Replace(3)
			if last, err := followHeaders(t, truth.Network, puppet.New(forged), puppet.New(truth)); err != nil || last != truth.Latest().Header {
				t.Fatalf("it ended at round %d: %v", last.Round, err)
			}
		})
	})
	t.Run("only the honest gateway has told of them", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			beginning := puppet.NewHistory("eve")
			beginning.Rounds = beginning.Rounds[:2]
			liar := puppet.New(beginning)
			time.AfterFunc(3*time.Minute, func() { liar.Show(forged) })
			if last, err := followHeaders(t, forged.Network, liar, puppet.New(truth)); err != nil || last != truth.Latest().Header {
				t.Fatalf("it ended at round %d: %v", last.Round, err)
			}
		})
	})
}

func TestATrueForkStillRaisesIt(t *testing.T) {
	current, finished := puppet.NewHistory("bob").Wait(3), puppet.NewHistory("bob").Wait(3).Replace(2)
	bySitting := puppet.NewHistory("eve").Wait(10)
	for i, round := range bySitting.Rounds[1:] {
		bySitting.Rounds[1+i].Certificate = bySitting.Keys.Sign(round.Header, 2, 3, 4, 5, 6).Certificate
	}
	for name, c := range map[string]struct{ truth, fork *puppet.History }{
		"in the newest epoch":                        {current, puppet.NewHistory("eve")},
		"which retires its own signers":              {current, puppet.NewHistory("eve").Replace(5)},
		"in a finished epoch, by five who still sit": {finished, bySitting},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, err := followHeaders(t, c.truth.Network, puppet.New(c.fork), puppet.New(c.truth))
				fork, ok := errors.AsType[*ForkError](err)
				if !ok {
					t.Fatalf("got %v", err)
				}
				if _, err := fork.Evidence.Verify(c.truth.Network); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// With three or four, one that does not lie has signed a false round. It may have been deceived, so the alarm accuses nobody.
func TestAForkInAFinishedEpochRaisesItIfThreeOfItsSignersSit(t *testing.T) {
	for replaced := 1; replaced <= 2; replaced++ {
		for _, rounds := range []int{0, 20} { // the fork stops short of the handover, or goes past it
			for _, bounded := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					truth := puppet.NewHistory("bob").Wait(5).Replace(replaced)
					urls, dial := puppet.InMemory(t, puppet.New(puppet.NewHistory("eve").Wait(rounds)), puppet.New(truth))
					o := auditor(t, truth.Network, urls, dial)
					if o.HeadersOnly = true; bounded {
						o.To = truth.Latest().Header.Round
					}
					_, err := followFor(t, 5*time.Minute, o)
					fork, ok := errors.AsType[*ForkError](err)
					if !ok || !fork.AccusesNobody {
						t.Fatalf("with %d replaced, %d more rounds and bounded %v: got %v", replaced, rounds, bounded, err)
					}
					if _, err := fork.Evidence.Verify(truth.Network); !errors.Is(err, proof.ErrNeedsRefresh) {
						t.Errorf("its evidence gives %v", err)
					}
				})
			}
		}
	}
}
