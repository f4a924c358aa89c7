package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

const (
	v1Mounts = "30 25 0:26 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n" +
		"31 25 0:27 / /sys/fs/cgroup/memory rw shared:9 - cgroup cgroup rw,memory\n" +
		"32 25 0:28 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw\n"
	v2Mounts        = "32 25 0:28 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw,nsdelegate\n"
	outerMount      = "33 25 0:28 /../.. /host rw - cgroup2 cgroup2 rw\n"
	containerMounts = "31 25 0:27 /box/a /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
)

func TestLocate(t *testing.T) {
	for _, c := range []struct {
		groups, mounts, want string
		v2                   bool
	}{
		{"0::/\n4:memory:/jobs/7\n1:cpu:/\n", v1Mounts, "/sys/fs/cgroup/memory/jobs/7", false},
		{"0::/user.slice/run.scope\n", v2Mounts, "/sys/fs/cgroup/user.slice/run.scope", true},
		{"0::/\n", v2Mounts, "/sys/fs/cgroup", true},
		{"4:memory:/box/a/inner\n", containerMounts, "/sys/fs/cgroup/memory/inner", false},
		{"4:memory:/box/b\n", containerMounts, "", false},
		{"0::/../outside\n", v2Mounts, "", false},
		{"0::/\n", "", "", false},
		// Only mountinfo escapes its paths, and a group's name may hold anything but a slash or a newline.
		{`0::/machine-a\x2db.scope/in`, `32 25 0:28 /machine-a\134x2db.scope /my\040groups rw - cgroup2 cgroup2 rw`, "/my groups/in", true},
		{"0::/..a/b:c \n", v2Mounts, "/sys/fs/cgroup/..a/b:c ", true},
		{"4:memory:/a\n", "31 25 0:27 / /groups rw - cgroup  rw,memory\n", "/groups/a", false},
		{"4:memory:/box/ab\n", containerMounts, "", false},
		// A mount from outside the namespace does not say which of its groups is the namespace's.
		{"0::/\n", outerMount, "", false},
		{"0::/../../other\n", outerMount, "/host/other", true},
		{"0::/in\n", outerMount + v2Mounts, "/sys/fs/cgroup/in", true},
		// One mount hides another, at its point or from above.
		{"0::/box/a\n", v2Mounts + "40 32 0:28 /box /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n", "/sys/fs/cgroup/a", true},
		{"4:memory:/box/a\n", v1Mounts + "41 25 0:40 / /sys/fs/cgroup rw - tmpfs tmpfs rw\n" +
			"42 41 0:27 /box /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n", "/sys/fs/cgroup/memory/a", false},
		// The mount that shows more groups shows more limits.
		{"0::/box/a\n", "40 25 0:28 /box/a /own rw - cgroup2 cgroup2 rw\n" + v2Mounts, "/sys/fs/cgroup/box/a", true},
	} {
		got, err := locate(c.groups, c.mounts)
		if (err != nil) != (c.want == "") || err == nil && (got.dir != c.want || got.v2 != c.v2) {
			t.Errorf("%q: got %+v, %v; want %q", c.groups, got, err, c.want)
		}
	}
}

func FuzzLocate(f *testing.F) {
	f.Add("4:memory:/jobs/7\n", v1Mounts)
	f.Fuzz(func(t *testing.T, groups, mounts string) {
		if p, err := locate(groups, mounts); err == nil && p.dir == "" {
			t.Fatal("located nothing")
		}
	})
}

// Plain files stand in for the kernel's, so this checks only what is written where.
func TestVersion2MovesAsideThenCaps(t *testing.T) {
	dir, pid := t.TempDir(), fmt.Sprint(os.Getpid())
	want := map[string]string{
		"cgroup.subtree_control": "+memory", uncapped + "/cgroup.procs": pid,
		"node/memory.max": "1048576", "node/memory.swap.max": "0", "node/cgroup.procs": pid,
	}
	for name := range want {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil || os.WriteFile(path, nil, 0o644) != nil {
			t.Fatal("cannot make", path)
		}
	}
	p := &Parent{dir: dir, home: dir, v2: true}
	if err := p.delegate(); err != nil {
		t.Fatal(err)
	}
	// A child starts in the uncapped group, and must nest beside it.
	child := &Parent{dir: p.home, home: p.home, v2: true}
	if err := child.delegate(); err != nil {
		t.Fatal(err)
	}
	if err := child.Enter("node", 1<<20); err != nil {
		t.Fatal(err)
	}
	for name, text := range want {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) != text {
			t.Errorf("%s holds %q, want %q", name, got, text)
		}
	}
}

func TestTheLimitIsTheLowestOnTheWayUp(t *testing.T) {
	const none = "9223372036854771712\n"
	for _, c := range []struct {
		v2       bool
		top, own string
		want     int64
	}{
		{true, "max\n", "4096\n", 4096},
		{true, "4096\n", "8192\n", 4096},
		{true, "max\n", "max\n", 0},
		{false, "8192\n", none, 8192},
		{false, none, none, 0},
	} {
		top := t.TempDir()
		p := &Parent{dir: filepath.Join(top, "own"), top: top, v2: c.v2}
		err := errors.Join(os.Mkdir(p.dir, 0o755),
			os.WriteFile(filepath.Join(top, p.limitFile()), []byte(c.top), 0o444),
			os.WriteFile(filepath.Join(p.dir, p.limitFile()), []byte(c.own), 0o444))
		if got, limited := p.limit(); err != nil || limited != (c.want > 0) || limited && got != c.want {
			t.Errorf("%+v: got %d, %v, %v", c, got, limited, err)
		}
	}
}

func TestTheLimitIncludesThrottlingAndGroupsOutOfSight(t *testing.T) {
	for v2, files := range map[bool]map[string]string{
		true:  {"memory.max": "8192\n", "memory.high": "4096\n"},
		false: {"memory.limit_in_bytes": "8192\n", "memory.stat": "cache 1\nhierarchical_memory_limit 4096\nhierarchical_memsw_limit 9223372036854771712\n"},
	} {
		dir := t.TempDir()
		for name, text := range files {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o444); err != nil {
				t.Fatal(err)
			}
		}
		if got, limited := (&Parent{dir: dir, top: dir, v2: v2}).limit(); !limited || got != 4096 {
			t.Errorf("with %v: got %d, %v", files, got, limited)
		}
	}
}
