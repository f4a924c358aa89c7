package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestABatchGivesWhatSingleReadsGive(t *testing.T) {
	const pages = 50
	stored := AlignedBuffer(pages * Align)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stored)
	for name, fs := range map[string]FS{"real": OS(t.TempDir()), "memory": NewMem()} {
		f, err := fs.CreateDirect("f")
		if err == nil {
			_, err = f.WriteAt(stored, 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		reads := make([]Read, 300) // several queues' worth, some across the end and past it
		for i := range reads {
			reads[i] = Read{Buf: AlignedBuffer((1 + i%3) * Align), Offset: int64(i*7%(pages+2)) * Align}
		}
		ReadBatch(f, reads)
		together := name == "real" && runtime.GOOS == "linux"
		for _, r := range reads {
			if int(r.Offset)+len(r.Buf) > len(stored) {
				if !errors.Is(r.Err, io.EOF) {
					t.Errorf("%s: a read past the end gives %v", name, r.Err)
				}
			} else if r.Err != nil || !bytes.HasPrefix(stored[r.Offset:], r.Buf) || r.done != together {
				t.Errorf("%s: a wrong read at %d: error %v, in the batch %v", name, r.Offset, r.Err, r.done)
			}
		}
		if err := f.Close(); err != nil {
			t.Fatal(err)
		}
		closed := []Read{{Buf: reads[0].Buf}, {Buf: reads[1].Buf}}
		if ReadBatch(f, closed); closed[0].Err == nil || closed[1].Err == nil {
			t.Errorf("%s: a closed file is read", name)
		}
	}
}
