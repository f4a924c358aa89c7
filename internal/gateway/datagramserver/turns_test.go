package datagramserver_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// answer has some of a phone's datagrams answered in the gateway's place. A reply of no kind is silence.
func (a *air) answer(with func(packet) (reply datagram.Message, taken bool)) {
	a.setLoss(func(f packet) bool {
		reply, taken := with(f)
		if receive := a.phones[f.phone]; taken && reply.Kind != 0 {
			reply.ID = f.ID
			time.AfterFunc(roundTrip, func() { receive(reply.Append(nil)) })
		}
		return taken
	})
}

// lineUntil has the gateways seem busy for a while, with a line that moves only then.
func (a *air) lineUntil(d time.Duration) {
	end := time.Now().Add(d)
	a.answer(func(f packet) (reply datagram.Message, taken bool) {
		left := time.Until(end)
		switch {
		case left <= 0:
			return reply, false
		case f.Kind == datagram.Hello:
			reply.Kind = datagram.Busy
			reply.SetLine(left)
		case f.Kind == datagram.Knock && left > f.Patience():
			reply = datagram.Summons{Call: datagram.GiveUp, Expected: left}.Message(f.ID, nil)
		case f.Kind == datagram.Knock:
			reply = datagram.Summons{Call: datagram.ComeBack, Ticket: datagram.Ticket{1}, Wait: min(left, 20*time.Second), Expected: left}.Message(f.ID, nil)
		}
		return reply, reply.Kind != 0
	})
}

func TestAPhoneWithAKeptKeyWaitsItsTurnAndIsToldHowLong(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		var told []time.Duration
		c := a.client(client.Options{OnWait: func(d time.Duration) { told = append(told, d.Round(time.Second)) }})
		a.spend(c, 1, client.Certified)
		a.lineUntil(50 * time.Second)
		if err := c.AwaitTurn(t.Context()); err != nil || len(a.seen(datagram.Request)) > 1 {
			t.Fatalf("%v, after %d Requests", err, len(a.seen(datagram.Request)))
		}
		a.spend(c, 2, client.Certified)
		if want := []time.Duration{50 * time.Second, 30 * time.Second, 10 * time.Second, 0}; !slices.Equal(told, want) {
			t.Errorf("it was told %v", told)
		}
		turn, request := a.seen(datagram.Turn)[0], a.seen(datagram.Request)[1]
		if request.Cookie != turn.Cookie || request.gateway != turn.gateway || len(a.seen(datagram.Hello)) > 1 {
			t.Error("it did not go straight to that gateway, with its ticket")
		}
	})
}

func TestALineThatIsTooLongIsLeftAtOnce(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.lineUntil(time.Minute)
		c, began := a.client(client.Options{}), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if tooLong, ok := errors.AsType[*client.NoTurnError](c.AwaitTurn(ctx)); !ok || tooLong.Expected != time.Minute {
			t.Errorf("got %v", tooLong)
		}
		result, _ := a.spend(c, 1, client.Refused)
		if result.Refusal != client.Overloaded || time.Since(began) > 2*roundTrip || len(a.seen(datagram.Knock)) > 1 {
			t.Errorf("got %v after %v", result.Refusal, time.Since(began))
		}
	})
}

func TestASpendThatFindsNoRoomTakesATurnIfItsTimeoutAllows(t *testing.T) {
	for timeout, line := range map[time.Duration]time.Duration{0: 3 * time.Second, 5 * time.Minute: 4 * time.Minute} {
		scenario(t, 2, func(t *testing.T, a *air) {
			a.Every(time.Second, a.Certify)
			a.lineUntil(line)
			if _, took := a.spend(a.client(client.Options{Timeout: timeout}), 1, client.Certified); took < line || took > line+2*time.Second {
				t.Errorf("it took %v", took)
			}
			a.wantSubmits(1)
		})
	}
}

func TestASpendThatIsCancelledInLineIsRefusedUnlessAnotherSendHasLeft(t *testing.T) {
	for other, want := range map[bool]client.Outcome{false: client.Refused, true: client.Unknown} {
		for _, o := range []client.Options{{}, {NewSpends: true, Sent: forgetful{}}} {
			scenario(t, 1, func(t *testing.T, a *air) {
				a.lineUntil(time.Minute)
				o.Timeout = time.Hour
				c, spend := a.client(o), a.Spend(1, "payload")
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(5*time.Second, func() {
					if other {
						a.setLoss(nil)
						if r, _ := c.Submit(t.Context(), spend); r.Outcome != client.Accepted {
							t.Errorf("the other is %v", r.Outcome)
						}
					}
					cancel()
				})
				if r, _ := c.Spend(ctx, spend); r.Outcome != want {
					t.Errorf("got %v (%s), want %v", r.Outcome, r.Reason, want)
				}
			})
		}
	}
}

// forgetful shows no send, so that only the client's memory can.
type forgetful struct{}

func (forgetful) Add([]client.Send) error                 { return nil }
func (forgetful) Remove([]client.Send) error              { return nil }
func (forgetful) Has(states []proof.Hash) ([]bool, error) { return make([]bool, len(states)), nil }

