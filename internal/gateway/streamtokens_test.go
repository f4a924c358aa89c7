package gateway_test

import (
	"crypto/ed25519"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// phone is one device of a maker that has two keys.
type phone struct {
	*gatewaytest.Network
	t    *testing.T
	path string
}

func makersKey(name string) proof.PublicKey {
	return proof.PublicKey(chaintest.Key(name)[ed25519.SeedSize:])
}

func withPhone(t *testing.T, test func(phone)) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		if err := access.AddMaker(path, access.Maker{Name: "acme", Keys: []proof.PublicKey{makersKey("old"), makersKey("new")}}); err != nil {
			t.Fatal(err)
		}
		n.Start(0, gateway.Config{TokensFile: path})
		test(phone{n, t, path})
	})
}

func (p phone) mint(key string, life time.Duration) string {
	return access.MintDeviceToken(chaintest.Key(key), p.Public().ID, "phone", time.Now().Add(life))
}

func (p phone) show(token string) {
	if status, answer := post(p.t, &http.Transport{DialContext: p.Dial, DisableKeepAlives: true}, base+"Status", token, "{}"); status != http.StatusOK {
		p.t.Fatal(answer)
	}
}

func (p phone) editMaker(edit func(*access.Maker)) {
	if err := access.EditMaker(p.path, "acme", edit); err != nil {
		p.t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
}

func (term *terminal) wantEnded() {
	term.t.Helper()
	synctest.Wait()
	select {
	case a, open := <-term.answers:
		if open {
			term.t.Fatalf("got %v", a)
		}
	default:
		term.t.Fatal("the stream is still open")
	}
}

// pastExpiry is long enough for a token of a second, and the minute that clocks may differ by.
const pastExpiry = 65 * time.Second

func TestAStreamOutlivesItsDevicesOlderToken(t *testing.T) {
	withPhone(t, func(p phone) {
		term := openTerminal(p.t, p.Network, p.mint("old", time.Hour))
		p.show(p.mint("old", time.Second))
		time.Sleep(pastExpiry)
		term.send(spendRequest(1, p.Spend(1, "bob")))
		term.after(moment, outcomes{1: accepted})
	})
}

// It may be a thief's. If it is the device's own, the client opens another with the new token.
func TestAStreamEndsWithItsTokenThoughItsDeviceHasANewOne(t *testing.T) {
	for name, lapse := range map[string]func(phone){
		"expired":     func(phone) { time.Sleep(pastExpiry) },
		"key dropped": func(p phone) { p.editMaker(func(m *access.Maker) { m.Keys = m.Keys[1:] }) },
	} {
		t.Run(name, func(t *testing.T) {
			withPhone(t, func(p phone) {
				term := openTerminal(p.t, p.Network, p.mint("old", time.Second))
				p.show(p.mint("new", time.Hour))
				lapse(p)
				term.wantEnded()
			})
		})
	}
}

func TestAMakersNewLimitsReachAnOpenStream(t *testing.T) {
	withPhone(t, func(p phone) {
		term := openTerminal(p.t, p.Network, p.mint("old", time.Hour))
		p.editMaker(func(m *access.Maker) { m.DeviceQuota = 1 })
		term.send(spendRequest(1, p.Spend(1, "bob")), spendRequest(2, p.Spend(2, "bob")))
		wantRefusal(p.t, term.after(moment, outcomes{1: accepted, 2: refused})[2], pb.Refusal_REFUSAL_RATE_LIMITED)
	})
}

func TestAStreamEndsOnceTheTokensFileIsBack(t *testing.T) {
	for _, openedBefore := range []bool{false, true} {
		withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
			shop := addToken(t, path, access.Token{Name: "shop"})
			n.Start(0, gateway.Config{TokensFile: path})
			move := func(from, to string) {
				if err := os.Rename(from, to); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * time.Second)
			}
			term := openTerminal(t, n, shop)
			move(path, path+".aside")
			if !openedBefore {
				term = openTerminal(t, n, shop)
			}
			term.send(spendRequest(1, n.Spend(1, "bob")))
			wantRefusal(t, term.after(moment, outcomes{1: refused})[1], pb.Refusal_REFUSAL_UNAUTHORIZED)
			move(path+".aside", path)
			term.wantEnded()
		})
	}
}

func TestRevokingATokenEndsItsWatch(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop"})
		n.Start(0, gateway.Config{TokensFile: path})
		n.Every(time.Second, n.Certify)
		stream, err := rpcClient(overHTTP2(n.Dial), shop).WatchRounds(t.Context(), &pb.WatchRoundsRequest{})
		if err != nil || !stream.Receive() || access.RevokeToken(path, "shop") != nil {
			t.Fatal("the watch did not start, or the token was not revoked: ", err)
		}
		defer stream.Close()
		rounds := 0
		for rounds < 10 && stream.Receive() {
			rounds++
		}
		// Clients give up for good at any other code, though they may have a newer token by now.
		if rounds > 2 || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			t.Errorf("got %d more rounds, and %v", rounds, stream.Err())
		}
		again, err := rpcClient(overHTTP2(n.Dial), shop).WatchRounds(t.Context(), &pb.WatchRoundsRequest{})
		if err != nil || again.Receive() || connect.CodeOf(again.Err()) != connect.CodeUnauthenticated {
			t.Fatal("a new watch with that token is not refused: ", err)
		}
		defer again.Close()
	})
}
