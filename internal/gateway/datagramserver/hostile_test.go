package datagramserver_test

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
)

const gateway0 = "127.0.0.1:7400"

var stranger = netip.MustParseAddrPort("198.51.100.7:53")

func metric(t *testing.T, name, fate string) float64 {
	families, _ := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "keelstone_gateway_"+name && (fate == "" || m.Label[0].GetValue() == fate) {
				return m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	t.Fatalf("there is no metric %s %s", name, fate)
	return 0
}

// greet gets the gateway's announcement, and a cookie for this address and ID.
func (a *air) greet(from netip.AddrPort, id datagram.ID) (datagram.Announcement, datagram.Cookie) {
	a.send(from, gateway0, datagram.NewHello(id))
	time.Sleep(roundTrip)
	keys := a.seen(datagram.Key)
	reply := keys[len(keys)-1]
	_, body := datagram.CutExpect(reply.Body)
	part, _ := datagram.ParsePart(body)
	announcement, err := datagram.ParseAnnouncement(part.Piece)
	if err != nil {
		a.t.Fatal(err)
	}
	return announcement, reply.Cookie
}

// seal makes a spend's request, stamped this long after its announcement.
func (a *air) seal(to datagram.Announcement, after time.Duration, token string, name any) []byte {
	spend := a.Spend(name, "payload")
	contents := datagram.Contents{Stamp: to.Time + after.Milliseconds(), Token: token, Asked: &pb.StreamRequest{Spend: spend[:]}}
	sealed, _, err := datagram.SealRequest(datagram.Seal, a.Public().ID, to.Key, datagram.ID{}, contents)
	if err != nil {
		a.t.Fatal(err)
	}
	return sealed
}

// replay sends every request so far again, from its own address and from another, ten times a second.
func (a *air) replay(during time.Duration) {
	requests := a.seen(datagram.Request)
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, f := range requests {
			for to := range a.gateways {
				a.send(f.phone, to, f.raw)
				a.send(stranger, to, f.raw)
			}
		}
	}
}

func TestReplaysUseNoQuota(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		tokens := filepath.Join(t.TempDir(), "tokens.json")
		secret, err := access.AddToken(tokens, access.Token{Name: "phone", Rate: 1, Burst: 2, Quota: 2, Streams: 1})
		if err != nil {
			t.Fatal(err)
		}
		a.Stop(0)
		a.start(0, gateway.Config{TokensFile: tokens})
		c := a.client(client.Options{Token: secret, NewSpends: true})
		a.spend(c, 1, client.Certified, time.Second)
		a.replay(30 * time.Second)
		a.Certify()
		a.spend(c, 2, client.Certified, time.Second)
		if third, _ := a.spend(c, 3, client.Refused); third.Refusal != client.RateLimited {
			t.Fatal(third)
		}
		if unknown, _ := a.spend(a.client(client.Options{Token: "wrong", NewSpends: true}), 4, client.Refused); unknown.Refusal != client.Unauthorized {
			t.Fatal(unknown)
		}
		a.wantSubmits(2)
	})
}

func TestReplaysReviveNothing(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		a.Do(func() { a.Shards[0].Stalled = true })
		var tenRounds []time.Duration
		for i := range 10 {
			tenRounds = append(tenRounds, time.Duration(1+i)*time.Second)
		}
		a.spend(c, "expires", client.Expired, tenRounds...)
		a.Do(func() { a.Shards[0].Stalled, a.Shards[0].Refusing = false, wire.Full })
		a.spend(c, "is refused", client.Refused)
		a.Do(func() { a.Shards[0].Refusing = 0 })

		a.replay(30 * time.Second)
		for i := range 2 {
			a.Stop(i)
			a.start(i, gateway.Config{})
		}
		a.replay(time.Second)
		a.wantSubmits(2)
		if held := metric(t, "datagram_exchanges", ""); held != 0 {
			t.Errorf("%v exchanges are still held", held)
		}
	})
}

func TestARequestIsTakenOnlyNearItsStamp(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		key, _ := a.greet(stranger, datagram.ID{})
		for _, off := range []time.Duration{-6 * time.Second, 12 * time.Second, 1 << 62, -1 << 62} {
			a.send(stranger, gateway0, a.seal(key, off, "any", off))
		}
		time.Sleep(roundTrip)
		a.wantSubmits(0)
		if got := len(a.seen(datagram.Stale)); got != 4 {
			t.Fatalf("%d were called stale, want 4", got)
		}
		a.with(func() { a.packets = nil })
		// One from a fast clock is remembered until that clock's time has passed too.
		a.send(stranger, gateway0, a.seal(key, 9*time.Second, "any", "early"))
		time.AfterFunc(time.Second, a.Certify)
		a.replay(8 * time.Second)
		a.wantSubmits(1)
	})
}

