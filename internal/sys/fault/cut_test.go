//go:build faults

package fault

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func mendAfter(d time.Duration) {
	time.AfterFunc(d, func() {
		Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/faults/site.cut", nil))
	})
}

func TestOnlyLinksBetweenSitesAreFarOrCut(t *testing.T) {
	for far, want := range map[bool]time.Duration{false: 0, true: time.Second + 15*time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			turnOn(t, "site.far", "15ms")
			turnOn(t, "site.cut", "0s")
			mendAfter(time.Second)
			a, b := net.Pipe()
			peer, start := PeerLink(a, func() bool { return far }), time.Now()
			go func() { _, _ = io.CopyN(peer, peer, 1) }() // the reader sees a failure
			_, _ = b.Write([]byte{7})
			if n, err := b.Read(make([]byte, 1)); n != 1 || time.Since(start) < want || time.Since(start) > want+mendedWithin {
				t.Errorf("far is %v, and an echo took %v: %v", far, time.Since(start), err)
			}
			peer.Close()
			time.Sleep(2 * time.Second)
		})
	}
}

func TestACutTimesOutAndHidesTheClose(t *testing.T) {
	turnOn(t, "site.cut", "0s")
	synctest.Test(t, func(t *testing.T) {
		mendAfter(5 * time.Second)
		a, b := net.Pipe()
		peer, start := PeerLink(a, func() bool { return true }), time.Now()
		_ = peer.SetDeadline(start.Add(time.Second))
		if _, err := peer.Write([]byte{7}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the write ended with %v", err)
		}
		peer.Close()
		if _, err := b.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(start) < 5*time.Second {
			t.Errorf("after %v, the other end got %v", time.Since(start), err)
		}
	})
}
