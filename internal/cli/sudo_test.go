package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
)

// As under sudo, the commands are root's and the folders are the service's.
func TestWhatRootWritesForANodeIsTheNodes(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1 --checkers 1")
	u.run(0, "backup net/aggregator-0-0 --with-keys --out replica.backup")
	u.check(os.RemoveAll(u.path("net/aggregator-0-0")))
	u.check(os.Mkdir(u.path("net/aggregator-0-0"), 0o700))
	u.check(filepath.WalkDir(u.path("net"), func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, nobody, nobody) }))
	u.run(0, "restore net/aggregator-0-0 --from replica.backup")
	u.run(0, "checker approve net/certifier-3 net/checker-3-0")
	for _, name := range []string{"aggregator-0-0", "checker-3-0"} {
		u.check(filepath.Walk(u.path("net/"+name), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
				t.Errorf("%s is root's", path)
			}
			return err
		}))
	}
}

func TestANodesFolderThatRootRestoresGoesToTheOwnerOfItsParent(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1")
	u.check(os.Mkdir(u.path("service"), 0o700))
	u.check(os.Chown(u.path("service"), nobody, nobody))
	for name, want := range map[string]uint32{"aggregator-0-0": nobody, "operator": 0} {
		u.run(0, "backup net/%s --with-keys --out %[1]s.backup", name)
		u.run(0, "restore service/new-%s/%[1]s --from %[1]s.backup", name)
		u.check(filepath.Walk(u.path("service/new-"+name), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Sys().(*syscall.Stat_t).Uid != want {
				t.Errorf("%s is not user %d's", path, want)
			}
			return err
		}))
	}
}

// Under a strict umask, a node could not read such a file of root's.
func TestTheFilesThatRootAddsToANodesFolderAreTheNodes(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1 --checkers 1")
	u.check(os.RemoveAll(u.path("net/certifier-3/checkers.json")))
	u.check(os.RemoveAll(u.path("net/gateway-0/tokens.json")))
	u.check(filepath.WalkDir(u.path("net"), func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, nobody, nobody) }))
	u.run(0, "certifier approve --seat 1 --public-key %s net/certifier-3", u.run(0, "keygen --out newcomer")["public_key"])
	u.run(0, "checker approve net/certifier-3 net/checker-3-0")
	u.run(0, "token add --dir net shop")
	for _, name := range []string{"certifier-3/approved.json", "certifier-3/checkers.json", "gateway-0/tokens.json"} {
		if info, err := os.Stat(u.path("net/" + name)); err != nil || info.Sys().(*syscall.Stat_t).Uid != nobody {
			t.Errorf("%s is root's: %v", name, err)
		}
	}
}

func TestARotationByRootLeavesTheOperatorItsFiles(t *testing.T) {
	u := newRootUser(t)
	u.up("")
	eachFile := func(visit func(path string) error) {
		u.check(filepath.WalkDir(u.path("net/operator"), func(path string, _ fs.DirEntry, _ error) error { return visit(path) }))
	}
	eachFile(func(path string) error { return os.Chown(path, nobody, nobody) })
	u.run(0, "operator rotate --dir net")
	eachFile(func(path string) error {
		info, err := os.Stat(path)
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
			t.Errorf("%s is root's", path)
		}
		return err
	})
}

func newRootUser(t *testing.T) *user {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	return newUser(t)
}

func (u *user) giveAll(dir string, to int) {
	u.check(filepath.WalkDir(u.path(dir), func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, to, to) }))
}

func (u *user) wantAll(dir string, owner uint32) {
	u.Helper()
	u.check(filepath.Walk(u.path(dir), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner {
			u.Errorf("%s is not user %d's", path, owner)
		}
		return err
	}))
}

func TestNoCommandOfRootsLeavesAFileOfRootsInAUsersNetwork(t *testing.T) {
	u := newRootUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("127.0.0.1\n"), 0o644))
	u.run(0, "init --dir net --hosts hosts --archive none --replicas 1")
	u.giveAll("net", nobody)
	for _, seat := range "023456" {
		name := "127.0.0.1/certifier-" + string(seat)
		u.start("node net/%s", name)
		u.eventually(name+" to answer", func() bool { return u.readiness(name) != "" })
	}
	for _, seat := range "023456" { // they wait for the nodes that are not started, and agree to nothing meanwhile
		u.eventually("it to wait", func() bool {
			return strings.Contains(u.readiness("127.0.0.1/certifier-"+string(seat)), "did not answer")
		})
	}
	u.run(0, "resume --last-state%s", strings.ReplaceAll(" N0 N2 N3 N4 N5 N6", "N", "net/127.0.0.1/certifier-"))
	u.run(0, "operator rotate --dir net")
	u.run(0, "token add --dir net shop")
	u.run(0, "gateway renew --dir net --node gateway-0")
	u.run(0, "backup net/127.0.0.1/certifier-1 --out certifier.backup")
	u.run(0, "resume --release-lock net/127.0.0.1/certifier-1")
	u.run(0, "keygen --out net/127.0.0.1/certifier-1/next.key")
	adding := u.start("gateway add --dir net --host localhost")
	u.eventually("the new folder", func() bool { return config.Exists(u.path("net/localhost/gateway-1")) })
	adding.interrupt()
	for _, dir := range []string{"operator", "localhost", "127.0.0.1/gateway-0", "127.0.0.1/certifier-1"} {
		u.wantAll("net/"+dir, nobody)
	}

	u.run(0, "backup net/operator --with-keys --out operator.backup")
	u.check(os.RemoveAll(u.path("net/operator")))
	u.run(0, "restore net/operator --from operator.backup")
	u.wantAll("net/operator", nobody)
}

