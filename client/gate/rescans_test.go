package gate_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

// watched is a folder that calls a function with each name that it is asked for.
type watched struct {
	gate.Folder
	asked func(name string)
}

func (w watched) Has(name string) (bool, error) {
	w.asked(name)
	return w.Folder.Has(name)
}

// lostLinks has north's receipt certified with no answer, for longer than south would wait for a dead scan.
func lostLinks(v venue) {
	var cut atomic.Bool
	sent := make(chan struct{})
	markSent := sync.OnceFunc(func() { close(sent) })
	gateway, _ := url.Parse(v.network.Gateways[0])
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(r *http.Response) error {
		if cut.Load() {
			markSent()
			<-r.Request.Context().Done()
			return net.ErrClosed
		}
		return nil
	}
	link := httptest.NewServer(proxy)
	defer link.Close()
	c, err := client.New(v.network, client.Options{Calls: client.HTTPS, Gateways: []string{link.URL}, Timeout: time.Minute})
	if err != nil {
		v.Fatal(err)
	}
	defer c.Close()

	source, south := chaintest.Hash(v.Name(), 0), v.start("south", "shared")
	folder := south.Scans.(gate.Folder)
	ctx, giveUp := context.WithCancel(v.Context())
	defer giveUp()
	var first gate.Decision
	var north sync.WaitGroup
	north.Go(func() {
		defer markSent()
		first, _ = gate.Gate{Client: c, Name: "north", Scans: watched{folder, func(string) { cut.Store(true) }}}.Admit(ctx, holder, source)
	})
	<-sent
	looks := 0
	south.Scans = watched{folder, func(name string) {
		if strings.HasSuffix(name, ".gave-up") {
			if looks++; looks == 110 {
				giveUp()
			}
		}
	}}
	second, err := south.Admit(v.Context(), holder, source)
	giveUp()
	north.Wait()
	if first.Verdict != gate.Undecided || second.Verdict != gate.Admit {
		v.Errorf("north says %v, and south %v: %v", first.Verdict, second.Verdict, err)
	}
}

// expiring is a context whose deadline comes when its parent is cancelled.
type expiring struct{ context.Context }

func (e expiring) Deadline() (time.Time, bool) { return time.Now(), e.Context.Err() != nil }

func (e expiring) Err() error {
	if e.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

// lateRescans runs out of time just before it sends its own receipt.
func lateRescans(v venue) {
	source, north := chaintest.Hash(v.Name(), 0), v.start("north", "north")
	folder, failing := north.Scans.(gate.Folder), north
	failing.Scans = hooked{folder, func() error { return io.ErrShortWrite }}
	if d, _ := failing.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || d.Result.Outcome != client.Certified {
		v.Fatalf("the first scan says %v after %v", d.Verdict, d.Result.Outcome)
	}
	ctx, expire := context.WithCancel(v.Context())
	defer expire()
	north.Scans = watched{folder, func(name string) {
		if strings.HasSuffix(name, ".gave-up") {
			expire()
		}
	}}
	if d, err := north.Admit(expiring{ctx}, holder, source); d.Verdict != gate.Admit {
		v.Errorf("the rescan says %v: %v", d.Verdict, err)
	}
}

// locked has no Has, and fails its second Add.
type locked struct {
	gate.Scans
	adds *atomic.Int32
}

func (l locked) Add(name string) error {
	if l.adds.Add(1) == 2 {
		return errors.New("the database is locked")
	}
	return l.Scans.Add(name)
}

func failedPutBack(v venue) {
	v.crashAll(v.start("north", "shared"))
	source, south := chaintest.Hash(v.Name(), 0), v.start("south", "shared")
	south.Scans = locked{south.Scans, new(atomic.Int32)}
	if d, err := south.Admit(v.Context(), holder, source); d.Verdict != gate.Admit {
		v.Errorf("south says %v: %v", d.Verdict, err)
	}
}
