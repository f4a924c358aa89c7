package datagramserver_test

import (
	"math"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenALinkThatIsFullOfPacketsKeepsServing(t *testing.T) {
	known.Skip(t)
	inTown(t, fewPackets, func(t *testing.T, w *town) {
		const calm, crowded, judged = 3, 24, 10
		w.offer(packetCapacity/2, calm)
		w.offer(3*packetCapacity, crowded)
		w.offer(packetCapacity/2, 20)
		end := calm + crowded
		during := w.between(end-judged, end)
		t.Logf("during: %v\nafter: %v\nlater: %v", during, w.between(end+3, end+6), w.between(end+15, end+20))
		if during.served < judged*packetCapacity/10 {
			t.Error("it collapsed")
		}
	})
}

// A crowd of phones that are all slow sends the same.
func TestOpenManyTokensAtManyAddressesCannotPretendThatTheLinkIsFull(t *testing.T) {
	known.Skip(t)
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(200, 200); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}
