package client_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/test/bubble"
)

// limitedWorld has a client with this token.
func limitedWorld(t *testing.T, token access.Token, o client.Options) *world {
	path := t.TempDir() + "/tokens.json"
	var err error
	token.Name = "shop"
	if o.Token, err = access.AddToken(path, token); err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, o)
	for i := range 2 {
		w.Stop(i)
		w.Start(i, gateway.Config{TokensFile: path})
	}
	w.Every(time.Second, w.Certify)
	return w
}

// tally counts a stream's results.
type tally struct{ certified, refused, other atomic.Int64 }

func (w *world) openCounted(count *tally) *client.Stream {
	stream, err := w.client.OpenStream(w.t.Context(), client.StreamOptions{OnResult: func(r *client.Result) {
		switch r.Outcome {
		case client.Certified:
			count.certified.Add(1)
		case client.Refused:
			count.refused.Add(1)
		default:
			count.other.Add(1)
		}
	}})
	w.must(err)
	w.t.Cleanup(stream.Close)
	return stream
}

// upload sends spends all at once, and waits for their results.
func (w *world) upload(spends int) (*tally, time.Duration) {
	var count tally
	stream, began := w.openCounted(&count), time.Now()
	for i := range spends {
		w.must(stream.Spend(0, new(w.Spend(i, "bob"))))
	}
	w.must(stream.Drain(w.t.Context()))
	w.t.Logf("%d certified, %d refused and %d other, in %v", count.certified.Load(), count.refused.Load(), count.other.Load(), time.Since(began))
	return &count, time.Since(began)
}

func TestAnUploadSettlesAtItsTokensRate(t *testing.T) {
	for name, c := range map[string]struct {
		token  access.Token
		spends int
		within time.Duration
	}{
		"a default token":             {access.Token{}, 2000, 22 * time.Second},
		"enough to be hung up on":     {access.Token{}, 6000, 66 * time.Second},
		"a slow token":                {access.Token{Rate: 2, Burst: 10, Quota: 1000}, 100, 50 * time.Second},
		"a burst of a tenth a second": {access.Token{Rate: 100, Burst: 10}, 2000, 26 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				count, took := limitedWorld(t, c.token, client.Options{}).upload(c.spends)
				if count.certified.Load() != int64(c.spends) || took > c.within {
					t.Errorf("want all certified within %v", c.within)
				}
			})
		})
	}
}

func TestAnUploadWaitsNeitherForItsQuotaNorPastATimeoutThatWasSet(t *testing.T) {
	for name, c := range map[string]struct {
		token   access.Token
		timeout time.Duration
	}{
		"quota":   {access.Token{Rate: 1e4, Burst: 1e4, Quota: 100}, 0},
		"timeout": {access.Token{}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				count, took := limitedWorld(t, c.token, client.Options{Timeout: c.timeout}).upload(2000)
				if count.certified.Load() < 100 || count.refused.Load() < 1000 || took > 5100*time.Millisecond {
					t.Error("want most refused, within 5 s")
				}
			})
		})
	}
}

// sendEvenly gives each stream so many spends a second, and waits for their results.
func (w *world) sendEvenly(streams []*client.Stream, perSecond, seconds int) (spends int64) {
	for i := range len(streams) * perSecond * seconds {
		w.must(streams[i%len(streams)].Spend(0, new(w.Spend(rand.Uint64(), "bob"))))
		time.Sleep(time.Second / time.Duration(perSecond*len(streams)))
		spends++
	}
	for _, s := range streams {
		w.must(s.Drain(w.t.Context()))
	}
	return spends
}

func TestLateProofsCauseFewHandshakes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		var count tally
		streams := make([]*client.Stream, 8)
		for i := range streams {
			streams[i] = w.openCounted(&count)
		}
		for i := range w.wires {
			w.wires[i].delay.Store(int64(10 * time.Millisecond))
		}
		gaps := []time.Duration{1500 * time.Millisecond, 500 * time.Millisecond} // so some proofs are a little overdue
		go func() {
			for round := 0; t.Context().Err() == nil; round++ {
				w.Certify()
				select {
				case <-time.After(gaps[round%2]):
				case <-t.Context().Done():
				}
			}
		}()
		dials := func() int32 { return w.wires[0].dials.Load() + w.wires[1].dials.Load() }
		time.Sleep(time.Second)
		before := dials()
		spends := w.sendEvenly(streams, 37, 45)
		t.Logf("%d handshakes for %d streams", dials()-before, len(streams))
		if int(dials()-before) > 4*len(streams) || count.certified.Load() != spends {
			t.Errorf("%d of %d certified; want all, with at most four handshakes a stream", count.certified.Load(), spends)
		}
	})
}

func TestAPauseDoesNotMultiplyTheLoad(t *testing.T) {
	for name, pause := range map[string]time.Duration{"it ends": 10 * time.Second, "it lasts": time.Hour} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{})
				var count tally
				var early atomic.Int64
				streams, began := []*client.Stream{w.openCounted(&count)}, time.Now()
				w.Do(func() {
					w.Lose = func(_, _ string, m any) bool {
						if m, ok := m.(*wire.Submit); ok && time.Since(began) < 10*time.Second {
							early.Add(int64(len(m.Tags)))
						}
						return false
					}
				})
				w.Every(time.Second, w.Certify)
				w.refuse(wire.NoQuorum)
				defer time.AfterFunc(pause, func() { w.refuse(0) }).Stop()
				spends := w.sendEvenly(streams, 200, 10)
				t.Logf("%d sends for %d spends in the pause; all had ended after %v", early.Load(), spends, time.Since(began))
				if early.Load() > spends*5/4 {
					t.Error("the pause added over a quarter to the load")
				}
				if pause == time.Hour && count.refused.Load() != spends {
					t.Errorf("%d were refused", count.refused.Load())
				}
				if pause != time.Hour && (count.certified.Load() != spends || time.Since(began) > pause+4*time.Second) {
					t.Errorf("%d were certified; want all, within 4 s", count.certified.Load())
				}
			})
		})
	}
}
