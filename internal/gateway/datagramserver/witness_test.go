package datagramserver_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
)

// spendAfterRestart is one run of a phone's wallet.
func (a *air) spendAfterRestart(record client.Folder, name any) (client.Result, error) {
	c := a.client(client.Options{Sent: record})
	defer c.Close()
	time.AfterFunc(time.Second, a.Certify)
	return c.Spend(a.t.Context(), a.Spend(name, "payload"))
}

const day = 24 * 60 * 60 // rounds

// The gateway has seen every round, has missed some, or has just started and knows none.
func TestAPhoneThatWasIdleForDaysAndThroughStallsNeedsNoHTTPS(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.hangsHTTPS = true
		record := client.Folder(t.TempDir())
		restart := func() {
			a.Stop(0)
			a.Skip(300)
			a.start(0, gateway.Config{})
		}
		for i, idle := range []func(){
			func() {}, func() { a.CertifyAfter(time.Second) }, func() { a.CertifyAfter(time.Minute) },
			func() { a.Skip(2 * day) }, restart,
		} {
			idle()
			a.CertifyAfter(5 * time.Second)
			if r, err := a.spendAfterRestart(record, i); r.Outcome != client.Certified || a.https > 0 {
				t.Fatalf("step %d: %v, %v, after %d handshakes", i, r.Outcome, err, a.https)
			}
		}
		restart() // a lookup waits for no round, in which the gateway could fetch the hash
		c := a.client(client.Options{Sent: record})
		if r, err := c.Lookup(t.Context(), new(a.Spend(0, "payload")).StateID(), 0); r.Outcome != client.Spent || a.https > 0 {
			t.Fatalf("the lookup: %v, %v, after %d handshakes", r.Outcome, err, a.https)
		}
	})
}

// The other chain's dates are on the held round's grid, as those of a snapshot of memory may be.
// Without HTTPS the phone can neither prove the fork nor report it, but it takes no answer, and keeps its round.
func TestAPhoneWithNoHTTPSTakesNoAnswerFromANetworkThatRanPastItsRound(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		record := client.Folder(t.TempDir())
		first, _ := a.spendAfterRestart(record, "voucher")
		a.Network = a.PutBack(1)
		a.Certify()
		for range 20 {
			a.CertifyAfter(time.Second)
		}
		a.start(0, gateway.Config{})
		blocked := a.client(client.Options{Sent: record, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
		time.AfterFunc(time.Second, a.Certify)
		if r, err := blocked.Spend(t.Context(), a.Spend("voucher", "eve")); r.Outcome != client.Unknown || !strings.Contains(r.Reason, "on one chain") {
			t.Fatalf("%v, %v: %s", r.Outcome, err, r.Reason)
		}
		blocked.Close()
		_, err := a.spendAfterRestart(record, "another")
		if fork, is := errors.AsType[*client.ForkError](err); !is || fork.Held.Header != first.Checkpoint.Header {
			t.Errorf("with HTTPS: %v", err)
		}
	})
}

func TestAPhoneReportsANetworkThatWentBackAndRanPastItsRound(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		record := client.Folder(t.TempDir())
		first, _ := a.spendAfterRestart(record, "voucher")
		a.Network = a.PutBack(1)
		for range 20 { // it has lost only the one round, and no time in starting
			a.CertifyAfter(time.Second)
		}
		var reported atomic.Bool
		a.Do(func() {
			a.Lose = func(_, _ string, m any) bool {
				if shown, ok := m.(*wire.Witnessed); ok && shown.Round.Header == first.Checkpoint.Header {
					reported.Store(true)
				}
				return false
			}
		})
		a.start(0, gateway.Config{})
		r, err := a.spendAfterRestart(record, "voucher")
		if _, forked := errors.AsType[*client.ForkError](err); !forked || r.Outcome != client.Unknown || !reported.Load() {
			t.Errorf("%v, %v; reported: %v", r.Outcome, err, reported.Load())
		}
	})
}
