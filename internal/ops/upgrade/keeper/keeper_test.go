package keeper

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileCannotPassForAPredecessor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replayed")
	if err := os.WriteFile(path, []byte(`{"start": true, "note": {}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(childVariable, fmt.Sprint(descriptor))
	if n, err := Join(t.Context(), nil, func(context.Context, func()) error { return nil }); err == nil {
		t.Fatalf("the node started, with the note %s", n.Note)
	}
}
