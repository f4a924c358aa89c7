package datagramserver_test

import (
	"crypto/rand"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
)

// pretendTheLinkIsFull sends 400 lookups a second by some tokens and addresses, within their rates. After
// two seconds it holds each back for 100 ms, and sends it twice. It returns the least rate that was admitted.
// Meanwhile it runs each of others, with a token of their own.
func (a *air) pretendTheLinkIsFull(tokens, addresses int, others ...func(token string)) (least float64) {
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
	honest, err := access.AddToken(file, access.Token{Name: "honest", Rate: 1000})
	if err != nil {
		a.t.Fatal(err)
	}
	a.Stop(0)
	a.start(0, gateway.Config{TokensFile: file})
	var running sync.WaitGroup
	defer running.Wait()
	for _, other := range others {
		running.Go(func() { other(honest) })
	}
	key, _ := a.greet(stranger, datagram.ID{})
	began, least := time.Now(), math.Inf(1)
	for i := range 3200 {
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

func TestPretendersCostATerminalOnAnOpenConnectionNothing(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		rate := a.pretendTheLinkIsFull(200, 200, func(token string) {
			terminal := a.client(client.Options{Token: token, Calls: client.HTTPS})
			time.Sleep(time.Second) // for the gateway to hear from its shard
			var spends sync.WaitGroup
			for i := range 1400 {
				spends.Go(func() {
					if r, _ := terminal.Submit(t.Context(), a.Spend(i, "payload")); r.Outcome != client.Accepted {
						t.Errorf("spend %d is %v: %s", i, r.Outcome, r.Reason)
					}
				})
				time.Sleep(time.Second / 200)
			}
			spends.Wait()
		})
		if math.IsInf(rate, 1) {
			t.Error("the gateway was not deceived, so this shows nothing")
		}
	})
}

func TestAFewHonestPhonesUndoPretenders(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		rate := a.pretendTheLinkIsFull(200, 200, func(token string) {
			for i := range 10 {
				time.Sleep(800 * time.Millisecond)
				_, _ = a.client(client.Options{Token: token}).Lookup(t.Context(), chaintest.Hash(i), 0) // only its trip matters
			}
		})
		if !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}
