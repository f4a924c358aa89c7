package sim

import (
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// conduct is what an honest certifier has said since it last lost state. Going
// back on it is a fault, even when too few others do for a fork to follow.
type conduct struct {
	epoch    uint32
	promise  proof.Ballot
	lock     ballot.Rank
	prepares map[uint64]proof.Signature // in the promised ballot, by round
	marks    map[uint16]proof.Position
}

func (r *run) checkConduct(m *machine, to string, message any) {
	r.checkDoubt(m, message)
	c := &m.conduct
	switch message := message.(type) {
	case *ballot.Promised:
		r.checkPromise(m, message.Reply)
		if message.Lock.Rank().Compare(c.lock) < 0 {
			r.failf("lock-forgotten", "%s shows lock %v after committing to %v", m, message.Lock.Rank(), c.lock)
		}
	case *ballot.PrepareVote:
		r.checkPromise(m, message.Reply)
		if first, voted := c.prepares[message.Round]; voted && first != message.Signature {
			r.failf("voted-twice", "%s prepared two headers for round %d in ballot %v", m, message.Round, message.Ballot)
		}
		c.prepares[message.Round] = message.Signature
	case *ballot.LockVote:
		r.checkPromise(m, message.Reply)
		if rank := (ballot.Rank{Ballot: message.Ballot, Round: message.Round}); rank.Compare(c.lock) > 0 {
			c.lock = rank
		}
	case *fence.Noted:
		leader, _ := r.Roster.Node(to)
		c.noted(leader.Shard, message)
	case *fence.Granted:
		// A grant shows every mark that was noted before it went to be signed. While an agent
		// signs it, the seat may note more of that term or a later one, but none of an earlier one.
		shard, noted := message.Claim.Shard, c.marks[message.Claim.Shard]
		if m.life.notedBefore != nil && noted.Term >= message.Claim.Term {
			noted = m.life.notedBefore[shard]
		}
		if message.Mark.Position().Compare(noted) < 0 {
			r.failf("mark-forgotten", "%s shows mark %v of shard %d after noting %v", m, message.Mark.Position(), shard, noted)
		}
	}
}

func (r *run) checkPromise(m *machine, reply ballot.Reply) {
	c := &m.conduct
	if reply.Epoch > c.epoch {
		c.epoch, c.promise, c.lock = reply.Epoch, proof.Ballot{}, ballot.Rank{}
	}
	switch order := reply.Ballot.Compare(c.promise); {
	case reply.Epoch < c.epoch || order < 0:
		r.failf("promise-broken", "%s signed in epoch %d, ballot %v after promising epoch %d, ballot %v", m, reply.Epoch, reply.Ballot, c.epoch, c.promise)
	case order > 0:
		c.promise, c.prepares = reply.Ballot, map[uint64]proof.Signature{}
	}
}

// noted records a mark that a certifier has confirmed to a shard's leader.
func (c *conduct) noted(shard uint16, n *fence.Noted) {
	if at := (proof.Position{Term: n.Term, Index: n.Index}); at.Compare(c.marks[shard]) > 0 {
		if c.marks == nil {
			c.marks = map[uint16]proof.Position{}
		}
		c.marks[shard] = at
	}
}
