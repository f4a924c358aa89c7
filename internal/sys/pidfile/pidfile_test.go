package pidfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheLockDecides(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pid")
	if err := os.WriteFile(path, []byte("123456789012\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	first, err := Acquire(path)
	if err != nil {
		t.Fatalf("a stale file kept us out: %v", err)
	}
	Sweep(path)
	if text, _ := os.ReadFile(path); string(text) != fmt.Sprintln(os.Getpid()) || !Held(path) {
		t.Fatalf("file holds %q, held %v", text, Held(path))
	}
	if _, err := Acquire(path); !errors.Is(err, ErrHeld) {
		t.Fatalf("a second holder got %v", err)
	}
	first.f.Close() // as when its process is killed
	Sweep(path)
	if _, err := os.Stat(path); err == nil {
		t.Fatal("a dead holder's file was not swept")
	}
}
