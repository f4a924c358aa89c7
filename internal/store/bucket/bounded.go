package bucket

import (
	"context"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// patience bounds one call, so that a server or a share that has stopped answering is noticed.
const patience = 2 * time.Minute

// bounded is a bucket whose calls end with their context, or after the patience. The kernel cannot
// interrupt a call to a share that hangs, so that is left behind. It may still take effect, as may one to S3.
type bounded struct{ Bucket }

// garbled is an error that quotes a server's page in another encoding, or cut within a character.
// Nodes pass these errors on as text, and a peer hangs up on text that is not UTF-8.
type garbled struct{ error }

func (g garbled) Error() string { return strings.ToValidUTF8(g.error.Error(), "?") }
func (g garbled) Unwrap() error { return g.error }

func call[T any](ctx context.Context, f func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var result, none T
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
		return none, fmt.Errorf("it has not answered: %w", ctx.Err())
	}
}

func (b bounded) Create(ctx context.Context, name string, data []byte) error {
	_, err := call(ctx, func(ctx context.Context) (any, error) { return nil, b.Bucket.Create(ctx, name, data) })
	return err
}

func (b bounded) Replace(ctx context.Context, name string, data []byte) error {
	_, err := call(ctx, func(ctx context.Context) (any, error) { return nil, b.Bucket.Replace(ctx, name, data) })
	return err
}

func (b bounded) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return call(ctx, func(ctx context.Context) ([]byte, error) { return b.Bucket.Read(ctx, name, limit) })
}

func (b bounded) List(ctx context.Context, folder string) ([]Entry, error) {
	return call(ctx, func(ctx context.Context) ([]Entry, error) { return b.Bucket.List(ctx, folder) })
}
