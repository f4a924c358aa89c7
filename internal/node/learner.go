package node

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/shard/learner"
)

// ungated runs a learner. Nobody takes its word for a round, so it need not be held back if it has gone back in time.
type ungated struct{ *learner.Learner }

func (u ungated) Logic() loop.Handler { return u.Learner }
func (ungated) Held() string          { return "" }

func (n *node) startLearner(env loop.Env) (gate, error) {
	l, err := learner.Start(env, learner.Config{Genesis: n.folder.Genesis, MemoryCap: int64(n.settings.MemoryCap), Log: n.logConfig()})
	return ungated{l}, err
}

// closeLearner gives up a promoted learner's files and tree, so that the node can start again as a replica.
func (n *node) closeLearner() error {
	n.log.Info("this learner has been given its replica's place, and starts again as that")
	n.jobs.Wait()
	infoGauge.Reset()
	if l, ran := n.service.(*looped); ran {
		if err := l.gate.(ungated).Close(); err != nil {
			return err
		}
	}
	return errReturned
}
