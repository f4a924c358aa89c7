package node

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/shard/learner"
)

// errPromoted ends a learner's process, which starts again as a replica. That frees its tree and closes its files.
var errPromoted = errors.New("this learner has been given its replica's place, and starts again as that")

// ungated runs a learner. Nobody takes its word for a round, so it need not be held back if it has gone back in time.
type ungated struct{ *learner.Learner }

func (u ungated) Logic() loop.Handler { return u.Learner }
func (ungated) Held() string          { return "" }

func (n *node) startLearner(env loop.Env) (gate, error) {
	leaves, err := n.genesisLeaves()
	if err != nil {
		return nil, err
	}
	l, err := learner.Start(env, learner.Config{Genesis: n.folder.Genesis, Leaves: leaves, MemoryCap: int64(n.settings.MemoryCap), Log: n.logConfig()})
	return ungated{l}, err
}
