package client_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/test/known"
)

// The first run's request waits in a gateway that is cut off. The disk has room again for the second run.
func TestOpenASendThatLeftNoTraceIsNotLaterCalledRefused(t *testing.T) {
	known.Skip(t)
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		spend, full := w.SpendIn(0, 127, "voucher"), &slowRecord{Folder: client.Folder(t.TempDir())}
		full.fails.Store(1000)
		w.Do(func() { w.Lose = func(from, _ string, _ any) bool { return from == "gateway-0" } })
		first, late := start(client.Options{Gateways: w.Public().Gateways[:1], Sent: full}), make(chan client.Result)
		go func() { late <- first.spend(spend) }()
		time.Sleep(moment)

		w.refuse(wire.NoQuorum)
		second := start(client.Options{Gateways: w.Public().Gateways[1:], Sent: full.Folder, Timeout: 300 * time.Millisecond}).spend(spend)

		w.refuse(0)
		w.Do(func() { w.Lose = nil })
		w.Elect(0, 1)
		w.Every(time.Second, w.Certify)
		if (<-late).Outcome == client.Certified && second.Outcome == client.Refused {
			t.Error("the second run heard refused, and the first run's request was then certified")
		}
	})
}
