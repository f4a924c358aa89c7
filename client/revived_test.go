package client_test

import (
	"context"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
	"keelstone.example/keelstone/test/known"
)

// vouching returns a folder that has seen the birth of the key which signs a world's spends.
func vouching(t *testing.T) client.Folder {
	folder := client.Folder(t.TempDir() + "/new/record")
	if err := client.NoteNewKey(folder, surely(proof.NewOwner(chaintest.Key("owner").Public()))); err != nil {
		t.Fatal(err)
	}
	return folder
}

// losingFirst breaks the first connection at the client's end. What was written to it reaches the gateway once arrive is closed.
func (w *world) losingFirst(arrive <-chan struct{}) func(context.Context, string, string) (net.Conn, error) {
	var broken atomic.Bool
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if broken.Swap(true) {
			return w.Dial(ctx, network, address)
		}
		near, middle := net.Pipe()
		time.AfterFunc(moment, func() { middle.Close() })
		go func() {
			written, _ := io.ReadAll(middle)
			<-arrive
			if late, err := w.Dial(w.t.Context(), network, address); err == nil {
				time.AfterFunc(time.Second, func() { late.Close() })
				go io.Copy(io.Discard, late) //nolint:errcheck // nobody hears the answer
				_, _ = late.Write(written)
			}
		}()
		return near, nil
	}
}

func (w *world) stall() {
	w.Every(time.Second, w.Certify)
	time.Sleep(time.Second + moment)
	w.Do(func() { w.Shards[0].Stalled, w.Shards[1].Stalled = true, true })
}

func TestATryThatWasLostWithItsConnectionRevivesNoExpiredSpend(t *testing.T) {
	for name, c := range map[string]struct {
		lostBy    string
		lastRound uint64 // the deadline is 12
		logged    int
	}{
		"of the same call":                 {"", 0, 2},
		"of an earlier call":               {"call", 0, 2},
		"of an earlier run":                {"run", 0, 2},
		"of a wallet that was restored":    {"device", 0, 2},
		"with a last round that bars it":   {"device", 21, 1},
		"with one that is a round too far": {"", 22, 2},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			w, arrive := newWorld(t, client.Options{}), make(chan struct{})
			w.stall()
			o := client.Options{Gateways: w.Public().Gateways[:1], Dial: w.losingFirst(arrive), Timeout: time.Minute, Sent: vouching(t)}
			if c.lostBy == "call" { // so that only its memory can tell
				o.Sent, o.NewSpends = nil, true
			}
			wallet, spend := w.startWallet(o, false), chaintest.Sign(w.Public().ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2}, c.lastRound)
			if c.lostBy != "" {
				ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
				defer cancel()
				w.want(surely(wallet.SpendSigned(ctx, spend)), client.Unknown, 0)
			}
			if c.lostBy == "device" {
				o.Sent = client.Folder(t.TempDir())
			}
			if c.lostBy == "run" || c.lostBy == "device" {
				wallet = w.startWallet(o, false)
			}
			r := surely(wallet.SpendSigned(t.Context(), spend))
			close(arrive)
			time.Sleep(moment)
			w.Do(func() {
				logged := len(w.Shards[0].Log) + len(w.Shards[1].Log)
				if logged != c.logged || r.Deadline != 12 || (r.Outcome == client.Expired) != (logged == 1) || r.Unproven != (logged == 2) {
					t.Errorf("the spend is %v at round %d (%s), and has been logged %d times", r.Outcome, r.Deadline, r.Reason, logged)
				}
			})
			time.Sleep(time.Second)
		})
	}
}

func TestAnOrdinaryExpiryIsExpiredEachTimeAndAfterASubmit(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		w.stall()
		o, spend := client.Options{Sent: vouching(t)}, w.Spend("voucher", "bob")
		c := start(o)
		w.want(surely(c.Submit(t.Context(), spend)), client.Accepted, 0)
		w.want(c.spend(spend), client.Expired, 0)
		w.want(c.spend(spend), client.Expired, 0)
		w.want(start(o).spend(spend), client.Expired, 0)
	})
}

