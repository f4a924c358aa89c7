package operator

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

// earlierAnswer is the holder of the newest round that the nodes have shown to any recovery.
const earlierAnswer = "an earlier answer of the nodes, in the operator's " + setup.ReachedFile + ","

// reached is setup.ReachedFile. A certified round stays certified whatever becomes of the
// command that saw it, so this is no part of the pending change, and is never removed.
type reached struct {
	Version int    `json:"version"`
	Round   uint64 `json:"round"`
}

// noteReached makes a holder of the newest round that this run or any earlier one has verified.
func (r *recovery) noteReached(round uint64) error {
	var stored reached
	if err := config.ReadJSON(r.Path(setup.ReachedFile), &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.noteHolder(earlierAnswer, max(round, stored.Round))
	if round <= stored.Round {
		return nil
	}
	return config.WriteJSON(r.Path(setup.ReachedFile), reached{config.Version, round})
}
