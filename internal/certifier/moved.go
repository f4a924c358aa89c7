package certifier

import (
	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/proof"
)

func (c *Certifier) startTenure() {
	admitted := c.cfg.Tenure.Admit == nil
	c.cfg.Tenure.Doubtful, c.cfg.Tenure.HeardEveryone, c.cfg.Tenure.Resumed = c.mayHaveForgottenAMove, c.heardEveryone, c.excused
	c.cfg.Tenure.KnowsTheReplicas = c.knowsTheReplicas
	c.tenure = tenure.Start(c.env, c.cfg.Tenure, func() proof.Committee { return c.voter.Epoch.Committee }, func() {
		if !admitted && c.tenure.Admitted() {
			admitted = true
			c.catchUpAgain()
		}
		c.briefChecker()
		c.sendStatus()
	})
}

// mayHaveForgottenAMove also holds beside intact data, if the rest of the folder has gone back without it.
func (c *Certifier) mayHaveForgottenAMove() bool {
	if c.store == nil { // which is yet to be read
		return true
	}
	// A new network has had no move, and the operator shows its roster before it asks anything.
	settled := c.excused() && (len(c.cfg.Standing.Waived()) == 0 || c.catchUp.heardOperator)
	return !settled && (!c.intact() || tenure.LacksAMove(c.env.Roster().Instances(), c.instances))
}

// storeMoves has the data remember the roster's moves. That takes far less than the wait before one is admitted.
func (c *Certifier) storeMoves() {
	if listed := c.env.Roster().Instances(); listed != c.instances && c.tenure.KnowsEveryMove() {
		c.instances = listed
		c.store.changed()
		c.store.sync()
	}
}

// catchUpAgain counts no answer from before a new instance was admitted. The old one may have
// signed more since, and only later answers make up for that, as they do for a lost disk.
// It is also for a seat that has had to drop what its peers told it.
func (c *Certifier) catchUpAgain() {
	c.catchUp.nonce, c.catchUp.answered, c.catchUp.intact = c.env.Rand().Uint64(), 0, 0
	c.registry.Doubt(c.catchUp.nonce)
}
