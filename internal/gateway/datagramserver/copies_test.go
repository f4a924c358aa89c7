package datagramserver_test

import (
	"bytes"
	"net/netip"
	"os"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
)

// copyRequests loses the first sending of each Request, and gives it to a copier.
func (a *air) copyRequests(copier func(request []byte)) {
	copied := map[datagram.ID]bool{}
	a.setLoss(func(f packet) bool {
		first := f.Kind == datagram.Request && !copied[f.ID]
		if first {
			copied[f.ID] = true
			go copier(f.raw)
		}
		return first
	})
}

// sendProven sends a Request, and then as many times again with the cookie that it draws, 50 ms apart.
func (a *air) sendProven(from netip.AddrPort, request []byte, times int) {
	a.with(func() {
		a.phones[from] = func(raw []byte) {
			if m, _ := datagram.Parse(raw); m.Kind == datagram.Retry {
				proven := bytes.Clone(request)
				datagram.SetCookie(proven, m.Cookie)
				for i := range times {
					time.AfterFunc(time.Duration(i)*50*time.Millisecond, func() { a.send(from, gateway0, proven) })
				}
			}
		}
	})
	a.send(from, gateway0, request)
}

func (a *air) wantNoHTTPS() {
	a.with(func() {
		if a.https > 0 {
			a.t.Error("the phone had to turn to HTTPS")
		}
	})
}

func TestACopyThatArrivesFirstDoesNotSilenceThePhone(t *testing.T) {
	scenario(t, 1, func(_ *testing.T, a *air) {
		a.copyRequests(func(request []byte) { a.send(stranger, gateway0, request) })
		c := a.client(client.Options{NewSpends: true})
		for name := range 2 { // the second has a kept key, and so no cookie
			a.spend(c, name, client.Certified, time.Second, 2*time.Second, 3*time.Second)
		}
		a.wantNoHTTPS()
		a.wantSubmits(2)
	})
}

func TestCopiersCannotUseUpThePhonesAnswers(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.copyRequests(func(request []byte) {
			for i := range byte(20) { // one shares the phone's address
				a.sendProven(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 20 - i}), 9), request, 30)
				time.Sleep(time.Millisecond)
			}
		})
		a.spend(a.client(client.Options{NewSpends: true}), 1, client.Certified, time.Second, 2*time.Second, 3*time.Second)
		a.wantNoHTTPS()
		a.wantSubmits(1)
		byNonce := map[string][]byte{}
		for _, f := range a.seen(datagram.Answer) {
			if earlier := byNonce[string(f.raw[:12])]; earlier != nil && !bytes.Equal(earlier, f.raw) {
				t.Fatal("two answers share a nonce")
			}
			byNonce[string(f.raw[:12])] = f.raw
		}
		if len(byNonce) > 100 {
			t.Errorf("600 copies used up %d nonces", len(byNonce))
		}
	})
}

func TestACopiersRefusalIsNotThePhones(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		const onceAMinute = `{"version": 2, "tokens": [], "anonymous": {"rate": 0.016, "burst": 1, "streams": 0, "total_rate": 100, "quota": 0}}`
		tokens := t.TempDir() + "/tokens.json"
		if err := os.WriteFile(tokens, []byte(onceAMinute), 0o600); err != nil {
			t.Fatal(err)
		}
		a.Stop(0)
		a.start(0, gateway.Config{TokensFile: tokens})
		key, _ := a.greet(stranger, datagram.ID{})
		var request []byte
		for port := range uint16(2) { // the second is over the copier's rate
			contents := datagram.Contents{Stamp: key.Time, Asked: &pb.StreamRequest{StateId: new(chaintest.Hash(port))[:]}}
			request, _, _ = datagram.SealRequest(datagram.Seal, a.Public().ID, key.Key, datagram.ID{}, contents)
			a.sendProven(netip.AddrPortFrom(stranger.Addr(), 1000+port), request, 1)
			time.Sleep(3 * roundTrip)
		}
		phone := netip.MustParseAddrPort("192.0.2.1:9")
		a.sendProven(phone, request, 1)
		time.Sleep(3 * roundTrip)
		if _, got := a.bytesOf(phone); got > datagram.HeaderSize {
			t.Errorf("the phone got %d bytes, and not just a Retry", got)
		}
	})
}