func TestASpendThatMayHaveArrivedIsNeverRefusedForALine(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		left := false
		a.answer(func(f packet) (reply datagram.Message, taken bool) {
			left = left || f.Kind == datagram.Request
			if left && f.Kind == datagram.Hello {
				reply.Kind = datagram.Busy
				reply.SetLine(time.Second)
			}
			return reply, left && f.Kind != datagram.Request
		})
		o := client.Options{Calls: client.Datagrams, Timeout: 2 * time.Minute, Sent: new(memoryRecord), NewSpends: true}
		a.spend(a.client(o), 1, client.Unknown)
		a.setLoss(func(packet) bool { return true })
		a.spend(a.client(o), 1, client.Unknown) // though this one never leaves
		a.spend(a.client(o), 2, client.Refused)
		a.wantSubmits(1)
	})
}

func TestACalledPhoneGetsPastAFloodedSocket(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		defer a.crowd(gateway0)()
		c := a.client(client.Options{})
		a.spend(c, 1, client.Refused)
		if err := c.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		a.spend(c, 1, client.Certified)
		a.spend(a.client(client.Options{}), 2, client.Refused)
	})
}

func TestAPhoneWithoutDatagramsGetsItsTurnByHTTPS(t *testing.T) {
	for calls, longest := range map[client.CallCarrier]time.Duration{client.HTTPS: time.Second, client.Auto: 16 * time.Second} {
		scenario(t, 1, func(t *testing.T, a *air) {
			a.Every(time.Second, a.Certify)
			a.setLoss(func(packet) bool { return true })
			told, began := 0, time.Now()
			c := a.client(client.Options{Calls: calls, OnWait: func(time.Duration) { told++ }})
			if err := c.AwaitTurn(t.Context()); err != nil || told != 1 || time.Since(began) > longest {
				t.Fatalf("%v; told %d times in %v", err, told, time.Since(began))
			}
			if a.spend(c, 1, client.Certified); len(a.seen(datagram.Hello)) > 0 {
				t.Error("the spend tried datagrams again")
			}
		})
	}
}

// It sends four Hellos in its first second, and one more beside that handshake. Each later handshake takes 3 s and
// has three: after the pause, as it begins, and a second on. At 13 s its first three tries are given up, and may be replaced.
func TestSilenceMakesANewPhoneSlower(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		timesOut := func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(3 * time.Second)
			return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
		}
		var times []time.Duration
		began := time.Now()
		a.setLoss(func(packet) bool { times = append(times, time.Since(began)); return true })
		if r, _ := a.spend(a.client(client.Options{Dial: timesOut, Gateways: []string{"https://" + gateway0}}), 1, client.Refused); r.Refusal != client.Unreachable {
			t.Fatalf("got %v", r.Refusal)
		}
		time.Sleep(3 * time.Second) // for the last dial
		first, _ := slices.BinarySearch(times, time.Second)
		inTime, _ := slices.BinarySearch(times, 13*time.Second)
		if first > 4 || inTime-first > 1+3*3 || len(times)-inTime > 3 {
			t.Errorf("it sent Hellos at %v", times)
		}
	})
}

func TestAPhoneAsksOneOtherGatewayWhoseLineMayBeShorter(t *testing.T) {
	for long, served := range map[int]bool{1: true, 3: false} {
		scenario(t, 3, func(t *testing.T, a *air) {
			time.Sleep(2 * time.Second) // a gateway gives no turns until it has heard from the shards
			asked := map[string]bool{}
			a.answer(func(f packet) (datagram.Message, bool) {
				asked[f.gateway] = true
				return datagram.Summons{Call: datagram.GiveUp, Expected: 2 * time.Hour}.Message(f.ID, nil), len(asked) <= long
			})
			if err := a.client(client.Options{}).AwaitTurn(t.Context()); (err == nil) != served || len(asked) != 2 {
				t.Errorf("%v, after asking %d", err, len(asked))
			}
		})
	}
}

func TestAPhoneThatIsRefusedAfterItsTurnKeepsItsPlace(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		c := a.client(client.Options{Timeout: 5 * time.Second})
		if err := c.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		a.lineUntil(time.Second)
		a.spend(c, 1, client.Refused)
		if err := c.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		if knocks := a.seen(datagram.Knock); knocks[len(knocks)-2].Cookie != a.seen(datagram.Turn)[0].Cookie {
			t.Error("it knocked without its ticket")
		}
	})
}

func TestAPhoneThatCannotGetThroughInItsTurnKeepsItsPlace(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		c := a.client(client.Options{Calls: client.Datagrams})
		if err := c.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		a.setLoss(func(f packet) bool { return f.Kind == datagram.Hello })
		a.spend(c, 1, client.Refused)
		if err := c.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		if knocks := a.seen(datagram.Knock); knocks[len(knocks)-1].Cookie != a.seen(datagram.Turn)[0].Cookie {
			t.Error("it knocked without its ticket")
		}
	})
}
