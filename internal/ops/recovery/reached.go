package recovery

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

// earlierAnswer is the holder of the newest round that this recovery or an earlier one has seen.
const earlierAnswer = "an earlier answer of the certifiers (see the operator's " + setup.ReachedFile + ")"

// recallReached makes a holder of the round that earlier runs have stored.
func (r *recovery) recallReached() error {
	var stored setup.Reached
	if err := config.ReadJSON(r.Path(setup.ReachedFile), &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.noteHolder(earlierAnswer, stored.Round)
	for _, c := range r.Granted() {
		r.noteHolder(earlierAnswer, c.Round)
	}
	return nil
}

// storeReached stores a verified round, unless an earlier answer is later. A run that refuses before it has drafted a roster stores none.
func (r *recovery) storeReached(round uint64) error {
	r.noteHolder(earlierAnswer, round)
	return config.WriteJSON(r.Path(setup.ReachedFile), setup.Reached{Version: config.Version, Round: r.holders[earlierAnswer]})
}
