package operator

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/config"
)

// A split cannot be undone, and the same words ask for another. So one that was interrupted is
// remembered until a repeat has reported it, whatever other changes replace its record meanwhile.

const unreportedFile = "unreported-splits.json"

// unreportedSplits is that file.
type unreportedSplits struct {
	Version int `json:"version"`
	// Shards has the shard that each request makes.
	Shards map[string]uint16 `json:"shards"`
}

func (o *Operator) unreported() (map[string]uint16, error) {
	file := unreportedSplits{Shards: map[string]uint16{}}
	if err := config.ReadJSON(o.Path(unreportedFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return file.Shards, nil
}

func (o *Operator) editUnreported(edit func(map[string]uint16)) error {
	shards, err := o.unreported()
	if err != nil {
		return err
	}
	edit(shards)
	return config.WriteJSON(o.Path(unreportedFile), unreportedSplits{config.Version, shards})
}
