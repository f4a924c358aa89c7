package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// wallet is one run of a wallet's program, which spends by calls or on a stream.
type wallet struct {
	*client.Client
	spend func(proof.Spend) client.Result
}

// everyWallet runs a test with each carrier. start begins another run of the wallet.
func everyWallet(t *testing.T, test func(t *testing.T, w *world, start func(client.Options) wallet)) {
	for _, way := range []string{"calls", "stream"} {
		bubble.Run(t, way, func(t *testing.T) {
			w := newWorld(t, client.Options{})
			test(t, w, func(o client.Options) wallet { return w.startWallet(o, way == "stream") })
		})
	}
}

func (w *world) startWallet(o client.Options, streams bool) wallet {
	if o.Dial == nil {
		o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return w.Dial(ctx, network, address)
		}
	}
	c, err := client.New(w.Public(), o)
	w.must(err)
	w.t.Cleanup(c.Close)
	if !streams {
		return wallet{c, func(s proof.Spend) client.Result {
			r, _ := c.Spend(w.t.Context(), s) // the error is also in the result
			return r
		}}
	}
	stream, results := (&world{t: w.t, client: c}).openStream(client.StreamOptions{})
	return wallet{c, func(s proof.Spend) client.Result {
		w.must(stream.Spend(0, &s))
		return <-results
	}}
}

// sayNotLogged has shard 0's leader refuse every spend with its word that it is not logged, whatever the log holds.
// So does a leader that was deposed, or whose shard was recovered elsewhere, while its followers and four certifiers still answer it.
func (w *world) sayNotLogged() {
	w.restartGateways()
	w.Do(func() {
		w.Lose = func(_, _ string, m any) bool {
			if answers, ok := m.(*wire.Answers); ok {
				a, _, _ := wire.NextAnswer(answers.Data)
				answers.Data = wire.AppendAnswer(nil, a.Tag, wire.Refused, []byte{byte(wire.NoQuorum)})
			}
			return false
		}
	})
	time.Sleep(time.Second)
}

func TestAnOldLeadersWordGetsNoEarlierSendCalledRefused(t *testing.T) {
	for name, certified := range map[string]bool{"a deposed leader": false, "a recovered shard's leader": true} {
		t.Run(name, func(t *testing.T) {
			everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
				o := client.Options{Sent: vouching(t), Timeout: 2 * time.Second}
				spend := w.SpendIn(0, 127, "voucher")
				if certified {
					time.AfterFunc(moment, w.Certify)
					w.want(start(o).spend(spend), client.Certified, 0)
				} else {
					r, _ := start(o).Submit(t.Context(), spend)
					w.want(r, client.Accepted, 0)
				}
				w.sayNotLogged()
				for range 2 { // a refused request takes no other's entry with it
					if r := w.want(start(o).spend(spend), client.Unknown, client.NoQuorum); !strings.Contains(r.Reason, "record has an earlier one") {
						t.Errorf("the reason is %q", r.Reason)
					}
				}
				for range 2 { // and leaves none of its own
					w.want(start(o).spend(w.SpendIn(0, 127, "another")), client.Refused, client.NoQuorum)
				}
				w.want(start(client.Options{Timeout: o.Timeout}).spend(spend), client.Unknown, client.NoQuorum)
			})
		})
	}
}

// A wallet's request waits in the first gateway, which is cut off. The wallet restarts, and is turned away at the second.
func TestASpendThatAGatewayStillHoldsIsNotCalledRefused(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		spend, record := w.SpendIn(0, 127, "voucher"), vouching(t)
		w.Do(func() { w.Lose = func(from, _ string, _ any) bool { return from == "gateway-0" } })
		first, late := start(client.Options{Gateways: w.Public().Gateways[:1], Sent: record}), make(chan client.Result)
		go func() { late <- first.spend(spend) }()
		time.Sleep(moment)

		w.refuse(wire.NoQuorum)
		restarted := start(client.Options{Gateways: w.Public().Gateways[1:], Sent: record, Timeout: 300 * time.Millisecond})
		w.want(restarted.spend(spend), client.Unknown, client.NoQuorum)

		w.refuse(0)
		w.Do(func() { w.Lose = nil })
		w.Elect(0, 1)
		w.Every(time.Second, w.Certify)
		w.want(<-late, client.Certified, 0)
	})
}

// slowRecord is a record whose disk a test controls.
type slowRecord struct {
	client.Folder
	takes   time.Duration
	fails   atomic.Int32 // so many more calls of Add
	adds    atomic.Int32
	durable sync.Map // by state
}

func (s *slowRecord) Add(sends []client.Send) error {
	s.adds.Add(1)
	time.Sleep(s.takes)
	if s.fails.Add(-1) >= 0 {
		return errors.New("the disk is full")
	}
	for _, send := range sends {
		s.durable.Store(send.State, true)
	}
	return s.Folder.Add(sends)
}

