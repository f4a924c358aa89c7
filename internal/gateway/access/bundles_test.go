package access

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

func TestABundleTakesAllItsLookupsOrNoneAndSaysHowLongToWait(t *testing.T) {
	room := func() *pb.Failure { return nil }
	for name, limits := range map[string]Maker{
		"the device's limit": {Rate: 1000, Burst: 1000, DeviceRate: 2, DeviceBurst: 100},
		"the maker's limit":  {Rate: 2, Burst: 100, DeviceRate: 0.1, DeviceBurst: 104},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				phone, _ := gateWith(t, limits).Identify(mint("phone"), netip.Addr{})
				if why := phone.AdmitLookups(64, room); why != nil || phone.MaxLookups() != 100 {
					t.Fatal(why, phone.MaxLookups())
				}
				for _, wantMs := range []uint32{2000, 1500, 1000, 500} {
					if why := phone.AdmitLookups(40, room); why.GetRetryAfterMs() != wantMs {
						t.Fatalf("got %v, want a wait of %d ms", why, wantMs)
					}
					time.Sleep(500 * time.Millisecond)
				}
				if why := phone.AdmitLookups(40, room); why != nil || phone.Admit(false) == nil {
					t.Fatalf("after the wait: %v, or the bundle was not charged in full", why)
				}
			})
		})
	}
}
