package bucket

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// frozen is a folder whose writes hang until it thaws.
type frozen struct {
	Bucket
	thaw   chan struct{}
	writes atomic.Int32
}

func (f *frozen) Create(context.Context, string, []byte) error {
	f.writes.Add(1)
	<-f.thaw
	return nil
}

func TestOnlyAFewWritesThatHangAreLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := &frozen{thaw: make(chan struct{})}
		b := bounded{share, new(hung)}
		for range 10 {
			if b.Create(t.Context(), "run", nil) == nil {
				t.Error("a write has ended")
			}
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
