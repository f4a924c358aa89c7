package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/keelstone/proof"
)

const (
	// loggedFor is how young a run must be for the logs to be sure to have its signed spends.
	loggedFor = 20 * time.Second
	// rereadAfter is when replicas read a run's signed spends back.
	rereadAfter = time.Minute
)

func init() { scenarios["archive-loses-objects"] = archiveLosesObjects }

// status is the part of "keelstone status" that says how far the archive has got.
type status struct {
	Round   uint64
	Paused  bool
	Archive struct {
		State string
		Round uint64
	}
}

// status returns the zero value if the command fails.
func (e *episode) status() (s status) {
	_ = json.Unmarshal([]byte(e.Run("status", "--json", "--network", e.File()).Stdout), &s)
	return s
}

// startArchive gives the network an archive, if it has none, and waits until that is current.
func (e *episode) startArchive() {
	e.MustRun("archive", "set", "--dir", e.Folder(), "--archive", e.Path("archive"))
	e.Await("the archive to be current", func() bool { return e.status().Archive.State == "current" })
}

// archiveLosesObjects deletes and damages objects of every kind. The replicas must mend
// them unasked, so that every shard can then be recovered, even past one more missing round.
func archiveLosesObjects(e *episode) {
	e.startArchive()
	e.progress()
	for _, kind := range []string{"rounds", "bases"} {
		e.spoil(e.objects(kind, time.Time{}))
	}
	for _, kind := range []string{"leaves", "spends"} {
		e.spoil(e.objects(kind, time.Now().Add(-loggedFor)))
	}
	time.Sleep(rereadAfter)
	e.Await("the archive to be mended", func() bool {
		return e.Run("archive", "check", "--network", e.File(), "--archive", e.Path("archive")).Code == 0
	})
	e.startArchive()
	e.loseLogs(e.allShards())
	e.recoverShards(e.allShards(), func() {
		rounds := e.objects("rounds", time.Time{})
		e.must(os.Remove(rounds[e.rng.IntN(len(rounds))]))
	})
}

// objects lists the archive's files of one kind that were written after a time.
func (e *episode) objects(kind string, after time.Time) (paths []string) {
	e.must(filepath.WalkDir(filepath.Join(e.Path("archive"), kind), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name()[0] == '.' {
			return err
		}
		if info, err := entry.Info(); err == nil && info.ModTime().After(after) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// spoil deletes two of the files, and flips a bit in two others.
func (e *episode) spoil(paths []string) {
	for i, chosen := range e.rng.Perm(len(paths))[:min(4, len(paths))] {
		if path := paths[chosen]; i%2 == 0 {
			e.logf("deleting %s", path)
			e.must(os.Remove(path))
		} else if at, ok := e.flipBit(path); ok {
			e.logf("flipped a bit of %s at %d", path, at)
		}
	}
}

// checkArchive has a mirror verify every round and signature that the faults left in
// the archive. It must reach the root of the last round that the checker read back.
func (e *episode) checkArchive() {
	c := e.probes.connect(e.probes.network.Gateways, e.Patience)
	defer c.Close()
	want, err := c.Round(context.Background(), e.report.Rounds)
	e.must(err)
	out := e.MustRun("mirror", "--json", "--network", e.File(), "--archive", e.Path("archive"), "--dir", e.Path("mirror"),
		"--to", fmt.Sprint(want.Round), "--timeout", e.Patience.String())
	var got struct{ Root proof.Hash }
	e.must(json.Unmarshal([]byte(out.Stdout), &got))
	if got.Root != want.Root {
		e.Fatalf("round %d has the root %v, and the mirror says %s", want.Round, want.Root, out.Stdout)
	}
	e.logf("the mirror says %s", out.Stdout)
}
