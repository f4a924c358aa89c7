package client_test

import (
	"context"
	"io"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// deafSocket loses all that is written to it.
type deafSocket struct{ wrote, caughtUp func() }

func (s deafSocket) Write(b []byte) (int, error) { s.wrote(); return len(b), nil }
func (s deafSocket) CatchUp()                    { s.caughtUp() }
func (deafSocket) Close() error                  { return nil }

func TestADeviceThatMayNotConnectGoesOnByDatagram(t *testing.T) {
	bubble.Run(t, "silence", func(t *testing.T) {
		w := newWorld(t, client.Options{})
		var asked, hellosSince int
		var caughtUp time.Time
		socket := deafSocket{wrote: func() { hellosSince += min(asked, 1) }, caughtUp: func() { caughtUp = time.Now() }}
		devices := w.client.Devices(client.DeviceOptions{
			DialDatagram: func(context.Context, string, func([]byte)) (io.WriteCloser, error) { return socket, nil },
			MayConnect: func(context.Context) bool {
				if asked++; asked == 1 && !caughtUp.Equal(time.Now()) {
					t.Error("it turned to HTTPS without reading its socket")
				}
				return false
			},
		})
		defer devices.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		r, _ := devices.Lookup(ctx, "", proof.Hash{1}, 0)
		if dials := w.wires[0].dials.Load() + w.wires[1].dials.Load(); r.Outcome != client.Unknown || asked == 0 || hellosSince < 4 || dials != 0 {
			t.Fatalf("it ended as %v, asked %d times, and then made %d Hellos and %d connections", r.Outcome, asked, hellosSince, dials)
		}
	})
}
