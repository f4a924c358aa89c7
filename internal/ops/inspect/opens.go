package inspect

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A running node may be writing what is read, so only a failure that repeats counts.
const (
	openTries = 4
	openPause = 70 * time.Millisecond
)

// Opens reports why this program cannot open a certifier's votes, or a replica's rounds and leaves.
// It is quick, as it reads only what a start does, and the node may be running.
func Opens(f *config.Folder) error {
	err := opens(f)
	for try := 1; err != nil && try < openTries; try++ {
		time.Sleep(openPause)
		err = opens(f)
	}
	return err
}

func opens(f *config.Folder) (err error) {
	switch f.Self().Role {
	case roster.Certifier:
		certifier.Inspect(Frozen(f, "."), f.Network, f.Roster, func(_ string, problem error) { err = errors.Join(err, problem) })
	case roster.Aggregator, roster.Learner:
		_, err = otherReplica(f, func(dir string) disk.FS { return Frozen(f, dir) })
	default:
		return nil
	}
	return errors.Join(err, Fits(f))
}
