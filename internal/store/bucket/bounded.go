package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"keelstone.example/keelstone/internal/sys/disk"
)

// patience bounds one call, so that a server or a share that has stopped answering is noticed.
const patience = 2 * time.Minute

// bounded is a bucket whose calls end with their context, or after the patience. The kernel cannot
// interrupt a call to a share that hangs, so that is left behind. It may still take effect, as may one to S3.
type bounded struct {
	Bucket
	hung *hung
}

var errNoAnswer = errors.New("no answer in time")

// garbled is an error that quotes a server's page in another encoding, or cut within a character.
// Nodes pass these errors on as text, and a peer hangs up on text that is not UTF-8.
type garbled struct{ error }

func (g garbled) Error() string { return strings.ToValidUTF8(g.error.Error(), "?") }
func (g garbled) Unwrap() error { return g.error }

func call[T any](ctx context.Context, hanging *leftBehind, probe func(), f func(context.Context) (T, error)) (T, error) {
	var result, none T
	if err := hanging.admit(probe); err != nil {
		return none, err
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
			hanging.leave(done)
		}
		return none, fmt.Errorf("it has not answered: %w", ctx.Err())
	}
}

// probeName is an empty object that no listing of a folder shows.
const probeName = "probe" + disk.TempSuffix

// A probe's error does not matter, only that it ends.
func (b bounded) probeRead()  { _, _ = b.Bucket.Read(context.Background(), Label, 1) }
func (b bounded) probeWrite() { _ = b.Bucket.Replace(context.Background(), probeName, nil) }

func read[T any](ctx context.Context, b bounded, f func(context.Context) (T, error)) (T, error) {
	return call(ctx, &b.hung.reads, b.probeRead, f)
}

func (b bounded) write(ctx context.Context, f func(context.Context) error) error {
	_, err := call(ctx, &b.hung.writes, b.probeWrite, func(ctx context.Context) (any, error) { return nil, f(ctx) })
	return err
}

func (b bounded) Create(ctx context.Context, name string, data []byte) error {
	return b.write(ctx, func(ctx context.Context) error { return b.Bucket.Create(ctx, name, data) })
}

func (b bounded) Replace(ctx context.Context, name string, data []byte) error {
	return b.write(ctx, func(ctx context.Context) error { return b.Bucket.Replace(ctx, name, data) })
}

func (b bounded) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return read(ctx, b, func(ctx context.Context) ([]byte, error) { return b.Bucket.Read(ctx, name, limit) })
}

func (b bounded) List(ctx context.Context, folder string) ([]Entry, error) {
	return read(ctx, b, func(ctx context.Context) ([]Entry, error) { return b.Bucket.List(ctx, folder) })
}

func (b bounded) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	return read(ctx, b, func(ctx context.Context) ([]byte, error) { return b.Bucket.ReadAt(ctx, name, offset, limit) })
}

type boundedDeleter struct{ bounded }

func (b boundedDeleter) Delete(ctx context.Context, folder string, names []string) error {
	return b.write(ctx, func(ctx context.Context) error { return b.Bucket.(Deleter).Delete(ctx, folder, names) })
}
