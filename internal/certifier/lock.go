package certifier

import "keelstone.example/keelstone/internal/consensus/ballot"

// adoptBallot raises the promise and the lock to a peer's. Either may be nil.
//
// An honest peer's may be signed by a replica that has since moved, or be from
// before endorsements. So one that does not count is only passed over, and the
// rest of the peer's answer stands.
func (c *Certifier) adoptBallot(open *ballot.Open, lock *ballot.Prepared) error {
	// This certifier's roster may be out of date, and show a former key as present.
	// The log would never outbid a term that only such a key had claimed.
	if open != nil && c.registry.Confirms(open.Claim) {
		c.promise(open)
	}
	if c.voter.Epoch.CheckEndorsement(lock, c.env.Roster()) != nil {
		return nil
	}
	// For the same reason an endorsement is not enough. An honest peer sends the
	// certified round that its lock stands on.
	if c.voter.Epoch.Stranded(lock, c.latestRound().Header) {
		return nil
	}
	before := c.voter.State.Promise
	out, err := c.voter.Adopt(lock)
	if out.Changed {
		c.store.changed()
	}
	if c.voter.State.Promise != before {
		c.enterBallot(nil)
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
