package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// onEachFileSystem runs a test as this file system is, as if it kept no times of birth, and as if it gave no handles either.
func onEachFileSystem(t *testing.T, test func(t *testing.T)) {
	all := identities
	defer func() { identities = all }()
	for i, name := range []string{"as it is", "no birth", "no birth or handle"} {
		identities = all[i:]
		t.Run(name, test)
	}
}

func TestOnlyACopyOfTheDataIsTakenForOne(t *testing.T) { onEachFileSystem(t, onlyACopyIsTakenForOne) }

func onlyACopyIsTakenForOne(t *testing.T) {
	for script, want := range map[string]bool{
		"true":                                       false,
		"chown -R $(id -u) data":                     false,
		"chmod -R g+rw data":                         false,
		"mv data x && mv x data":                     false,
		"ln data/stamp hard-link":                    false,
		"rm data/stamp":                              false, // new data
		"rm data/stamp && touch data/ballot":         true,  // as the first three releases left it
		"cp -a old/. data":                           true,
		"rm -r data && mv old data":                  true,
		"cp -a data x && rm -r data && cp -a x data": true,
	} {
		dir := t.TempDir()
		data := filepath.Join(dir, "data")
		if err := os.Mkdir(data, 0o700); err != nil {
			t.Fatal(err)
		}
		for _, afterRun := range []string{"cp -a data old", script} {
			if err := stamp(data, 0); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
			shell := exec.CommandContext(t.Context(), "sh", "-c", afterRun)
			shell.Dir = dir
			if out, err := shell.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", afterRun, err, out)
			}
		}
		if anchored(data) && strings.HasPrefix(script, "ch") { // nothing tells those from a copy there
			want = true
		}
		if got := isCopy(data); got != want {
			t.Errorf("after %q, the data is taken for a copy: %v", script, got)
		}
	}
}

func anchored(data string) bool {
	return byChange(filepath.Join(data, anchors[0]))+byChange(filepath.Join(data, anchors[1])) != ""
}

// A file system gives a renewed stamp the inode of the last but one, so a number alone fits again every second time.
func TestAnOldStampNeverFitsAgain(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T) {
		data := t.TempDir()
		var old []string
		for range 6 {
			time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
			if err := stamp(data, 0); err != nil {
				t.Fatal(err)
			}
			own, _, err := readStamp(data)
			if err != nil || isCopy(data) {
				t.Fatalf("the original is taken for a copy (%v)", err)
			}
			for _, text := range old {
				if fits(data, text) {
					t.Fatalf("%q fits again", text)
				}
			}
			old = append(old, own)
		}
	})
}

// The power may go between the new stamp's making and its taking the place of the last.
func TestAStampThatIsNotFinishedLeavesTheLastOneFitting(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T) {
		data := t.TempDir()
		for range 3 {
			if err := errors.Join(stamp(data, 0), os.WriteFile(filepath.Join(data, "next"), nil, 0o600)); err != nil {
				t.Fatal(err)
			}
			if _, err := newStamp(data, "next"); err != nil || isCopy(data) {
				t.Fatalf("the original is taken for a copy (%v)", err)
			}
		}
	})
}

func TestAStampStillFitsOnceTheFileSystemSaysMore(t *testing.T) {
	all := identities
	onEachFileSystem(t, func(t *testing.T) {
		data := t.TempDir()
		err := stamp(data, 0)
		if identities = all; err != nil || isCopy(data) {
			t.Errorf("the original is taken for a copy (%v)", err)
		}
	})
}

func TestACopyOfARunningNodesDataIsSoonOutOfDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, s := t.TempDir(), new(stamper)
		life, stop := context.WithCancel(t.Context())
		s.start(life, data, slog.New(slog.DiscardHandler))
		for when, pass := range []func(){func() { time.Sleep(stampEvery) }, func() { stop(); s.finish() }} {
			synctest.Wait()
			// The link keeps the old file's number from being used again.
			old := filepath.Join(t.TempDir(), stampFile)
			if err := os.Link(filepath.Join(data, stampFile), old); err != nil {
				t.Fatal(err)
			}
			pass()
			synctest.Wait()
			copied, err := os.ReadFile(old)
			if err != nil || isCopy(data) || os.WriteFile(filepath.Join(data, stampFile), copied, 0o600) != nil || !isCopy(data) {
				t.Errorf("the copy of step %d passes for the original", when)
			}
			if err := stamp(data, 0); err != nil { // the original again, for the next step
				t.Fatal(err)
			}
		}
	})
}

func TestANodeDoesNotStampACopyThatWasPutInItsFoldersPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, s := t.TempDir(), new(stamper)
		life, stop := context.WithCancel(t.Context())
		s.start(life, data, slog.New(slog.DiscardHandler))
		synctest.Wait()
		copied := filepath.Join(t.TempDir(), "copy")
		if os.CopyFS(copied, os.DirFS(data)) != nil || os.Rename(data, filepath.Join(t.TempDir(), "aside")) != nil || os.Rename(copied, data) != nil {
			t.Fatal("cannot swap the folders")
		}
		time.Sleep(2 * stampEvery)
		stop()
		if s.finish(); !isCopy(data) {
			t.Error("the copy passes for the original")
		}
	})
}

func TestOneFailedReadDoesNotEndTheStamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, s := t.TempDir(), new(stamper)
		life, stop := context.WithCancel(t.Context())
		s.start(life, data, slog.New(slog.DiscardHandler))
		synctest.Wait()
		path, aside := filepath.Join(data, stampFile), filepath.Join(data, "aside")
		if os.Rename(path, aside) != nil || os.Mkdir(path, 0o700) != nil {
			t.Fatal("cannot make the stamp unreadable")
		}
		time.Sleep(stampEvery + time.Second)
		if os.Remove(path) != nil || os.Link(aside, path) != nil {
			t.Fatal("cannot put the stamp back")
		}
		time.Sleep(stampEvery)
		if sameFile(path, aside) {
			t.Error("the stamp is no longer renewed")
		}
		stop()
		s.finish()
	})
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

func TestANodeStartsOnlyOnDataThatHasAStamp(t *testing.T) {
	data, log := t.TempDir(), slog.New(slog.DiscardHandler)
	path, old := filepath.Join(data, stampFile), filepath.Join(t.TempDir(), stampFile)
	startUnwritable := func() error {
		if err := os.Mkdir(path+disk.TempSuffix, 0o700); err != nil {
			t.Fatal(err)
		}
		defer os.Remove(path + disk.TempSuffix)
		_, err := stampAtStart(data, log)
		return err
	}
	if startUnwritable() == nil {
		t.Error("it starts with no stamp")
	}
	if copied, err := stampAtStart(data, log); copied || err != nil || os.Link(path, old) != nil {
		t.Fatalf("data with no stamp got none: %v, %v", copied, err)
	}
	if err := startUnwritable(); err != nil {
		t.Errorf("it does not start on its last stamp: %v", err)
	}
	if copied, err := stampAtStart(data, log); copied || err != nil || sameFile(path, old) {
		t.Errorf("a copy from before this start would still fit: %v, %v", copied, err)
	}
	if err := os.WriteFile(path, []byte("1 1 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if copied, err := stampAtStart(data, log); !copied || err != nil || !isCopy(data) {
		t.Errorf("a copy passes for the original: %v, %v", copied, err)
	}
}
