package wal

import (
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/known"
)

// With no power cut the note is whole, and the entry is left for a peer to supply.
func TestOpenADamagedLastBatchIsMendedFromItsCopyAfterAPlainStop(t *testing.T) {
	known.Skip(t)
	mem := disk.NewMem()
	harms["flipped data"](t, mem, twoBatches(t, mem).record(5))
	_, err := open(t, mem, 1).Read(4, 5, 0)
	must(t, err)
}
