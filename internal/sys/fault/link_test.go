//go:build faults

package fault

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func turnOn(t *testing.T, name, duration string) {
	Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/faults/"+name, strings.NewReader(`{"duration": "`+duration+`"}`)))
	t.Cleanup(func() {
		Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/faults/"+name, nil))
	})
}

// transfer sends 1 MiB in 16 writes, and closes both ends.
func transfer(t *testing.T, from, to net.Conn) {
	defer from.Close()
	defer to.Close()
	sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
	rand.Read(sent)
	go func() {
		for at := 0; at < len(sent); at += 1 << 16 {
			_, _ = from.Write(sent[at : at+1<<16]) // the reader sees a failure
		}
	}()
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(sent, got) {
		t.Errorf("other bytes arrived than were sent: %v", err)
	}
}

func TestASlowLinkDelaysWritesOnceAndKeepsTheirOrder(t *testing.T) {
	turnOn(t, "link.slow", "200ms")
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		from, to := net.Pipe()
		transfer(t, Link(from), to)
		if took := time.Since(start); took != 200*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestANarrowLinkIsSharedInEachDirection(t *testing.T) {
	turnOn(t, "link.narrow", "1024ms")
	synctest.Test(t, func(t *testing.T) {
		inward.freeAt, outward.freeAt = time.Time{}, time.Time{}
		for _, sending := range []bool{true, false} {
			start := time.Now()
			var transfers sync.WaitGroup
			for range 2 {
				near, far := net.Pipe()
				if sending {
					transfers.Go(func() { transfer(t, Link(near), far) })
				} else {
					transfers.Go(func() { transfer(t, far, Link(near)) })
				}
			}
			transfers.Wait()
			if took := time.Since(start); took != 2048*time.Millisecond {
				t.Errorf("two MiB took %v; sending: %v", took, sending)
			}
		}
	})
}
