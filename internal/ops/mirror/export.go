package mirror

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

const (
	exportPage = 1 << 16 // leaves
	// exportPatience outlasts a running mirror's next flush.
	exportPatience = 3 * flushEvery
)

// Export writes the leaves with from < round <= to as JSON Lines, in order of
// state ID. From 0 it also writes those of the genesis, or no export would have them.
// It returns how many it wrote. It changes nothing, and the mirror may be running.
func Export(ctx context.Context, dir string, from, to uint64, out io.Writer) (count uint64, err error) {
	if _, err := readRecord(dir); err != nil {
		return 0, err
	}
	r := &frozenReader{dir: dir, to: to}
	if from > 0 {
		r.first = from + 1
	}
	defer r.close()
	w := bufio.NewWriterSize(out, 1<<20)
	for start := (proof.Hash{}); ; {
		leaves, next, err := r.page(ctx, start)
		if err != nil {
			return 0, err
		}
		count += uint64(len(leaves))
		for _, leaf := range leaves {
			line := hex.AppendEncode(append(w.AvailableBuffer(), `{"state_id":"`...), leaf.ID[:])
			line = hex.AppendEncode(append(line, `","payload":"`...), leaf.Payload[:])
			line = strconv.AppendUint(append(line, `","round":`...), leaf.Round, 10)
			if _, err := w.Write(append(line, "}\n"...)); err != nil {
				return 0, err
			}
		}
		if next.IsZero() {
			return count, w.Flush()
		}
		start = next
	}
}

func readRecord(dir string) (r record, err error) {
	err = config.ReadJSON(filepath.Join(dir, recordFile), &r)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a folder that `keelstone mirror` made: it has no %s", dir, recordFile)
	}
	return r, err
}

// frozenReader reads a store as it was when it was opened. A running mirror
// reuses the blocks of that store, which reads as damage and never as other
// leaves. The reader then opens the store again, and reads the same page.
type frozenReader struct {
	dir       string
	first, to uint64
	store     *leafstore.Store
}

func (r *frozenReader) page(ctx context.Context, start proof.Hash) (leaves []proof.Leaf, next proof.Hash, err error) {
	for since := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		running := pidfile.Held(filepath.Join(r.dir, config.PIDFile))
		fresh := r.store == nil
		err = r.open()
		if err == nil {
			leaves, next, err = r.store.ScanFrom(start, r.first, r.to, exportPage)
		}
		hopeless := fresh && !running // no flush can have got in its way
		if err == nil || hopeless || time.Since(since) > exportPatience {
			return leaves, next, err
		}
		r.close()
	}
	return nil, start, ctx.Err()
}

func (r *frozenReader) open() error {
	if r.store != nil {
		return nil
	}
	store, err := leafstore.Open(disk.Frozen(filepath.Join(r.dir, leavesDir)), leafstore.Options{})
	if err != nil {
		return err
	}
	r.store = store
	round, _ := storedRound(store)
	if round < r.to {
		return errors.Join(append(store.Damaged(), fmt.Errorf("the mirror has checked and stored rounds only up to %d", round))...)
	}
	return nil
}

func (r *frozenReader) close() {
	if r.store != nil {
		_ = r.store.Close() // it has written nothing
		r.store = nil
	}
}
