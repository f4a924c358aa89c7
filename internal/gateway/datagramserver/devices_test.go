package datagramserver_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

// maker is a gateway that admits only one maker's devices, at the default limits.
type maker struct {
	*air
	key    ed25519.PrivateKey
	tokens string
}

func makerScenario(t *testing.T, test func(*testing.T, maker)) {
	scenario(t, 1, func(t *testing.T, a *air) {
		m := maker{a, chaintest.Key("maker"), t.TempDir() + "/tokens.json"}
		if err := access.AddMaker(m.tokens, access.Maker{Name: "acme", Keys: []proof.PublicKey{proof.PublicKey(m.key[ed25519.SeedSize:])}}); err != nil {
			t.Fatal(err)
		}
		m.restart()
		test(t, m)
	})
}

func (m maker) restart() {
	m.Stop(0)
	m.start(0, gateway.Config{TokensFile: m.tokens})
}

func (m maker) device(name any, life time.Duration) *client.Client {
	return m.client(client.Options{Token: access.MintDeviceToken(m.key, m.Public().ID, fmt.Sprint(name), time.Now().Add(life))})
}

// Each of the flooder's ports fills one of the guard's counters, which other senders share.
func TestJunkFromManyPortsOfOneAddressGetsNoOtherPhoneRefused(t *testing.T) {
	makerScenario(t, func(t *testing.T, m maker) {
		const ports, portsToAPhone, junkOfAPort = 4000, 4, 8
		key, _ := m.greet(stranger, datagram.ID{})
		for port := range uint16(ports) {
			m.send(netip.AddrPortFrom(stranger.Addr(), 1024+port), gateway0, datagram.NewHello(datagram.ID{}))
		}
		time.Sleep(time.Second - time.Duration(time.Now().Nanosecond())) // the guard forgets each second
		junk := m.seal(key, 0, "", "junk")
		var phones sync.WaitGroup
		for i, greeting := range m.seen(datagram.Key)[1:] {
			datagram.SetCookie(junk, greeting.Cookie)
			for range junkOfAPort {
				_, _ = rand.Read(junk[30:62]) // its one-time key
				m.send(greeting.phone, gateway0, junk)
			}
			if i%portsToAPhone == 0 {
				phone := m.device(i, time.Hour)
				phones.Go(func() {
					if r, _ := phone.Submit(t.Context(), m.Spend(i, "payload")); r.Outcome != client.Accepted {
						t.Errorf("phone %d: %v (%s)", i, r.Outcome, r.Reason)
					}
				})
			}
			time.Sleep(900 * time.Millisecond / ports)
		}
		phones.Wait()
	})
}

func TestADeviceGetsItsBundleOnceItHasWaited(t *testing.T) {
	makerScenario(t, func(t *testing.T, m maker) {
		m.Every(time.Second, m.Certify)
		time.Sleep(500 * time.Millisecond)
		phone := m.device("phone", time.Hour)
		var ids []proof.Hash
		for i := range proof.MaxBundleStates {
			ids = append(ids, chaintest.Hash(i))
		}
		for _, states := range []int{64, 40} { // 4 more than its burst, and it earns 2 a second
			if _, _, err := phone.Prove(t.Context(), ids[:states], 0); err != nil {
				t.Fatalf("%d states: %v", states, err)
			}
		}
	})
}

func TestATokenThatExpiredIsReportedThoughTheGatewayHasRestarted(t *testing.T) {
	makerScenario(t, func(t *testing.T, m maker) {
		phone := m.device("phone", time.Minute)
		m.spend(phone, 1, client.Certified, time.Second)
		time.Sleep(3 * time.Minute)
		m.restart()
		m.Certify()
		if r, _ := phone.Spend(t.Context(), m.Spend(2, "payload")); r.Refusal != client.Unauthorized {
			t.Errorf("got %v with refusal %q", r.Outcome, r.Refusal)
		}
	})
}
