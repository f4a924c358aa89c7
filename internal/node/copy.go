package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/sys/disk"
)

// stampFile, in a certifier's data folder, says which file it was written to, in terms that no tool which copies
// files can set: see identity. A running node keeps making a new file, so an older stamp that is copied over it
// does not fit either. A snapshot of a whole disk does.
const stampFile = "stamp"

// isCopy reports whether a data folder has a stamp that was written to another file, or a ballot and no stamp.
// The first three releases left none, so nothing tells their folders from old copies of them.
func isCopy(dir string) bool {
	identity, _, err := readStamp(dir)
	if errors.Is(err, fs.ErrNotExist) {
		_, err := os.Stat(filepath.Join(dir, certifier.BallotFile))
		return !errors.Is(err, fs.ErrNotExist)
	}
	return err != nil || !fits(dir, identity)
}

// stampAtStart reports whether the data is a copy, and otherwise stamps it anew. It comes before
// the certifier makes its ballot file, so new data is not taken for a copy at its second start.
func stampAtStart(dir string, log *slog.Logger) (copied bool, err error) {
	if isCopy(dir) {
		return true, nil
	}
	_, round, none := readStamp(dir)
	if err := stamp(dir, round); err != nil && none != nil {
		return false, fmt.Errorf("%s: %w", cannotStamp, err)
	} else if err != nil { // a node must start on a full disk, and the last stamp still serves
		log.Warn(cannotStamp, "error", err)
	}
	return false, nil
}

const cannotStamp = "cannot stamp the data folder, by which a copy is told from the original"

const (
	// stampEvery is how soon a copy of a running node's files is out of date, if the node is then killed.
	stampEvery = 30 * time.Second
	// stampRoundEvery is the same for a copy that leaves the stamp in place.
	stampRoundEvery = 250 * time.Millisecond
)

// stamper renews the stamp from the time that the data is proven, and once more as the node stops.
type stamper struct {
	once sync.Once
	done atomic.Pointer[chan struct{}]
	// synced is the round in the ballot file.
	synced atomic.Uint64
}

func (s *stamper) start(life context.Context, dir string, log *slog.Logger) {
	s.once.Do(func() {
		done := make(chan struct{})
		s.done.Store(&done)
		go func() {
			defer close(done)
			s.run(life, dir, log)
		}()
	})
}

func (s *stamper) run(life context.Context, dir string, log *slog.Logger) {
	complain := rate.Sometimes{Interval: time.Hour}
	var stamped uint64
	write := func(how func(dir string, round uint64) error) {
		stamped = s.synced.Load()
		if err := how(dir, stamped); err != nil {
			complain.Do(func() { log.Warn(cannotStamp, "error", err) })
		}
	}
	write(stamp)
	renewals, looks := time.Tick(stampEvery), time.Tick(stampRoundEvery)
	for {
		select {
		case <-looks:
			if s.synced.Load() != stamped {
				write(stampRound)
			}
		case <-renewals:
			write(renewStamp)
		case <-life.Done():
			write(renewStamp)
			return
		}
	}
}

// finish is called once life has ended. It does not wait long for a disk that hangs.
func (s *stamper) finish() {
	if done := s.done.Load(); done != nil {
		select {
		case <-*done:
		case <-time.After(time.Second):
		}
	}
}

// renewStamp leaves a copy that has been put in the data's place, which must still show as one.
func renewStamp(dir string, round uint64) error {
	if isCopy(dir) {
		return errors.New("its stamp cannot be read, or is a copy's")
	}
	return stamp(dir, round)
}

func stamp(dir string, round uint64) error {
	var text string
	err := disk.Replace(disk.OS(dir), stampFile, func(f disk.File) (err error) {
		if text, err = newStamp(dir, stampFile+disk.TempSuffix); err == nil {
			_, err = f.WriteAt([]byte(text+roundLine(round)), 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	return removeAnchorsBut(dir, text)
}
