package certifier

import (
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// adoptBallot raises the promise and the lock to a peer's. Either may be nil.
//
// An honest peer's may be signed by a replica that has since moved, or be from
// before endorsements. So one that does not count is only passed over, and the
// rest of the peer's answer stands.
func (c *Certifier) adoptBallot(seat int, open *ballot.Open, lock *ballot.Prepared) error {
	// This certifier's roster may be out of date, and show a former key as present.
	// No sequencer would outbid a term that only such a key had opened.
	if open != nil && c.vouchedFor(seat, open) {
		c.promise(open)
	}
	return c.adoptLock(lock)
}

// Lock returns the certifier's lock, or nil if it has none in this epoch.
func (c *Certifier) Lock() *ballot.Prepared { return c.voter.State.Lock }

// AdoptLock raises the lock to one from anyone, if its votes prove it and a ballot can build on it.
// It is stored at once, since its only other holder may not come back.
func (c *Certifier) AdoptLock(lock *ballot.Prepared) error {
	defer c.store.sync()
	return c.adoptLock(lock)
}

func (c *Certifier) adoptLock(lock *ballot.Prepared) error {
	if c.voter.Epoch.CheckEndorsement(lock, c.env.Roster()) != nil {
		return nil
	}
	return c.raiseLock(lock)
}

// raiseLock takes a lock only beside the certified round that it stands on, which an honest peer sends.
// No ballot could build on any other, whoever has endorsed it.
func (c *Certifier) raiseLock(lock *ballot.Prepared) error {
	if c.voter.Epoch.Stranded(lock, c.latestRound().Header) {
		return nil
	}
	before := c.voter.State.Promised()
	out, err := c.voter.Adopt(lock)
	if out.Changed {
		c.store.changed()
	}
	if c.voter.State.Promised() != before {
		c.enterBallot(nil)
	}
	return err
}

// vouchedFor notes a peer's promise. It reports whether this seat, or three peers, have promised that term to that owner, or a later term.
func (c *Certifier) vouchedFor(seat int, open *ballot.Open) bool {
	c.catchUp.promised[seat] = open
	covers := func(o *ballot.Open) bool {
		return o != nil && (o.Ballot.Term > open.Ballot.Term || o.Ballot.Term == open.Ballot.Term && o.Owner == open.Owner)
	}
	var vouching ballot.Seats
	for peer, promised := range c.catchUp.promised {
		if covers(promised) {
			vouching.Add(peer)
		}
	}
	return covers(c.open) || vouching.Blocking()
}

// releaseFile, an empty file in the data folder, is the operator's leave to release a stranded lock at the next start.
const releaseFile = "release-lock"

// AllowRelease lets the certifier's next start release a lock that the second release left stranded.
//
// That frees a network which is stuck with no_base. It is off because the lock may be of a round
// that a lying sequencer had certified in secret: see ballot.Voter.Release. Use it only on a network
// that is stuck, and whose replicas are trusted. The journal's entry is locks-and-clocks.md.
func AllowRelease(data disk.FS) error { return disk.WriteFile(data, releaseFile, nil) }

// releaseStrandedLock runs once the certifier has caught up, when it knows the
// newest round that a quorum does, and before it signs anything.
func (c *Certifier) releaseStrandedLock() {
	allowed := c.env.FS.Remove(releaseFile) == nil && c.env.FS.SyncDir(".") == nil
	freed := c.voter
	if !freed.Release(c.latestRound()).Changed {
		return
	}
	log := c.env.Log.With("locked", c.voter.State.Lock.Rank().Round, "certified", c.latestRound().Header.Round)
	if !allowed {
		log.Warn("an earlier release stored a lock that no sequencer may be able to build on; " +
			"if attempts fail with no_base, see `keelstone resume --release-lock`")
		return
	}
	c.voter = freed
	c.store.changed()
	log.Warn("released a lock, as this certifier's operator allowed")
}
