package datagramserver_test

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/test/known"
)

func TestOpenALinkWithFiveTimesItsPacketsKeepsServing(t *testing.T) {
	known.Skip(t)
	crowd{3, packetCapacity, 5, packetCapacity / 8.0}.requireServed(t, fewPackets) // which asks for a tenth of its capacity
}

func TestOpenALostHelloIsRepeatedAsSoonAsAnyOtherDatagram(t *testing.T) {
	known.Skip(t)
	requireCheapLosses(t, 125*time.Millisecond)
}

func TestOpenATokenCannotPretendThatTheLinkIsFull(t *testing.T) {
	known.Skip(t)
	scenario(t, 1, func(t *testing.T, a *air) {
		if rate := a.pretendTheLinkIsFull(true); !math.IsInf(rate, 1) {
			t.Errorf("the gateway admitted only %.0f requests a second", rate)
		}
	})
}

func TestOpenACopyThatArrivesFirstDoesNotSilenceThePhone(t *testing.T) {
	known.Skip(t)
	scenario(t, 1, func(t *testing.T, a *air) {
		copied := map[datagram.ID]bool{}
		a.setLoss(func(f packet) bool {
			first := f.Kind == datagram.Request && !copied[f.ID]
			if first {
				copied[f.ID] = true
				go a.send(stranger, gateway0, f.raw)
			}
			return first
		})
		a.spend(a.client(client.Options{NewSpends: true}), 1, client.Certified, time.Second, 2*time.Second, 3*time.Second)
		a.with(func() {
			if a.https > 0 {
				t.Error("the phone had to turn to HTTPS")
			}
		})
	})
}
