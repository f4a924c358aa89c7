package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"
)

// patience bounds one call, so that a server or a share that has stopped answering is noticed.
const patience = 2 * time.Minute

// bounded is a bucket whose calls end with their context, or after the patience. The kernel cannot
// interrupt a call to a share that hangs, so that is left behind. It may still take effect, as may one to S3.
type bounded struct {
	Bucket
	hung *hung
}

// Each call that is left behind holds a thread, and a write its data too. So past these, new ones fail at once.
const maxHungReads, maxHungWrites = 64, 2

// hung counts the calls to one place that have outlasted the patience, and have not ended.
type hung struct{ reads, writes atomic.Int32 }

var hungByPlace sync.Map // since a place may be opened again and again

func hungAt(place string) *hung {
	counts, _ := hungByPlace.LoadOrStore(place, new(hung))
	return counts.(*hung)
}

var (
	errNoAnswer = errors.New("no answer in time")
	errHung     = errors.New("earlier calls to it still hang; if it has been mounted anew, restart this process")
)

// garbled is an error that quotes a server's page in another encoding, or cut within a character.
// Nodes pass these errors on as text, and a peer hangs up on text that is not UTF-8.
type garbled struct{ error }

func (g garbled) Error() string { return strings.ToValidUTF8(g.error.Error(), "?") }
func (g garbled) Unwrap() error { return g.error }

func call[T any](ctx context.Context, hanging *atomic.Int32, limit int32, f func(context.Context) (T, error)) (T, error) {
	var result, none T
	if hanging.Load() >= limit {
		return none, errHung
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errNoAnswer)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = f(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil && !utf8.ValidString(err.Error()) {
			err = garbled{err}
		}
		return result, err
	case <-ctx.Done():
		if errors.Is(context.Cause(ctx), errNoAnswer) {
			hanging.Add(1)
			go func() {
				<-done //nolint:errcheck // its caller has had its answer
				hanging.Add(-1)
			}()
		}
		return none, fmt.Errorf("it has not answered: %w", ctx.Err())
	}
}

func (b bounded) Create(ctx context.Context, name string, data []byte) error {
	_, err := call(ctx, &b.hung.writes, maxHungWrites, func(ctx context.Context) (any, error) { return nil, b.Bucket.Create(ctx, name, data) })
	return err
}

func (b bounded) Replace(ctx context.Context, name string, data []byte) error {
	_, err := call(ctx, &b.hung.writes, maxHungWrites, func(ctx context.Context) (any, error) { return nil, b.Bucket.Replace(ctx, name, data) })
	return err
}

func (b bounded) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return call(ctx, &b.hung.reads, maxHungReads, func(ctx context.Context) ([]byte, error) { return b.Bucket.Read(ctx, name, limit) })
}

func (b bounded) List(ctx context.Context, folder string) ([]Entry, error) {
	return call(ctx, &b.hung.reads, maxHungReads, func(ctx context.Context) ([]Entry, error) { return b.Bucket.List(ctx, folder) })
}
