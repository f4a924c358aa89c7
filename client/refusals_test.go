package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// spendAfterRestart sends a spend from a client whose record has no earlier one, so that only the shard can leave it in doubt.
func (w *world) spendAfterRestart(spend proof.Spend, token string) client.Result {
	c, err := client.New(w.Public(), client.Options{Dial: w.dial, Token: token, Sent: vouching(w.t)})
	w.must(err)
	defer c.Close()
	r, _ := c.Spend(w.t.Context(), spend) // the error is also in the result
	return r
}

// requireTokens restarts the gateways with a tokens file, and returns its path and the token's secret.
func (w *world) requireTokens(token access.Token) (path, secret string) {
	path = w.t.TempDir() + "/tokens.json"
	secret, err := access.AddToken(path, token)
	w.must(err)
	for i := range 2 {
		w.Stop(i)
		w.Start(i, gateway.Config{TokensFile: path})
	}
	return path, secret
}

func TestARestartedWalletIsNotToldRefusedOfASpendThatIsLogged(t *testing.T) {
	for refusal, trouble := range map[client.Refusal]func(*world){
		client.NoQuorum:     func(w *world) { w.Elect(0, gatewaytest.NoLeader); w.restartGateways() },
		client.Unauthorized: func(w *world) { w.requireTokens(access.Token{Name: "another"}) },
		client.Overloaded: func(w *world) { // a leader sheds spends before it looks at them
			w.restartGateways()
			w.Do(func() {
				w.Lose = func(_, _ string, m any) bool {
					if answers, ok := m.(*wire.Answers); ok {
						a, _, _ := wire.NextAnswer(answers.Data)
						answers.Data = wire.AppendAnswer(nil, a.Tag, wire.Refused, []byte{byte(wire.Overloaded)})
					}
					return false
				}
			})
		},
	} {
		for _, certified := range []bool{false, true} {
			bubble.Run(t, refusal.String(), func(t *testing.T) {
				w := newWorld(t, client.Options{})
				spend := w.SpendIn(0, 127, "voucher")
				r, _ := w.client.Submit(t.Context(), spend)
				w.want(r, client.Accepted, 0)
				if certified {
					w.Certify()
				}
				trouble(w)
				time.Sleep(5 * time.Second)
				switch r := w.spendAfterRestart(spend, ""); {
				case refusal == client.NoQuorum && certified: // a follower proves it
					w.want(r, client.Certified, 0)
				case refusal == client.NoQuorum: // the seats say that it was accepted
					w.want(r, client.Unknown, 0)
				default:
					w.want(r, client.Unknown, refusal)
				}
			})
		}
	}
}

// The followers do not answer, and the seats have lost their receipts.
func TestARestartedWalletIsNotToldRefusedThoughNobodyShowsThatItsSpendIsLogged(t *testing.T) {
	for _, certified := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{})
			spend := w.SpendIn(0, 127, "voucher")
			r, _ := w.client.Submit(t.Context(), spend)
			w.want(r, client.Accepted, 0)
			if certified {
				w.Certify()
			}
			w.Elect(0, gatewaytest.NoLeader)
			w.restartGateways()
			w.Do(func() {
				w.Lose = func(_, _ string, m any) bool {
					if traced, ok := m.(*wire.Traced); ok {
						traced.Data = nil
					}
					_, answers := m.(*wire.Answers)
					return answers
				}
			})
			time.Sleep(5 * time.Second)
			w.want(w.spendAfterRestart(spend, ""), client.Unknown, client.NoQuorum)
		})
	}
}

func TestAWalletWithARecordIsToldRefusedOfASpendThatItsShardHasNotLogged(t *testing.T) {
	for reason, refusal := range map[wire.Reason]client.Refusal{wire.NoQuorum: client.NoQuorum, wire.Full: client.Full} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{})
			w.refuse(reason)
			w.want(w.spendAfterRestart(w.Spend("voucher", "bob"), ""), client.Refused, refusal)
		})
	}
}

// The other replicas may have elected another, which has logged the spend.
func TestALeaderThatIsCutOffDoesNotSpeakForItsShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.refuse(wire.NoQuorum)
		w.Do(func() { w.Shards[0].Down = [3]bool{false, true, true} })
		time.Sleep(2 * time.Second)
		w.want(w.spendAfterRestart(w.SpendIn(0, 127, "voucher"), ""), client.Unknown, client.NoQuorum)
	})
}

