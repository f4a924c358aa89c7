//go:build nextrelease

package formats

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The build that tests upgrade to has a format in which the log and the marks
// have other names. An earlier program would find neither.
var renamed = []string{shardlog.Dir, fence.File}

const renamedSuffix = ".next"

func init() {
	table = append(table, Format{Number: Newest() + 1, Adds: renamed, Migrations: []func(disk.FS) error{rename}})
}

func rename(data disk.FS) error {
	for _, name := range renamed {
		if err := data.Rename(name, name+renamedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return data.SyncDir(".")
}

// NextFS returns a node's files as the stores of the next release would name them.
func NextFS(env loop.Env) disk.FS {
	if env.Format < Newest() {
		return env.FS
	}
	return disk.Renamed(env.FS, func(name string) string {
		first, rest, _ := strings.Cut(name, "/")
		if slices.Contains(renamed, first) {
			return path.Join(first+renamedSuffix, rest)
		}
		return name
	})
}
