package certifier

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// A certifier that has lost its data has forgotten its promises, and its old votes may still complete a quorum. So:
//
//  1. It signs nothing until an entry of the chain admits a number that it has just drawn. That begins a generation.
//  2. Each promise and confirmation names its generation, five count only within one, and a seat signs only in the one that it has installed.
//  3. Five other intact seats, which have installed its admission, brief it with their promises, locks, claims, marks and suspensions.
//  4. A briefing counts only if it takes all of that.
//
// Let a quorum count its former self. That quorum is of an earlier generation, and has four other seats. Three of those
// briefed it, and one of the three is honest. That one signed before it installed the admission, and so before it briefed.
// So the newcomer is as strict as its former self had promised to be, whenever the quorum is completed. No clock is needed.
//
// The journal's entries are certified-rosters.md and generations.md.

const (
	// rejoinTime is ample for an admission and the briefings, if five intact peers answer.
	rejoinTime = 5 * time.Second
	// doubtersWait is how long a newcomer prefers the briefings of peers that doubt no shard. Otherwise one
	// quick liar could keep each newcomer from serving any shard that has a replica down.
	doubtersWait = time.Second
	// leadersWait is how long a newcomer leaves it to the shards' leaders to make good what it holds on a peer's word.
	leadersWait = 2 * time.Second
)

// incarnation returns what the process holds of its seat, and whether it may sign.
func (c *Certifier) incarnation() (roster.Incarnation, bool) {
	return c.seat.held.Incarnation, c.seat.member()
}

// reviewSeat takes the next steps from any start, or from being displaced, to voting on intact data.
func (c *Certifier) reviewSeat() {
	succeeded := c.seat.succeedItself()
	if c.seat.displaced() && c.cfg.Standing.MarkDoubtful() {
		c.env.Log.Warn("this certifier's data is from before its seat last changed hands, so it joins afresh")
		c.seat.becomeNewcomer()
		c.catchUp.done = false
		c.registry.StandDown()
		c.askAfresh()
		c.briefChecker()
	}
	joined := c.seat.join(c.cfg.Standing.Excused() && c.Tally().Merged >= proof.Quorum)
	c.reviewDoubt() // which the same sync stores
	if c.seat.noteGeneration() || joined || succeeded {
		c.store.changed()
		c.store.sync()
	}
	if !c.roundIsDue() {
		c.askForAdmission()
	}
	c.seat.noteVotes(ballot.Rank{}, c.store.last.State.Rank())
	c.finishCatchingUp()
	if c.recovered() {
		c.cfg.Standing.MarkIntact()
	}
}

// askForAdmission does nothing until five intact peers have answered, as it takes that many to brief a newcomer.
// A request that peers have begun to vote on cannot be taken back. If the seat were resumed instead, a liar could shut it out with that.
// A vacant seat cannot be resumed until it is admitted, so it asks as soon as five seats are there.
func (c *Certifier) askForAdmission() {
	if !c.catchUp.intact.Quorum() && (!c.seat.holder().Vacant() || c.Tally().Merged < proof.Quorum) {
		return
	}
	request, needed := c.seat.admission()
	if !needed {
		return
	}
	statement, signature := request.ToSign(c.env.Network.ID)
	c.env.Sign(loop.Vote, func(made []proof.Signature) {
		switch {
		case c.seat.number != request.Admission.Number:
		case made == nil || !c.seat.newcomer || c.store.closed:
			c.seat.number = roster.Number{} // it has gone nowhere, so another may be drawn
		default:
			*signature = made[0]
			c.chain.Submit(request)
		}
	}, statement)
}

// roundIsDue reports whether a newcomer had better ask for admission when the next round is announced. A new
// generation has the votes in flight cast again, which would delay a round by four round trips. Between rounds it costs nothing.
func (c *Certifier) roundIsDue() bool {
	patience := 2 * c.env.Network.RoundLength
	return c.latest != nil && c.env.Elapsed()-c.seat.since < patience && c.env.Now().Sub(time.UnixMilli(c.latest.Header.Time)) < patience
}

// askAfresh counts no answer from before. It is also for a seat that has had to drop a mark which it held on one peer's word.
func (c *Certifier) askAfresh() {
	c.catchUp.nonce, c.catchUp.answered, c.catchUp.intact, c.seat.briefed = c.env.Rand().Uint64(), 0, 0, 0
	c.registry.Doubt(c.catchUp.nonce)
}

// recovered reports whether doubtful data has made up, on the disk, for all that it may have lost. A member
// may sign a little sooner: if it crashes before its data is marked intact, it only joins once more.
func (c *Certifier) recovered() bool {
	if c.cfg.Standing.Intact() || !c.seat.member() || c.seat.excused && !c.seat.voted {
		return false
	}
	unstored := func(shard uint16) bool { return !slices.Contains(c.store.last.Doubted, shard) }
	stored := c.store.last.Seat != nil && *c.store.last.Seat == c.seat.held && !slices.ContainsFunc(c.registry.Confined(), unstored)
	return stored && c.registry.Recovered()
}

