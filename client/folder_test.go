package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func wantInFolder(t *testing.T, f Folder, states []proof.Hash, want ...bool) {
	t.Helper()
	if got, err := f.Has(states); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}

// The text is the layout that docs/reference/requests.md gives, which the TypeScript SDK shares.
func TestAFolderReadsPastTornLines(t *testing.T) {
	f, states := Folder(t.TempDir()), []proof.Hash{{0xa1}, {0xa2}, {0xa3}, {0xa4}, {0xa5}}
	line := func(sign string, state, call int) string {
		return fmt.Sprintf("\n%s%v %016x", sign, states[state], call)
	}
	zeros := strings.Repeat("\x00", 100)
	text := line("+", 0, 1) + zeros + line("+", 1, 1) + line("+", 1, 2) + line("-", 1, 1) + line("-", 1, 2)[:75] +
		line("+", 2, 3)[:40] + line("+", 3, 4) + line("-", 3, 4) + line("+", 4, 5)[:80]
	if err := os.WriteFile(string(f)+"/sent-a", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	wantInFolder(t, f, states, true, true, false, false, false)
	if err := f.Add([]Send{{states[2], 0xbeef}}); err != nil {
		t.Fatal(err)
	}
	wantInFolder(t, f, states, true, true, true, false, false)
	if got, _ := os.ReadFile(string(f) + "/sent-a"); string(got) != text+line("+", 2, 0xbeef) {
		t.Errorf("the file ends %q", got[len(text):])
	}
}

func newSends(count int, call uint64) (sends []Send, states []proof.Hash) {
	for i := range count {
		states = append(states, chaintest.Hash(i))
		sends = append(sends, Send{states[i], call})
	}
	return sends, states
}

// Each file is larger than one read.
func TestWritersThatShareAFolderLoseNoEntry(t *testing.T) {
	f := Folder(t.TempDir() + "/record")
	kept, states := newSends(10_000, 0)
	var writers sync.WaitGroup
	for call := range uint64(8) {
		writers.Go(func() {
			sends, _ := newSends(len(states), call)
			err := f.Add(sends)
			if call != 0 && err == nil {
				err = f.Remove(sends)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	wantInFolder(t, f, states, slices.Repeat([]bool{true}, len(states))...)
	if err := f.Remove(kept); err != nil {
		t.Fatal(err)
	}
	wantInFolder(t, f, states, make([]bool, len(states))...)
}

func BenchmarkFolderAdd(b *testing.B) {
	for _, size := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f := Folder(b.TempDir())
			sends, _ := newSends(size, 1)
			for b.Loop() {
				if err := f.Add(sends); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkFolderHasInAMillion(b *testing.B) {
	f := Folder(b.TempDir())
	sends, states := newSends(1_000_000, 1)
	if err := f.Add(sends); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if found, err := f.Has(states[:1]); err != nil || !found[0] {
			b.Fatal(found, err)
		}
	}
}

// A link to nowhere stands for a full disk: in place of a file, and of the whole folder.
func TestAFolderRemembersAnEntryThatItHadNoRoomFor(t *testing.T) {
	for _, blocked := range []string{"sent/sent-a", "sent"} {
		dir, states := t.TempDir(), []proof.Hash{{0xa1}, {0xa2}}
		f, link := Folder(dir+"/sent"), filepath.Join(dir, blocked)
		if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink("no/where", link)); err != nil {
			t.Fatal(err)
		}
		if err := f.Add([]Send{{states[0], 1}}); err != nil {
			t.Fatal(err)
		}
		if err := os.Remove(link); err != nil {
			t.Fatal(err)
		}
		wantInFolder(t, f, states, true, false)
	}
}

func TestAFolderThatTakesNoMarkEitherFails(t *testing.T) {
	if f := Folder(os.DevNull + "/wallet/sent"); f.Add([]Send{{}}) == nil {
		t.Error("an entry that is nowhere counts as written")
	}
}

func TestAFolderWhoseFilesHangMarksItsSpends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, states, began := Folder(t.TempDir()), []proof.Hash{{1}, {2}, {3}}, time.Now()
		add := f.markingIfSlow(func([]Send) error {
			<-t.Context().Done()
			return nil
		}, recordWait)
		if err := errors.Join(add([]Send{{states[0], 1}}), add([]Send{{states[1], 1}})); err != nil || time.Since(began) != recordWait {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		wantInFolder(t, f, states, true, true, false)
	})
}

// The marks fail here. On a slow disk they may only end later.
func TestASlowFoldersLinesStillCountOnceItHasBegunItsMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		add := Folder(os.DevNull+"/wallet/sent").markingIfSlow(func([]Send) error {
			time.Sleep(recordWait + time.Second)
			return nil
		}, recordWait)
		if err := add([]Send{{}}); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
	})
}
