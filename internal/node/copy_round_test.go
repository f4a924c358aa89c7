package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStampFollowsTheSyncedRoundAndKeepsItThroughAStart(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			data, s, log := t.TempDir(), new(stamper), slog.New(slog.DiscardHandler)
			wantRound := func(want uint64, when string) {
				t.Helper()
				if _, round, err := readStamp(data); round != want || isCopy(data) {
					t.Fatalf("%s, the stamp names round %d, and is a copy's: %v (%v)", when, round, isCopy(data), err)
				}
			}
			life, stop := context.WithCancel(t.Context())
			defer stop()
			s.start(life, data, log)
			synctest.Wait()
			s.synced.Store(7)
			time.Sleep(stampRoundEvery)
			synctest.Wait()
			wantRound(7, "before its renewal")
			s.synced.Store(8)
			stop()
			s.finish()
			wantRound(8, "after a stop")
			if _, err := stampAtStart(data, log); err != nil {
				t.Fatal(err)
			}
			wantRound(8, "after a start")
		})
	})
}

func TestAStampThatNamesNoRoundStillFits(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T) {
		data := t.TempDir()
		if err := stamp(data, 7); err != nil {
			t.Fatal(err)
		}
		identity, _, _ := readStamp(data)
		if err := os.WriteFile(filepath.Join(data, stampFile), []byte(identity), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, round, err := readStamp(data); round != 0 || isCopy(data) {
			t.Errorf("the stamp of an earlier release names round %d, and is a copy's: %v (%v)", round, isCopy(data), err)
		}
	})
}