// refuseFirstStream plays HAProxy when its gateway dies with a call: it refuses that stream. The next gets a 401.
func refuseFirstStream(conn net.Conn, calls *atomic.Int32) {
	defer conn.Close()
	if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil {
		return
	}
	frames := http2.NewFramer(conn, conn)
	for err := frames.WriteSettings(); err == nil; {
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		call, ok := frame.(*http2.HeadersFrame)
		switch {
		case !ok:
		case calls.Add(1) == 1:
			err = frames.WriteRSTStream(call.StreamID, http2.ErrCodeRefusedStream)
		default:
			const status401 = "\x08\x03401" // in HPACK
			err = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: call.StreamID, BlockFragment: []byte(status401), EndHeaders: true, EndStream: true})
		}
	}
}

func TestAStreamThatAProxyRefusesLeavesTheSpendInDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		var calls atomic.Int32
		c, err := client.New(w.Public(), client.Options{NewSpends: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go refuseFirstStream(far, &calls)
			context.AfterFunc(t.Context(), func() { far.Close() }) // Close leaves a connection that is not idle yet
			return w.wires[0].connect(t.Context(), near), nil
		}})
		w.must(err)
		defer c.Close()
		r, _ := c.Spend(t.Context(), w.Spend("voucher", "bob"))
		w.want(r, client.Unknown, client.Unauthorized)
	})
}

func TestAStreamThatMustReconnectReportsABadTokenAtOnce(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		_, secret := w.requireTokens(access.Token{Name: "shop"})
		w.must(w.client.SetToken("revoked"))
		w.Every(time.Second, w.Certify)
		time.Sleep(time.Second)
		began := time.Now()
		for i := range 3 {
			w.want(w.spend(w.Spend(i, "bob")), client.Refused, client.Unauthorized)
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("they took %v", took)
		}
		w.must(w.client.SetToken(secret))
		w.want(w.spend(w.Spend(0, "bob")), client.Certified, 0)
	})
}

func TestANewTokenReachesAnOpenStream(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		path, old := w.requireTokens(access.Token{Name: "old", Quota: 1})
		renewed, err := access.AddToken(path, access.Token{Name: "new"})
		w.must(errors.Join(err, w.client.SetToken(old)))
		w.Every(time.Second, w.Certify)
		time.Sleep(2 * time.Second)
		w.want(w.spend(w.Spend(1, "bob")), client.Certified, 0)
		w.want(w.spend(w.Spend(2, "bob")), client.Refused, client.RateLimited)
		w.must(w.client.SetToken(renewed))
		w.want(w.spend(w.Spend(2, "bob")), client.Certified, 0)
	})
}

// To a clock that is 2 s behind, a round from before the second call looks just like the deadline that comes 2 s after it.
func TestASpendThatIsSentAgainJustBeforeItsDeadlineIsNotProvedExpired(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.Do(func() { w.Shards[1].Stalled = true })
		w.Every(time.Second, w.Certify)
		for wait, want := range map[time.Duration]client.Outcome{2 * time.Second: client.Expired, 8 * time.Second: client.Unknown} {
			spend := w.SpendIn(128, 255, wait)
			r, _ := w.client.Submit(t.Context(), spend)
			w.want(r, client.Accepted, 0)
			time.Sleep(wait)
			if r := w.spend(spend); r.Outcome != want || r.Unproven != (want == client.Unknown) {
				t.Errorf("after %v the spend is %v: %s", wait, r.Outcome, r.Reason)
			}
		}
	})
}

// Somebody else may have had the spend certified in the meantime.
func TestAShardsWordThatASpendIsNotLoggedDoesNotLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.refuse(wire.NoQuorum)
		told := make(chan client.Result)
		go func() { told <- w.spendAfterRestart(w.Spend("voucher", "bob"), "") }()
		time.Sleep(50 * time.Millisecond)
		w.Stop(0)
		w.Stop(1)
		w.want(<-told, client.Unknown, client.NoQuorum)
	})
}
