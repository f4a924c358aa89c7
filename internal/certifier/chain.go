package certifier

import (
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/proof"
)

// startChain runs the seat's part in the chain of rosters. That needs nothing of the rounds, so it goes on while they are paused.
func (c *Certifier) startChain() (err error) {
	sitting := func() proof.Committee { return c.voter.Epoch.Committee }
	c.chain, err = rosters.Start(c.env, c.cfg.Rosters, rosters.Process{Incarnation: c.incarnation, Sitting: sitting})
	return err
}