// leftWithHearsay reports whether the seat has been briefed, and has long been unable to store all of that. Some shard then has no leader.
func (c *Certifier) leftWithHearsay() bool {
	return c.seat.unfinished() && c.env.Elapsed()-c.seat.firstBriefing >= leadersWait
}

// briefs reports whether this certifier's answer to a peer that has drawn a number is a briefing.
func (c *Certifier) briefs(peer roster.Node, number roster.Number) bool {
	holder := c.env.Entry().Seats[peer.Index]
	return c.seat.intact() && number != roster.Number{} && holder.Number == number
}

// takeBriefing counts an answer that has been merged, if it is a briefing and nothing of it was left out.
func (c *Certifier) takeBriefing(from roster.Node, m *Knowledge, holdsMarks bool) {
	holdsBallot := c.inheritBallot(from.Index, m)
	holdsSuspension := c.registry.MergeSuspension(from.Index, m.Suspended)
	if m.Briefs != c.seat.number || !c.seat.admitted() || !holdsBallot || !holdsMarks || !holdsSuspension {
		return
	}
	if c.leftWithHearsay() {
		c.registry.Adopt(m.Fence, m.Acks)
	}
	now := c.env.Elapsed()
	if c.seat.firstBriefing = cmp.Or(c.seat.firstBriefing, now); len(m.Doubted) > 0 && now-c.seat.firstBriefing < doubtersWait {
		return
	}
	c.seat.briefed.Add(from.Index)
	c.catchUp.doubted = c.shardsThat(func(shard uint16) bool {
		return slices.Contains(c.catchUp.doubted, shard) || slices.Contains(m.Doubted, shard)
	})
}

// inheritBallot raises the promise and the lock to a peer's, and reports whether they are now at least as high.
//
// Only one honest peer may have either. A lock proves itself, and a promise can be outbid, so one peer's word is enough
// for any promise that a present key opened in a term that elections could have led to. Any other takes three peers.
func (c *Certifier) inheritBallot(seat int, m *Knowledge) (held bool) {
	if epoch := c.voter.Epoch.Number; m.Epoch != epoch {
		return m.Epoch < epoch // that epoch's last round is certified
	}
	if m.Open != nil && fence.Plausible(m.Open.Ballot.Term, c.settledTerm()) {
		c.promise(m.Open)
	}
	c.catchUp.promises[seat] = m.Promise
	if c.voter.Raise(fence.Vouched(c.catchUp.promises, ballot.Promise.Compare)) {
		c.enterBallot(nil)
	}
	if m.Lock != nil && c.voter.Epoch.CheckEndorsement(m.Lock, c.env.Roster()) != nil { // its sequencer may have moved since
		bare := *m.Lock
		bare.Endorsement = nil
		_ = c.raiseLock(&bare) // one that is not taken is not held
	}
	state := c.voter.State
	return state.Promised().Compare(m.Promise) >= 0 && state.Rank().Compare(m.Lock.Rank()) >= 0 && state.Rank().Compare(m.Floor) >= 0
}

// reviewDoubt ends the registry's doubt once five peers have briefed the seat. A new network has none.
// The operator's word is about rounds, and gives up only the accepted spends of the replicas that it names.
func (c *Certifier) reviewDoubt() {
	waived, briefed := c.cfg.Standing.Waived(), c.seat.briefed.Quorum()
	switch {
	case len(c.registry.Confined()) > 0 || !c.seat.member(): // its peers may have become intact on the same word
	case briefed && len(c.catchUp.doubted) > 0:
		c.registry.Confine(c.catchUp.doubted)
	case briefed || c.seat.intact() || c.cfg.Standing.Excused() && len(waived) == 0:
		c.registry.EndDoubt()
	case c.cfg.Standing.Excused():
		c.registry.Confine(c.env.Roster().Shards())
	}
	c.registry.GoWithout(waived, c.Tally().Intact < IntactNeeded)
}

// Awaited names the nodes that must be heard because this seat's data is doubtful, unless its operator gives them up.
func (c *Certifier) Awaited() []string {
	names := c.registry.Awaited()
	if !c.registry.LacksPeers() || c.Tally().Intact < IntactNeeded || c.cfg.Standing.Excused() || !c.seat.wanted() {
		return names
	}
	heard := c.catchUp.intact
	if heard.Quorum() && c.env.Elapsed()-c.seat.since >= rejoinTime { // some of them do not do their part
		heard = c.seat.briefed
	}
	for _, peer := range roster.Except(c.env.Roster().Certifiers(), c.env.Name) {
		if !heard.Quorum() && !heard.Has(peer.Index) {
			names = append(names, peer.Name)
		}
	}
	return names
}

// blocked explains a wait that no word ends.
func (c *Certifier) blocked() string {
	names := c.registry.Blocking()
	switch {
	case c.seat.newcomer && c.seat.holder().Vacant() && c.env.Elapsed()-c.seat.since >= rejoinTime:
		return "this certifier is new to its seat, and signs nothing until five others on intact data have admitted it: start them"
	case !c.catchUp.done || names == nil:
		return ""
	}
	return "this certifier's data was restored or copied, so it waits for " + strings.Join(names, ", ") + ", which runs and may have " +
		"the only copy of an accepted spend: let it start, and reach the other replicas. To give up such spends, stop it"
}
