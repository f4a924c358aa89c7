package datagramserver_test

import (
	"crypto/rand"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
)

// pretendTheLinkIsFull sends 400 lookups a second by some tokens and addresses, within their rates. After
// two seconds it holds each back for 100 ms, and sends it twice. It returns the least rate that was admitted.
func (a *air) pretendTheLinkIsFull(tokens, addresses int) (least float64) {
	file, secrets := filepath.Join(a.t.TempDir(), "tokens.json"), make([]string, max(tokens, 1))
	for i := range secrets {
		secret, err := access.AddToken(file, access.Token{Name: fmt.Sprint("pretender-", i), Rate: max(400/float64(len(secrets)), access.DefaultTokenRate)})
		if err != nil {
			a.t.Fatal(err)
		}
		if i < tokens {
			secrets[i] = secret
		}
	}
	a.Stop(0)
	a.start(0, gateway.Config{TokensFile: file})
	key, _ := a.greet(stranger, datagram.ID{})
	began, least := time.Now(), math.Inf(1)
	for i := range 2000 {
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i % addresses)}), uint16(1000+i))
		answer := func(raw []byte) {
			m, _ := datagram.Parse(raw)
			if m.Kind != datagram.Key {
				return
			}
			state := make([]byte, 32)
			_, _ = rand.Read(state) // never fails
			contents := datagram.Contents{Stamp: key.Time + time.Since(began).Milliseconds(), Token: secrets[i%len(secrets)], Asked: &pb.StreamRequest{StateId: state}}
			request, _, _ := datagram.SealRequest(datagram.Seal, a.Public().ID, key.Key, m.ID, contents)
			datagram.SetCookie(request, m.Cookie)
			sendAfter := []time.Duration{0}
			if i >= 800 {
				sendAfter = []time.Duration{100 * time.Millisecond, 150 * time.Millisecond}
			}
			for _, wait := range sendAfter {
				time.AfterFunc(wait, func() { a.send(from, gateway0, request) })
			}
		}
		a.with(func() { a.phones[from] = answer })
		a.send(from, gateway0, datagram.NewHello(datagram.ID{}))
		time.Sleep(time.Second / 400)
		if i%100 == 0 {
			least = min(least, metric(a.t, "admitted_rate", ""))
		}
	}
	time.Sleep(time.Second)
	if answers := len(a.seen(datagram.Answer)); answers < 1000 {
		a.t.Fatalf("only %d answers came", answers)
	}
	return least
}

func TestCallersWithNoTokenCannotPretendThatTheLinkIsFull(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(0, 20); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}

func TestATokenCannotPretendThatTheLinkIsFull(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(1, 20); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}

func TestATokenAtManyAddressesCannotPretendThatTheLinkIsFull(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(1, 200); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}

func TestManyTokensAtFewAddressesCannotPretendThatTheLinkIsFull(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(200, 20); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}
