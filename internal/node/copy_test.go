package node

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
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
