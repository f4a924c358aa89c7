package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// The network's operator can keep a spare for as long as it likes, by asking again.
func TestASpareLastsOnlyAsLongAsItsConsent(t *testing.T) {
	folder := newFolder(t)
	p, errStage := stage(t, waits, []*config.Folder{folder})
	node, errJoin := keeper.Join(t.Context(), nil, nil)
	if err := errors.Join(errStage, errJoin); err != nil {
		t.Fatal(err)
	}
	defer node.Prepare("")
	var log strings.Builder
	f := NewFollower(Config{Folder: folder, Keeper: node, Log: slog.New(slog.NewTextHandler(&log, nil)), Release: func() roster.Release { return roster.Release{} }})
	wantStarts := func(want int) {
		t.Helper()
		if state := f.prepare(roster.Release{}, p); state.Problem != "" || strings.Count(log.String(), "starting") != want {
			t.Errorf("want %d starts, and the spare is %+v after:\n%s", want, state, &log)
		}
	}
	wantStarts(1)
	wantStarts(1)
	if _, err := stage(t, waits+"# mended\n", []*config.Folder{folder}); err != nil {
		t.Fatal(err)
	}
	wantStarts(2)
	if err := os.RemoveAll(dirOf(folder, p)); err != nil {
		t.Fatal(err)
	}
	if state := f.prepare(roster.Release{}, p); state.Problem != errNotStaged.Error() || f.HasSpare() {
		t.Errorf("consent is withdrawn, and the spare is %+v", state)
	}
}

// The script runs as the nodes' user, and changes that user's own files between two steps of root's.
func TestStagingLendsTheNodesUserNoneOfRootsRights(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root has rights to lend")
	}
	const user, secret = 65534, "only root may read this"
	sudo.Begin()
	for name, change := range map[string]string{
		"the program becomes a link": `ln -sf $shared/secret $0`,
		"its folder becomes a link":  `id -u >>$shared/users; d=${0%/*}; [ -L $d ] || { cp $0 $shared; mv $d $d.old; ln -s $shared $d; }`,
	} {
		t.Run(name, func(t *testing.T) {
			shared, folders := t.TempDir(), []*config.Folder{newFolder(t)}
			if strings.Contains(name, "folder") {
				folders = append(folders, newFolder(t))
			}
			err := errors.Join(os.Chmod(filepath.Dir(shared), 0o755), os.Chmod(shared, 0o777), os.Chown(folders[0].Dir, user, user),
				os.WriteFile(shared+"/secret", []byte(secret), 0o600))
			if err != nil {
				t.Fatal(err)
			}
			p, err := stage(t, fmt.Sprintf("%sshared=%s; touch $shared/ran\n%s\n", script, shared, change), folders)
			if !config.Exists(shared + "/ran") {
				t.Skipf("another user cannot reach the test's folders: %v", err)
			}
			staged, _ := os.ReadFile(filepath.Join(dirOf(folders[0], p), programFile))
			users, _ := os.ReadFile(shared + "/users")
			if err == nil || string(staged) == secret || strings.Contains(string(users), "\n0\n") {
				t.Errorf("it staged %q, ran as users %q, and the error is %v", staged, users, err)
			}
		})
	}
}

// The first probe stands in for a user who owns the folder above, and swaps root's folder for another.
func TestRootProbesOnlyTheFileThatItWrote(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root has rights to lend")
	}
	sudo.Begin()
	ran, folders := t.TempDir()+"/ran", []*config.Folder{newFolder(t), newFolder(t)}
	const swap = `[ -d $d.old ] || { mv $d $d.old; cp -r $d.old $d; for f in $d/*; do echo "touch $ran" >>$f; done; }`
	p, err := stage(t, fmt.Sprintf("%sd=%s ran=%s\n%s\n", script, programsOf(folders[0]), ran, swap), folders)
	if !config.Exists(programsOf(folders[0]) + ".old") {
		t.Fatalf("the folder was not swapped: %v", err)
	}
	if _, err := find(folders[1], p); err == nil || config.Exists(ran) {
		t.Errorf("root ran the user's file: %v, and a node refuses it with %v", config.Exists(ran), err)
	}
}
