package access

import (
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

func TestOnlyItsOwnTokenLearnsThatADeviceIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, seen := gateWith(t, Maker{}), mint("lost")
		revoke := func(m *Maker) { m.Revoked = []string{"lost"} }
		if g.spend(seen) != nil || EditMaker(g.file.path, "acme", revoke) != nil || g.Reload() != nil {
			t.Fatal("it was not admitted, or the change failed")
		}
		forged := func(device string, life time.Duration) *pb.Failure {
			token, other := MintDeviceToken(makersKey, network, device, time.Now().Add(life)), mint("another")
			const signature = 86
			_, why := g.Identify(token[:len(token)-signature]+other[len(other)-signature:], netip.Addr{})
			return why
		}
		for _, life := range []time.Duration{time.Hour, -time.Hour, 1000 * time.Hour} {
			if lost, kept := forged("lost", life), forged("kept", life); lost == nil || lost.Message != kept.GetMessage() {
				t.Errorf("a forgery for a revoked device got %v, and one for another %v", lost, kept)
			}
		}
		for _, token := range []string{seen, MintDeviceToken(makersKey, network, "lost", time.Now().Add(time.Minute))} {
			if why := g.spend(token); why != revokedDevice {
				t.Errorf("a true token of the revoked device got %v", why)
			}
		}
	})
}

func TestADeviceThatIsForgottenBetweenSpendsKeepsToItsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota = 3
		g := gateWith(t, Maker{Rate: 1e6, Quota: 1e9, DeviceQuota: quota})
		m := g.makers["acme"]
		slow, others := deviceName{m, "slow"}, 0
		row, _ := g.devices.row(slow)
		spendsAmongOthers := func() (served int) {
			for range 2 * quota {
				if g.spend(mint(slow.id)) == nil {
					served++
				}
				for ; g.devices.find(slow) != nil; others++ {
					if its, _ := g.devices.row(deviceName{m, strconv.Itoa(others)}); its != row {
						continue
					}
					c, _ := g.Identify(mint(others), netip.Addr{})
					if c.Admit(true) != nil {
						t.Fatal("a new device was refused")
					}
					c.streams.Store(deviceStreams) // which keeps it in the table
				}
				time.Sleep(time.Second)
			}
			return served
		}
		if served := spendsAmongOthers(); served != quota {
			t.Errorf("it made %d spends, with a quota of %d", served, quota)
		}
		time.Sleep(24*time.Hour/quota + time.Minute)
		if served := spendsAmongOthers(); served != 1 {
			t.Errorf("it made %d spends, once its quota had refilled by one", served)
		}
	})
}
