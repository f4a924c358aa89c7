package node

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnArchiveInTheNetworksFolderIsKnownByAnyPath(t *testing.T) {
	top := t.TempDir()
	root, link := filepath.Join(top, "net"), filepath.Join(top, "link")
	if os.Mkdir(root, 0o700) != nil || os.Symlink(root, link) != nil || os.WriteFile(filepath.Join(root, "network.json"), nil, 0o600) != nil {
		t.Fatal("cannot make the folder")
	}
	for place, want := range map[string]bool{root + "/archive": true, link + "/a/b": true, top + "/archive": false, "s3://net/archive": false} {
		if got := inNetworkFolder(filepath.Join(root, "aggregator-0-0"), place); got != want {
			t.Errorf("%s lies within it: %t", place, got)
		}
	}
}

func TestOnlyACopyOfTheDataIsTakenForOne(t *testing.T) {
	for script, want := range map[string]bool{
		"true":                                       false,
		"chown -R $(id -u) data":                     false,
		"chmod -R g+rw data":                         false,
		"mv data x && mv x data":                     false,
		"ln data/stamp hard-link":                    false,
		"rm data/stamp":                              false, // as an earlier release left it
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
			if err := stamp(data); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
			shell := exec.CommandContext(t.Context(), "sh", "-c", afterRun)
			shell.Dir = dir
			if out, err := shell.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", afterRun, err, out)
			}
		}
		if got := isCopy(data); got != want {
			t.Errorf("after %q, the data is taken for a copy: %v", script, got)
		}
	}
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
			if err := stamp(data); err != nil { // the original again, for the next step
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
		if sameFolder(path, aside) {
			t.Error("the stamp is no longer renewed")
		}
		stop()
		s.finish()
	})
}

// With --hosts, a machine's folder lies between the network's and the node's.
func TestAnArchiveBesideAMachinesFolderIsInTheNetworks(t *testing.T) {
	top := t.TempDir()
	root, machine := filepath.Join(top, "net"), filepath.Join(top, "net", "a.test")
	if os.MkdirAll(machine, 0o700) != nil || os.WriteFile(root+"/network.json", nil, 0o600) != nil || os.WriteFile(machine+"/network.json", nil, 0o600) != nil {
		t.Fatal("cannot make the folder")
	}
	for place, want := range map[string]bool{root + "/archive": true, machine + "/archive": true, top + "/archive": false} {
		if got := inNetworkFolder(filepath.Join(machine, "aggregator-0-0"), place); got != want {
			t.Errorf("%s lies within it: %t", place, got)
		}
	}
}