func TestRootKeepsTheKeysThatItWritesOutsideANetwork(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1")
	u.check(os.Mkdir(u.path("home"), 0o700))
	u.giveAll("home", nobody)
	u.run(0, "keygen --out home/key")
	u.run(0, "backup net/operator --with-keys --out home/backup")
	u.wantAll("home/key", 0)
	u.wantAll("home/backup", 0)
}

func TestAFoldersOwnerCannotSendRootElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		link                func(to, path string) error
		path, to, arguments string
	}{
		"a lock that is a symbolic link": {os.Symlink, "operator/pid", "roots/file", "roster publish --dir net"},
		"a lock that is a hard link":     {os.Link, "operator/pid", "roots/file", "roster publish --dir net"},
		"a node's folder":                {os.Symlink, "gateway-0", "roots", "token add --dir net shop"},
		"a file that is copied":          {os.Symlink, "operator/tokens.json", "roots/file", "token publish --dir net"},
		"data that is set aside":         {os.Symlink, "certifier-0/data", "roots", "restore net/certifier-0 --from backup --replace"},
	} {
		t.Run(name, func(t *testing.T) {
			u := newRootUser(t)
			u.run(0, "init --dir net --replicas 1")
			u.run(0, "backup net/certifier-0 --out backup")
			contents := u.read(u.path("net/operator/tokens.json"))
			u.check(os.Mkdir(u.path("roots"), 0o700))
			u.check(os.WriteFile(u.path("roots/file"), []byte(contents), 0o600))
			u.check(os.RemoveAll(u.path("net/" + c.path)))
			u.check(c.link(u.path(c.to), u.path("net/"+c.path)))
			u.giveAll("net", nobody)
			u.giveAll("roots", 0)

			if said := u.run(exitError, "%s", c.arguments)["error"].(string); !strings.Contains(said, "so root does not") {
				t.Error("it failed for another reason:", said)
			}
			u.wantAll("roots", 0)
			if files, _ := os.ReadDir(u.path("roots")); len(files) != 1 || u.read(u.path("roots/file")) != contents {
				t.Error("root's folder was changed:", files)
			}
		})
	}
}

func TestRootFollowsAUsersLinkToThatUsersDisk(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1")
	u.run(0, "backup net/certifier-0 --out backup")
	u.check(os.Mkdir(u.path("disk"), 0o755))
	u.check(os.Rename(u.path("net/certifier-0/data"), u.path("disk/data")))
	u.check(os.Symlink("../../disk/data", u.path("net/certifier-0/data")))
	u.giveAll("net", nobody)
	u.giveAll("disk/data", nobody)
	u.run(0, "restore net/certifier-0 --from backup --replace")
	u.wantAll("net", nobody)
	u.wantAll("disk/data", nobody)
}

// The node writes by its group, or not at all, in a folder that is an administrator's.
func TestRootGivesANewKeyToTheNodesUserInAnothersFolder(t *testing.T) {
	const admin = 1000
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1 --checkers 1")
	u.check(os.RemoveAll(u.path("net/checker-3-0/attest.key")))
	u.giveAll("net", nobody)
	u.check(os.Chown(u.path("net/checker-3-0"), admin, nobody))
	u.run(0, "checker approve net/certifier-3 net/checker-3-0")
	u.wantAll("net/checker-3-0/attest.key", nobody)
}

func TestANodeTakesRootsWordOnAVolumeOfRoots(t *testing.T) {
	u := newRootUser(t)
	u.run(0, "init --dir net --replicas 1 --archive none")
	c, data := newContainer(u), u.path("net/certifier-0/data")
	for _, seat := range "01234" {
		c.start("certifier-"+string(seat), ":", "")
	}
	u.eventually("it to ask", func() bool { return strings.Contains(u.readiness("certifier-0"), "resume --last-state") })
	u.check(os.Chown(data, 0, nobody))
	u.check(os.Chmod(data, 0o775))
	if resumed := u.run(0, "resume --last-state net/certifier-0")["resumed"].([]any); len(resumed) != 1 {
		t.Error("it was not resumed")
	}
}