func TestNoSpendLeavesBeforeItsEntryIsDurableAndAStreamSharesWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		record := &slowRecord{Folder: client.Folder(t.TempDir()), takes: 20 * time.Millisecond}
		w := newWorld(t, client.Options{Sent: record})
		w.Do(func() {
			w.Lose = func(string, string, any) bool {
				for _, e := range append(w.Shards[0].Log[:0:0], w.Shards[0].Log...) {
					if _, recorded := record.durable.Load(e.Spend.StateID()); !recorded {
						t.Errorf("state %v is logged, and not in the record", e.Spend.StateID())
					}
				}
				return false
			}
		})
		w.Every(time.Second, w.Certify)
		w.want(w.spend(w.SpendIn(0, 127, "call")), client.Certified, 0)
		stream, results := w.openStream(client.StreamOptions{})
		const spends = 200
		for i := range spends {
			w.must(stream.Spend(0, new(w.Spend(i, "bob"))))
			time.Sleep(time.Millisecond)
		}
		for range spends {
			w.want(<-results, client.Certified, 0)
		}
		if adds := record.adds.Load(); adds > 13 {
			t.Errorf("%d writes in 200 ms, of 20 ms each", adds)
		}
	})
}

// The first run's request would wait in a gateway that is cut off. The record works again for the second run.
func TestASendThatLeftNoTraceIsNotLaterCalledRefused(t *testing.T) {
	for _, takes := range []time.Duration{0, time.Minute} {
		everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
			spend, full := w.SpendIn(0, 127, "voucher"), &slowRecord{Folder: vouching(t), takes: takes}
			full.fails.Store(1000)
			w.Do(func() { w.Lose = func(from, _ string, _ any) bool { return from == "gateway-0" } })
			first, late := start(client.Options{Gateways: w.Public().Gateways[:1], Sent: full}), make(chan client.Result)
			go func() { late <- first.spend(spend) }()
			time.Sleep(moment + min(takes, 3*time.Second))

			w.refuse(wire.NoQuorum)
			second := start(client.Options{Gateways: w.Public().Gateways[1:], Sent: full.Folder, Timeout: 300 * time.Millisecond}).spend(spend)

			w.refuse(0)
			w.Do(func() { w.Lose = nil })
			w.Elect(0, 1)
			w.Every(time.Second, w.Certify)
			r := <-late
			if r.Outcome == client.Certified && second.Outcome == client.Refused {
				t.Error("the second run heard refused, and the first run's request was then certified")
			}
			if time.Sleep(takes); r.Outcome != client.Unknown || !strings.Contains(r.Reason, "not sent, as the record of sends cannot be kept") {
				t.Errorf("the first run heard %v: %s", r.Outcome, r.Reason)
			}
			if found := surely(first.Lookup(t.Context(), r.StateID, 0)); found.Outcome != client.Unspent {
				t.Errorf("the state is %v", found.Outcome)
			}
		})
	}
}

func TestASpendWaitsForASlowRecordAndGoesOnceAFailedOneIsMended(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		record, spend := &slowRecord{Folder: vouching(t), takes: 10 * time.Second}, w.SpendIn(0, 127, "voucher")
		record.fails.Store(1)
		c := start(client.Options{Sent: record})
		w.Every(time.Second, w.Certify)
		w.want(c.spend(spend), client.Unknown, 0)
		w.want(c.spend(spend), client.Certified, 0)
		w.sayNotLogged()
		w.want(start(client.Options{Sent: record.Folder}).spend(spend), client.Unknown, client.NoQuorum)
	})
}

func TestClosingAStreamEndsTheSpendsThatWaitForTheRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		record := &slowRecord{Folder: client.Folder(t.TempDir()), takes: time.Second}
		w := newWorld(t, client.Options{Sent: record})
		stream, results := w.openStream(client.StreamOptions{})
		spend := w.Spend("voucher", "bob")
		w.must(stream.Spend(0, &spend))
		stream.Close()
		w.want(<-results, client.Unknown, 0)
		if surely(record.Has([]proof.Hash{spend.StateID()}))[0] {
			t.Error("a spend that never left has an entry")
		}
	})
}

func TestASpendThatNeverLeftOrWasForgedLeavesNoEntry(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		o, spend := client.Options{Sent: vouching(t)}, w.Spend("voucher", "bob")
		c, forged := start(o), spend
		forged[proof.SpendPayloadOffset]++
		w.want(c.spend(forged), client.Refused, client.Invalid)
		w.want(start(client.Options{}).spend(forged), client.Refused, client.Invalid)
		w.Stop(0)
		w.Stop(1)
		time.Sleep(time.Second)
		w.want(c.spend(spend), client.Unknown, client.Unreachable)
		w.restartGateways()
		w.refuse(wire.Full)
		w.want(start(o).spend(spend), client.Refused, client.Full)
	})
}

// Only the record knows of all that this client has had certified.
func TestNewSpendsAreNotRefusedBesideARecordThatCannotBeRead(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		w.refuse(wire.Full)
		c := start(client.Options{NewSpends: true, Sent: unreadable{client.Folder(t.TempDir())}})
		w.want(c.spend(w.Spend("voucher", "bob")), client.Unknown, client.Full)
	})
}

type unreadable struct{ client.Folder }

func (unreadable) Has([]proof.Hash) ([]bool, error) { return nil, errors.New("a bad sector") }

func TestARecordAloneRefusesNoSpendThatAnotherDeviceHadCertified(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		spend := w.Spend("voucher", "bob")
		phone := start(client.Options{Sent: vouching(t)})
		time.AfterFunc(moment, w.Certify)
		w.want(start(client.Options{Sent: client.Folder(t.TempDir())}).spend(spend), client.Certified, 0)
		w.Stop(0)
		w.Stop(1)
		time.Sleep(time.Second)
		w.want(phone.spend(spend), client.Unknown, client.Unreachable)
	})
}
