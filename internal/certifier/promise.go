package certifier

import (
	"math"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// heed takes up the ballot of a message, if it is higher than the promise. It then
// reports whether the message is of the promised ballot, and from its owner.
func (c *Certifier) heed(from roster.Node, open *ballot.Open) bool {
	if open.Epoch > c.voter.Epoch.Number {
		c.askPeers()
	}
	generation := c.env.Entry().Generation()
	if open.Generation > generation {
		c.chain.Fetch(from.Name)
	}
	c.voter.Epoch = c.voter.Epoch.In(generation)
	if !c.mayVote() || open.Epoch != c.voter.Epoch.Number || open.Generation != generation || open.Owner != from.Name || !c.mayOpen(from) {
		return false
	}
	c.promise(open)
	if c.open == nil {
		return false
	}
	order := c.open.Promise().Compare(open.Promise())
	if order == 0 && c.open.Owner == from.Name {
		c.leaseTo(from.Name)
		return true
	}
	if order >= 0 {
		c.env.Send(from.Name, &ballot.Refusal{Reply: c.reply(open), Beaten: c.open})
	}
	return false
}

// promise takes up open's ballot, if it is valid and either is above the promise
// or proves a promise that had no Open.
func (c *Certifier) promise(open *ballot.Open) {
	order := open.Promise().Compare(c.voter.State.Promised())
	if order < 0 || order == 0 && c.open != nil || open.Ballot == (proof.Ballot{}) {
		return
	}
	if err := open.Current(c.voter.Epoch, c.env.Roster(), c.env.Now()); err != nil {
		c.env.Log.Debug("ignored a ballot", "owner", open.Owner, "error", err)
		return
	}
	if open.Ballot.Term > fence.Ceiling(c.env.Now(), c.settledTerm()) {
		c.env.Log.Debug("ignored a ballot whose term is over the ceiling", "owner", open.Owner, "term", open.Ballot.Term)
		return
	}
	c.voter.Raise(open.Promise())
	proven := *open
	c.enterBallot(&proven)
}

// enterBallot follows a change of the voter's promise. open proves it, or is nil.
func (c *Certifier) enterBallot(open *ballot.Open) {
	c.open, c.held = open, nil
	c.store.changed()
	c.settled = c.latestRound().Block // the new ballot may build the rounds after it again
	c.briefChecker()
}

// settledTerm is the highest in which five seats are known to have voted.
func (c *Certifier) settledTerm() uint64 {
	return max(c.voter.State.Lock.Rank().Ballot.Term, c.latestRound().Certificate.Term)
}

// squarePromise makes sure, at the start, that the stored promise can be outbid.
//
// Stored state of version 1 may hold a term far over the ceiling. Nobody
// will be heard in that term again, so promising it protects nothing. It took the
// place of a real promise, which is kept by giving up every real term known here.
func (c *Certifier) squarePromise() {
	state := &c.voter.State
	settled := max(c.registry.Confirmed(0), c.settledTerm()) // that version's ballots took their terms from shard 0's log
	if fence.Void(c.env.Now(), state.Promise.Term, settled) {
		c.env.Log.Warn("dropping a promise in an impossible term", "term", state.Promise.Term)
		state.Promise, state.Tip = proof.Ballot{Term: settled, Attempt: math.MaxUint64}, ballot.Tip{}
		c.enterBallot(nil)
	}
	if c.open != nil {
		c.lease = lease{holder: c.open.Owner, since: c.env.Elapsed()} // which may renew it
	}
}