func TestARequestWithNoTokenMustProveItsAddress(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		key, cookie := a.greet(stranger, datagram.ID{})
		request := a.seal(key, 0, "", 1)
		a.send(stranger, gateway0, request)
		datagram.SetCookie(request, cookie)
		a.send(netip.AddrPortFrom(stranger.Addr(), 54), gateway0, request)
		time.Sleep(roundTrip)
		a.wantSubmits(0)
		a.send(stranger, gateway0, request)
		time.Sleep(roundTrip)
		a.wantSubmits(1)
	})
}

func TestJunkDrawsNothing(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		key, _ := a.greet(netip.MustParseAddrPort("192.0.2.9:9"), datagram.ID{})
		hello, request := datagram.NewHello(datagram.ID{}), a.seal(key, 0, "any", 1)
		junk := [][]byte{nil, hello[:datagram.HeaderSize-1], request[:datagram.MinAskSize-1], append(bytes.Clone(hello), make([]byte, datagram.MaxSize+1-len(hello))...), a.seen(datagram.Key)[0].raw}
		// The version, the ID, the one-time key and the ciphertext.
		for _, at := range []int{0, 2, 30, 62, len(request) - 1} {
			junk = append(junk, bytes.Clone(request))
			junk[len(junk)-1][at]++
		}
		smallOrder := bytes.Clone(request)
		clear(smallOrder[30:62])
		for _, b := range append(junk, smallOrder) {
			a.send(stranger, gateway0, b)
		}
		before := len(a.packets)
		time.Sleep(time.Second)
		a.wantSubmits(0)
		if len(a.packets) != before {
			t.Fatalf("junk drew %+v", a.packets[before:])
		}
		// Its spoilt copies have not used the request up.
		a.send(stranger, gateway0, request)
		time.Sleep(roundTrip)
		a.wantSubmits(1)
	})
}

func TestAFloodPaysForItself(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		a.spend(c, 1, client.Certified, time.Second)
		// The flood comes from the honest phone's own address, as behind a carrier's NAT.
		neighbour := netip.MustParseAddrPort("192.0.2.1:9")
		key, cookie := a.greet(neighbour, datagram.ID{})
		junk := a.seal(key, 0, "any", "junk")
		before := metric(t, "datagrams_total", "malformed")
		for _, shown := range []datagram.Cookie{cookie, {}} {
			for range 3000 {
				_, _ = rand.Read(junk[30:62])
				datagram.SetCookie(junk, shown)
				a.send(neighbour, gateway0, junk)
			}
			time.Sleep(roundTrip)
		}
		// Each reader may have a batch in hand when the limit is reached.
		if opened := metric(t, "datagrams_total", "malformed") - before; opened > 1000+8*64 {
			t.Errorf("6000 junk datagrams cost %v key exchanges", opened)
		}
		challenges := len(a.seen(datagram.Retry))
		_, took := a.spend(c, 1, client.Certified)
		a.within("a repeat during the flood", took, 2*roundTrip+slack)
		if len(a.seen(datagram.Retry)) != challenges+1 || a.https != 0 {
			t.Error("the phone was not asked for a cookie, or fell back")
		}
	})
}

func TestAnUnprovenAddressGetsThreeTimesWhatItSent(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		a.spend(c, 1, client.Certified, time.Second)
		key, _ := a.greet(netip.MustParseAddrPort("192.0.2.9:9"), datagram.ID{})
		a.send(stranger, gateway0, a.seal(key, 0, strings.Repeat("t", 10), 2))
		time.AfterFunc(time.Second, a.Certify)
		for range 3 {
			time.Sleep(1500 * time.Millisecond)
			if sent, got := a.bytesOf(stranger); got == 0 || got > 3*sent {
				t.Fatalf("an address that sent %d bytes got %d", sent, got)
			}
			a.replay(100 * time.Millisecond)
		}
	})
}

func TestARequestThatCameTooEarlyIsNotTakenLater(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		key, _ := a.greet(stranger, datagram.ID{})
		for _, ahead := range []time.Duration{12 * time.Second, time.Minute} {
			a.send(stranger, gateway0, a.seal(key, ahead, "any", ahead))
		}
		a.replay(70 * time.Second)
		a.wantSubmits(0)
	})
}

// No caller's limit counts a malformed request, and each holds a place in the table.
func TestAFloodOfMalformedSpendsPaysForItself(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		key, cookie := a.greet(stranger, datagram.ID{})
		before := metric(t, "datagrams_total", "taken")
		for range 20 {
			for range 100 {
				contents := datagram.Contents{Stamp: key.Time, Asked: &pb.StreamRequest{Spend: []byte{0}}}
				sealed, _, _ := datagram.SealRequest(datagram.Seal, a.Public().ID, key.Key, datagram.ID{}, contents)
				datagram.SetCookie(sealed, cookie)
				a.send(stranger, gateway0, sealed)
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(roundTrip)
		if taken := metric(t, "datagrams_total", "taken") - before; taken > 1000+100 {
			t.Errorf("%v of 2000 malformed spends from one port were taken", taken)
		}
	})
}
