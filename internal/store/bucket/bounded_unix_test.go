//go:build unix

package bucket_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
)

// Opening a pipe that has no writer hangs, as a read from a dead share does.
func TestACallToAFolderThatHangsEndsWithItsContext(t *testing.T) {
	root := t.TempDir()
	label := filepath.Join(root, bucket.Label)
	if err := syscall.Mkfifo(label, 0o600); err != nil {
		t.Fatal(err)
	}
	release := time.AfterFunc(30*time.Second, func() {
		if pipe, err := os.OpenFile(label, os.O_RDWR, 0); err == nil {
			_ = pipe.Close()
		}
	})
	defer release.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := open(t, root).Read(ctx, bucket.Label, 10); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it ends with %v", err)
	}
}