func TestARecordVouchesOnlyForAKeyWhoseWholeLifeItHasSeen(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		record, backup, spend := vouching(t), t.TempDir(), w.SpendIn(0, 127, "voucher")
		for made := surely(os.Stat(string(record) + "/origin")).ModTime(); !surely(os.Stat(backup)).ModTime().After(made); {
			backup = t.TempDir() // until the disk's coarse clock has moved
		}
		w.must(os.CopyFS(backup, os.DirFS(string(record))))
		w.want(surely(start(client.Options{Sent: record}).Submit(t.Context(), spend)), client.Accepted, 0)
		w.sayNotLogged()
		anothers := client.Folder(t.TempDir())
		w.must(client.NoteNewKey(anothers, surely(proof.NewOwner(chaintest.Key("another").Public()))))
		for _, restored := range []client.Folder{client.Folder(t.TempDir()), client.Folder(backup), anothers} {
			r := w.want(start(client.Options{Sent: restored, Timeout: time.Second}).spend(spend), client.Unknown, client.NoQuorum)
			if !strings.Contains(r.Reason, "whole life") {
				t.Errorf("the reason is %q", r.Reason)
			}
		}
		w.must(os.Rename(string(record), backup+"/moved"))
		w.refuse(wire.NoQuorum)
		w.want(start(client.Options{Sent: client.Folder(backup + "/moved"), Timeout: time.Second}).spend(w.SpendIn(0, 127, "another")), client.Refused, client.NoQuorum)
	})
}

// unlisted is a store of the caller's own, with only the calls that it must have.
type unlisted struct{ client.Sent }

func TestALastRoundBarsOnlyItsOwnSignature(t *testing.T) {
	const last = 15 // the deadline is 12
	for name, c := range map[string]struct {
		record    string
		lostRound uint64 // the last round of the try that is lost
		dead      bool   // the second signature is sent only after its last round
		want      client.Outcome
	}{
		"a lost try with none":              {"folder", 0, true, client.Unknown},
		"a lost try with a later one":       {"folder", 60, true, client.Unknown},
		"a lost try with none, while near":  {"folder", 0, false, client.Unknown},
		"a lost try of it, while near":      {"folder", last, false, client.Unknown},
		"a lost try of the same signature":  {"folder", last, true, client.Expired},
		"a record that did not see the key": {"young", 0, true, client.Unknown},
		"the same signature in that record": {"young", last, true, client.Expired},
		"a record that cannot list":         {"own", 0, true, client.Unknown},
		"no record":                         {"", 0, true, client.Unknown},
		"the same signature and no record":  {"", last, true, client.Expired},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			w, arrive := newWorld(t, client.Options{}), make(chan struct{})
			w.stall()
			o := client.Options{Gateways: w.Public().Gateways[:1], Dial: w.losingFirst(arrive), Timeout: time.Minute}
			o.Sent = map[string]client.Sent{"folder": vouching(t), "young": client.Folder(t.TempDir()), "own": unlisted{vouching(t)}}[c.record]
			sign := func(lastRound uint64) proof.SignedSpend {
				return chaintest.Sign(w.Public().ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2}, lastRound)
			}
			wallet := w.startWallet(o, false)
			ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
			defer cancel()
			w.want(surely(wallet.SpendSigned(ctx, sign(c.lostRound))), client.Unknown, 0)
			if o.Sent != nil { // so that only the record can tell
				wallet = w.startWallet(o, false)
			}
			if c.dead {
				time.Sleep(last * time.Second)
			}
			if r := surely(wallet.SpendSigned(t.Context(), sign(last))); r.Outcome != c.want || r.Dead != c.dead || r.Unproven != (c.want == client.Unknown) {
				t.Errorf("the spend is %v, dead %v (%s)", r.Outcome, r.Dead, r.Reason)
			}
			if c.lostRound == 60 { // once each signature is proved dead, none is left
				time.Sleep(time.Minute)
				w.want(surely(wallet.SpendSigned(t.Context(), sign(60))), client.Expired, 0)
			}
			close(arrive)
			time.Sleep(2 * time.Second)
		})
	}
}

// A tool such as rsync puts back the files that have changed, and leaves the one by which a copy is known.
func TestOpenARecordThatIsRestoredInPlaceVouchesForNothing(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		record, backup, spend := vouching(t), t.TempDir(), w.SpendIn(0, 127, "voucher")
		w.must(os.CopyFS(backup, os.DirFS(string(record))))
		w.want(surely(start(client.Options{Sent: record}).Submit(t.Context(), spend)), client.Accepted, 0)
		name := "/sent-" + spend.StateID().String()[:1]
		earlier, _ := os.ReadFile(backup + name) // it may have had no line
		w.must(os.WriteFile(string(record)+name, earlier, 0o600))
		w.sayNotLogged()
		r := start(client.Options{Sent: record, Timeout: time.Second}).spend(spend)
		known.Check(t, r.Outcome == client.Unknown, "a spend that was sent before is %v", r.Outcome)
	})
}
