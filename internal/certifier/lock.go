package certifier

import "keelstone.example/keelstone/internal/ballot"

// adoptBallot raises the promise and the lock to a peer's. Either may be nil.
func (c *Certifier) adoptBallot(open *ballot.Open, lock *ballot.Prepared) error {
	if open == nil || open.Epoch < c.voter.Epoch.Number {
		return nil
	}
	if err := c.promise(open); err != nil {
		return err
	}
	// An honest peer's lock may be from before endorsements, or from a replica
	// that has since moved. So the answer still counts, as if it had no lock.
	if c.voter.Epoch.CheckEndorsement(lock, c.env.Roster()) != nil {
		return nil
	}
	out, err := c.voter.Adopt(lock)
	if out.Changed {
		c.store.changed()
	}
	return err
}

// releaseStrandedLock runs once the certifier has caught up, when it knows the
// newest round that a quorum does, and before it signs anything.
func (c *Certifier) releaseStrandedLock() {
	lock := c.voter.State.Lock.Rank()
	if out := c.voter.Release(c.latestRound()); out.Changed {
		c.store.changed()
		c.env.Log.Warn("released a lock, stored by an earlier release, that no sequencer could build on",
			"locked", lock.Round, "certified", c.latestRound().Header.Round)
	}
}
