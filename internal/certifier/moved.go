package certifier

import (
	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/proof"
)

func (c *Certifier) startTenure() {
	admitted := c.cfg.Tenure.Admit == nil
	c.cfg.Tenure.Doubtful = func() bool { return !c.intact() && !c.excused() }
	c.tenure = tenure.Start(c.env, c.cfg.Tenure, func() proof.Committee { return c.voter.Epoch.Committee }, func() {
		if !admitted && c.tenure.Admitted() {
			admitted = true
			c.catchUpAgain()
		}
		c.briefChecker()
		c.sendStatus()
	})
}

// catchUpAgain counts no answer from before a new instance was admitted. The old one may have
// signed more since, and only later answers make up for that, as they do for a lost disk.
func (c *Certifier) catchUpAgain() {
	c.catchUp.nonce, c.catchUp.answered, c.catchUp.intact = c.env.Rand().Uint64(), 0, 0
	c.registry.Doubt(c.catchUp.nonce)
}
