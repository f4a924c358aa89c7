package bucket

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// frozen is a folder whose writes hang until it thaws.
type frozen struct {
	Bucket
	thaw   chan struct{}
	writes atomic.Int32
	probes atomic.Int32
}

func (f *frozen) Create(context.Context, string, []byte) error {
	f.writes.Add(1)
	<-f.thaw
	return nil
}

func (f *frozen) Replace(context.Context, string, []byte) error {
	f.probes.Add(1)
	<-f.thaw
	return nil
}

func TestOnlyAFewWritesThatHangAreLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := &frozen{thaw: make(chan struct{})}
		b := bounded{share, newHung()}
		for range 10 {
			if b.Create(t.Context(), "run", nil) == nil {
				t.Error("a write has ended")
			}
		}
		for range 24 * 365 {
			time.Sleep(time.Hour)
			_ = b.Create(t.Context(), "run", nil)
		}
		if share.probes.Load() > 120 {
			t.Errorf("%d probes hang after a year, each with its thread", share.probes.Load())
		}
		if share.writes.Load() > maxHungWrites {
			t.Errorf("%d writes hang, each with its data", share.writes.Load())
		}
		close(share.thaw)
		synctest.Wait()
		if err := b.Create(t.Context(), "run", nil); err != nil {
			t.Errorf("after the thaw: %v", err)
		}
	})
}

// remounted is a share whose calls never end if they began while it was dead.
type remounted struct {
	Bucket
	dead  atomic.Bool
	never <-chan struct{}
}

func (r *remounted) Replace(context.Context, string, []byte) error {
	if r.dead.Load() {
		<-r.never
	}
	return nil
}

func (r *remounted) Read(ctx context.Context, name string, _ int) ([]byte, error) {
	return nil, r.Replace(ctx, name, nil)
}

func TestAShareThatIsMountedAnewIsUsedThoughOldCallsNeverEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := &remounted{never: t.Context().Done()}
		b := bounded{share, newHung()}
		use := func() (read, write error) {
			_, read = b.Read(t.Context(), "run", 1)
			return read, b.Replace(t.Context(), "run", nil)
		}
		for outage := range 3 {
			share.dead.Store(true)
			for range 2 * maxHungReads {
				_, _ = use()
			}
			share.dead.Store(false)
			time.Sleep(maxHungReads * patience / 8)
			_, _ = use()
			synctest.Wait()
			if read, write := use(); read != nil || write != nil {
				t.Fatalf("after outage %d, a read gives %v, and a write %v", outage, read, write)
			}
		}
	})
}
