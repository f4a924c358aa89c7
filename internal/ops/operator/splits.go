package operator

import (
	"errors"
	"io/fs"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
)

// A split that has happened cannot be undone, and the same words ask for another. So one that was interrupted is
// remembered until a repeat has reported it, whatever other changes replace its record meanwhile.

const unreportedFile = "unreported-splits.json"

// unreportedSplits is that file.
type unreportedSplits struct {
	Version int `json:"version"`
	// Shards has the shard that each request makes.
	Shards map[string]uint16 `json:"shards"`
}

// Unreported returns the shard that each unreported split makes, by request.
func (o *Operator) Unreported() (map[string]uint16, error) {
	file := unreportedSplits{Shards: map[string]uint16{}}
	if err := config.ReadJSON(o.Path(unreportedFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return file.Shards, nil
}

// EditUnreported changes and stores those.
func (o *Operator) EditUnreported(edit func(map[string]uint16)) error {
	shards, err := o.Unreported()
	if err != nil {
		return err
	}
	edit(shards)
	return config.WriteJSON(o.Path(unreportedFile), unreportedSplits{config.Version, shards})
}

// SplitRequest begins the Request of a split.
const SplitRequest = "split "

// SplitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) SplitsOff() uint16 {
	if !strings.HasPrefix(c.Request, SplitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}

// noteSplit remembers the pending change, if it is a split.
func (o *Operator) noteSplit(c *Change) error {
	if c.SplitsOff() == 0 {
		return nil
	}
	return o.EditUnreported(func(shards map[string]uint16) { shards[c.Request] = c.SplitsOff() })
}
