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
