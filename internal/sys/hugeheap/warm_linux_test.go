package hugeheap

import (
	"context"
	"fmt"
	"os"
	"testing"
)

func resident(t *testing.T) int64 {
	t.Helper()
	var size, pages int64
	text, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(text), &size, &pages)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pages * int64(os.Getpagesize())
}

func TestWarmingKeepsNoMemory(t *testing.T) {
	const most = 8*blockBytes + 1
	before := resident(t)
	touched := Warm(t.Context(), most)
	if touched == 0 {
		t.Skip("memory is short or rationed")
	}
	if kept := resident(t) - before; touched > most || kept >= blockBytes {
		t.Errorf("it touched %d bytes of %d, and kept %d", touched, most, kept)
	}
}

func TestWarmingEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if touched := Warm(ctx, blockBytes); touched != 0 {
		t.Errorf("it touched %d bytes", touched)
	}
}
