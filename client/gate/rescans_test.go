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

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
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

// behindLink returns a client whose answers never come if lost says so.
func (v venue) behindLink(timeout time.Duration, lost func() bool) *client.Client {
	gateway, _ := url.Parse(v.network.Gateways[0])
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(r *http.Response) error {
		if lost() {
			<-r.Request.Context().Done()
			return net.ErrClosed
		}
		return nil
	}
	link := v.serve(proxy)
	v.Cleanup(link.Close)
	c, err := client.New(v.network, client.Options{Calls: client.HTTPS, Gateways: []string{link.URL}, Timeout: timeout})
	if err != nil {
		v.Fatal(err)
	}
	v.Cleanup(c.Close)
	return c
}

// lostLinks has north's receipt certified with no answer, for longer than south would wait for a dead scan.
func lostLinks(v venue) {
	var cut atomic.Bool
	sent := make(chan struct{})
	markSent := sync.OnceFunc(func() { close(sent) })
	c := v.behindLink(time.Minute, func() bool {
		lost := cut.Load()
		if lost {
			markSent()
		}
		return lost
	})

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

// lastReadFails is a folder that cannot be read for a doubt once a record has been taken from it.
type lastReadFails struct {
	gate.Folder
	taken *atomic.Bool
}

func (l lastReadFails) Take(name string) (bool, error) {
	l.taken.Store(l.taken.Load() || strings.HasSuffix(name, ".begun"))
	return l.Folder.Take(name)
}

func (l lastReadFails) Has(name string) (bool, error) {
	if l.taken.Load() && strings.HasSuffix(name, ".doubted") {
		return false, errors.New("the database is locked")
	}
	return l.Folder.Has(name)
}

func failedLastRead(v venue) {
	north, south := v.start("north", "shared"), v.start("south", "shared")
	folder := north.Scans.(gate.Folder)
	v.each(func(source proof.Hash) {
		failing := north
		failing.Scans = lastReadFails{folder, new(atomic.Bool)}
		if d, err := failing.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || err == nil {
			v.Errorf("the failing gate says %v (%v)", d.Verdict, err)
		}
	})
	v.scanAll(south, gate.Admit, "north")
	v.scanAll(south, gate.Used, "north")
	v.scanAll(north, gate.Used, "north")
}

// impatientClients has the answer to a rescan's own receipt lost for the whole of its client's timeout.
func impatientClients(v venue) {
	source, north := chaintest.Hash(v.Name(), 0), v.start("north", "north")
	folder, failing := north.Scans.(gate.Folder), north
	failing.Scans = hooked{folder, func() error { return io.ErrShortWrite }}
	if d, _ := failing.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || d.Result.Outcome != client.Certified {
		v.Fatalf("the first scan says %v after %v", d.Verdict, d.Result.Outcome)
	}
	const timeout = 3 * time.Second
	var cutUntil atomic.Int64
	north.Client = v.behindLink(timeout, func() bool { return time.Now().UnixNano() < cutUntil.Load() })
	north.Scans = watched{folder, func(name string) {
		if strings.HasSuffix(name, ".gave-up") {
			cutUntil.CompareAndSwap(0, time.Now().Add(timeout+time.Second).UnixNano())
		}
	}}
	if d, err := north.Admit(v.Context(), holder, source); d.Verdict != gate.Admit {
		v.Errorf("the rescan says %v: %v, %v", d.Verdict, d.Result.Reason, err)
	}
}

// rateLimits has every second request of a rescan refused.
func rateLimits(v venue) {
	source, north := chaintest.Hash(v.Name(), 0), v.start("north", "north")
	failing := north
	failing.Scans = hooked{north.Scans.(gate.Folder), func() error { return io.ErrShortWrite }}
	if d, _ := failing.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || d.Result.Outcome != client.Certified {
		v.Fatalf("the first scan says %v after %v", d.Verdict, d.Result.Outcome)
	}
	gateway, _ := url.Parse(v.network.Gateways[0])
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	failure := &pb.Failure{Refusal: pb.Refusal_REFUSAL_RATE_LIMITED, RetryAfterMs: 100}
	refusal, _ := (&pb.Answer{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: failure}).MarshalVT()
	var spends atomic.Int32
	link := v.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/Spend") || spends.Add(1)%2 == 1 {
			proxy.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(refusal)
	}))
	defer link.Close()
	var err error
	if north.Client, err = client.New(v.network, client.Options{Calls: client.HTTPS, Gateways: []string{link.URL}}); err != nil {
		v.Fatal(err)
	}
	defer north.Client.Close()
	if d, err := north.Admit(v.Context(), holder, source); d.Verdict != gate.Admit || spends.Load() < 5 {
		v.Errorf("after %d requests the rescan says %v: %v, %v", spends.Load(), d.Verdict, d.Result.Reason, err)
	}
}

// serve is httptest.NewServer on the simulated network.
func (v venue) serve(handler http.Handler) *httptest.Server {
	listener, err := sockets.Listen(&net.ListenConfig{}, v.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		v.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}
