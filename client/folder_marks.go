package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A spend is sent only once a later process could learn of it. A full disk still takes an empty file, and so does
// a folder with a file that hangs or syncs slowly. That marks the state as sent, for good.

// markPaths has a place beside the folder too, as a full disk takes no new folder.
func (f Folder) markPaths(state proof.Hash) []string {
	name := fmt.Sprintf("mark-%x", state[:4])
	return []string{filepath.Join(string(f), name), filepath.Clean(string(f)) + "." + name}
}

// mark returns nil once the marks would survive a power cut.
func (f Folder) mark(sends []Send) error {
	inside := false
	for _, s := range sends {
		paths := f.markPaths(s.State)
		if touch(paths[0]) == nil {
			inside = true
		} else if err := touch(paths[1]); err != nil {
			return err
		}
	}
	var syncs errgroup.Group // at once, as the disk may be slow
	if inside {
		syncs.Go(func() error { return disk.OS(string(f)).SyncDir(".") })
	}
	syncs.Go(func() error { return disk.SyncName(string(f)) })
	return syncs.Wait()
}

func touch(path string) error {
	file, err := sudo.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// markingIfSlow returns an add that also makes marks if this one takes too long, and succeeds with
// whichever does first. For as long as that call has not returned, later ones make only marks.
func (f Folder) markingIfSlow(add func([]Send) error, patience time.Duration) func([]Send) error {
	var busy atomic.Bool
	return func(sends []Send) error {
		if busy.Swap(true) {
			return f.mark(sends)
		}
		results := make(chan error, 2)
		added := begin(func() {
			err := add(sends)
			busy.Store(false)
			results <- err
		})
		if !await(context.Background(), added, patience) {
			go func() { results <- f.mark(sends) }()
			if <-results == nil {
				return nil
			}
		}
		return <-results
	}
}

func (f Folder) isMarked(state proof.Hash) (bool, error) {
	for _, path := range f.markPaths(state) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}
