package shardlog

import (
	"math/bits"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Election timing.
const (
	// silenceTicks without a word from the leader start an election. Ticks are
	// counted, not time, so a replica that was itself stalled blames nobody. A
	// majority must miss three heartbeats. See journal/failover.md for the gaps under load.
	silenceTicks = 7
	rankStagger  = 40 * time.Millisecond   // between replicas' campaigns
	headStart    = 2 * time.Second         // of the preferred replica, on a new log
	pollTime     = 300 * time.Millisecond  // to gather pre-votes or pongs
	claimTime    = 1500 * time.Millisecond // to gather grants
	voteTime     = stallAfter + pollTime   // to gather votes, from the slowest disks that count as fit
	graceTime    = 150 * time.Millisecond  // for the last grants of a claim that looks lost
	asideTime    = 300 * time.Millisecond  // left to a rival that is ahead
	doubtTime    = 200 * time.Millisecond  // for which a dead leader's last messages may still arrive
	reluctance   = 500 * time.Millisecond  // that a poor candidate leaves to better ones
	standInAfter = 2 * time.Second         // with no leader, before a replica that cannot serve stands
	changeTime   = time.Second             // for a live leader's successor to mark its first entry
	restTime     = time.Second             // after failing in a way that a peer might not
)

// election is a replica's state while it does not lead.
type election struct {
	eligible    bool
	reluctant   bool
	standIn     bool
	longerUntil time.Duration // a peer waits for entries that it has
	betterUntil time.Duration // a peer stands that has a longer log, or as long a one and a better rank
	leaderless  time.Duration // when the last leader was lost
	heardAt     time.Duration // when a leader last was, until TakeVacancy
	silence     int           // ticks since the leader was heard
	leaderMark  uint64        // the mark that it last gave
	notBefore   time.Duration // of the next campaign
	doubtUntil  time.Duration // words from this term's leader are not believed before then
	doubtTerm   uint64
	changeUntil time.Duration // see ChangingLeader
	rivals      rivals
	clashes     int // of its claims with others, since a leader was last known
	campaign    *campaign
}

// A campaign has three stages. It sounds out the peers by pre-vote or, when it
// takes over from a live leader, the certifiers by ping. Then it claims a term. Only with
// five grants does Raft enter that term and ask for votes. Neither terms nor
// claims therefore climb while a replica is cut off.
type campaign struct {
	deadline  time.Duration
	ping      uint64           // the nonce of its pings, if it takes over
	answered  uint8            // a bit for each peer or seat that is for it
	candidacy *fence.Candidacy // from the second stage
	claimedAt time.Duration    // when that began
	contested bool             // a certifier has granted the term to a rival
	mandate   *fence.Mandate   // from the third
	request   *Signal          // for votes
}

func (e *election) won(term uint64) bool {
	return e.campaign != nil && e.campaign.mandate != nil && e.campaign.mandate.Claim.Term == term
}

// rank orders the replicas by preference, differently in each shard so that leaders spread.
func (l *Log) rank(replica int) int {
	n := len(l.names)
	return (replica + n - l.Preferred()) % n
}

func (l *Log) stagger() time.Duration { return time.Duration(l.rank(l.self)) * rankStagger }

// firstWait leaves a replica that has just started time to hear from a leader.
func (l *Log) firstWait() time.Duration {
	if l.rank(l.self) > 0 && l.wal.Term() == 0 && !l.config.Awaited {
		return headStart + l.stagger()
	}
	return l.stagger()
}

// jittered is d and up to as much again.
func (l *Log) jittered(d time.Duration) time.Duration {
	return d + time.Duration(l.env.Rand().Int64N(int64(d)))
}

// TakeVacancy returns, once, how long ago a replica that now leads last heard its predecessor.
func (l *Log) TakeVacancy() (vacancy time.Duration) {
	if e := &l.election; e.heardAt != 0 {
		vacancy, e.heardAt = l.env.Elapsed()-e.heardAt, 0
	}
	return vacancy
}

// Fit reports whether this replica may stand for election. If a leader is not, its host should yield.
func (l *Log) Fit() bool {
	return l.election.eligible && l.sound()
}

func (l *Log) sound() bool {
	return !l.diskStalled() && !l.repair.blocksLeading() && l.takenTerm() < l.ceiling()
}

// mayStand is true too of a stand-in whose entries a peer lacks to lead. Only a leader
// sends entries, so it leads until that peer has them. It is not Fit, and so then yields.
func (l *Log) mayStand() bool {
	e, now := &l.election, l.env.Elapsed()
	needed := e.campaign != nil || now < e.longerUntil && now >= e.leaderless+standInAfter
	return (e.eligible || e.standIn && needed) && l.sound()
}

// noteShorterPeer notes that a peer would lead, but for entries that this log has. It goes on asking while that is so.
func (l *Log) noteShorterPeer() { l.election.longerUntil = l.env.Elapsed() + fetchEvery + pollTime }

// campaignAfter ends any campaign, and sets the time of the next.
func (l *Log) campaignAfter(wait time.Duration) {
	e := &l.election
	if e.campaign != nil && e.campaign.mandate != nil {
		l.rebuild() // late votes must not make it leader
	}
	e.campaign, e.notBefore = nil, l.env.Elapsed()+wait
	if wait < tick*2 {
		l.env.After(wait, func() {
			if !l.closed {
				l.maybeCampaign()
				l.settle()
			}
		})
	}
}

func (l *Log) maybeCampaign() {
	e, now := &l.election, l.env.Elapsed()
	holdsBack := e.reluctant && now < e.leaderless+reluctance
	due := e.campaign == nil && l.leader == nobody && now >= e.notBefore
	if due && !holdsBack && !l.voteUnsynced() && l.mayStand() {
		e.campaign = &campaign{deadline: now + pollTime}
		l.canvass()
		l.support(l.self, len(l.names)/2+1)
	}
}

func (l *Log) tickFollower() {
	e := &l.election
	e.silence++
	if l.leader != nobody && e.silence > silenceTicks {
		l.loseLeader("silent")
	}
	switch c := e.campaign; {
	case c == nil:
		l.maybeCampaign()
	case l.env.Elapsed() >= c.deadline || !l.mayStand():
		l.giveUp(c)
	default:
		l.canvass()
	}
}

// canvass sends, or sends again, what the campaign's stage calls for. Pre-votes
// go on during a claim, to keep the peers from starting rival ones.
func (l *Log) canvass() {
	c := l.election.campaign
	switch {
	case c.mandate != nil:
		for _, peer := range l.peers() {
			l.env.Send(l.names[peer], c.request)
		}
		return
	case c.candidacy != nil:
		c.candidacy.Ask()
	case c.ping != 0:
		loop.Broadcast(l.env, l.env.Roster().Certifiers(), &fence.Ping{Nonce: c.ping})
	}
	if l.leader == nobody {
		_ = l.node.Campaign() // a pre-vote cannot fail to start
		l.drain()
	}
	if c.candidacy != nil {
		l.tryMandate(c)
	}
}

func (l *Log) giveUp(c *campaign) {
	wait := tick
	if c.candidacy != nil && c.mandate == nil {
		l.election.rivals.giveWay()
	}
	if c.candidacy != nil && c.mandate == nil && !c.contested {
		wait = restTime
		l.giveWayToMark(c.candidacy)
		if need, ok := c.candidacy.Needed(); ok && need.Compare(l.wal.Last()) > 0 {
			l.fellShort(need)
		}
		l.giveWayToRival(c.candidacy)
	}
	if c.contested && c.mandate == nil {
		l.backOff()
		return
	}
	l.campaignAfter(l.jittered(wait))
}

// backOff ends a campaign whose claim has clashed with another. A second try is quick, as that one may be old. While a better
// peer stands, each further one waits longer, and longer by rank, until that peer's claim has time to cross the links.
func (l *Log) backOff() {
	e, wait := &l.election, l.jittered(tick)
	if l.env.Elapsed() < e.betterUntil {
		wait += time.Duration(l.rank(l.self)) * min(time.Duration(e.clashes)*asideTime, claimTime)
	}
	e.clashes++
	l.campaignAfter(wait)
}

// support counts a peer or a seat for the first stage, and claims a term once there are enough.
func (l *Log) support(who, enough int) {
	c := l.election.campaign
	c.answered |= 1 << who
	if bits.OnesCount8(c.answered) < enough || c.candidacy != nil {
		return
	}
	term := l.takenTerm() + 1
	claim := fence.SignClaim(l.env.Network.ID, l.env.Key, l.config.Shard, term, uint8(l.self), l.nonce)
	c.candidacy, c.claimedAt, c.deadline = fence.NewCandidacy(l.env, claim), l.env.Elapsed(), l.env.Elapsed()+claimTime
	l.election.rivals.rumoured = 0
	if e := &l.election; l.env.Elapsed() < e.doubtUntil { // even a claim that fails deposes that leader
		e.doubtUntil = l.env.Elapsed() + restTime
	}
	c.candidacy.Ask()
	claims.Inc()
}

func (l *Log) onPong(seat int, m *fence.Pong) {
	if c := l.election.campaign; c != nil && c.ping != 0 && c.ping == m.Nonce {
		l.support(seat, proof.Quorum)
	}
}

func (l *Log) onGranted(from roster.Node, m *fence.Granted) {
	switch c := l.election.campaign; {
	case l.leading != nil && l.leading.checking:
		l.leading.candidacy.Add(from, m)
	case c != nil && c.candidacy != nil && c.mandate == nil:
		c.candidacy.Add(from, m)
		l.tryMandate(c)
	}
}

// tryMandate starts the vote if five grants cover the log as it is now.
func (l *Log) tryMandate(c *campaign) {
	term := c.candidacy.Claim().Term
	if term <= l.wal.Term() {
		l.campaignAfter(l.jittered(asideTime))
		return
	}
	// A follower that is behind cannot tell a mark that this log has passed from one that it forges. So grants without one get a moment to come.
	mandate := l.mandateFrom(c.candidacy, l.env.Elapsed() >= c.claimedAt+graceTime)
	if mandate == nil {
		if need, five := c.candidacy.Needed(); five && need.Compare(l.wal.Last()) > 0 {
			c.deadline = min(c.deadline, l.env.Elapsed()+graceTime)
		}
		return
	}
	l.linkBase(mandate)
	l.repair.short = proof.Position{}
	l.noteLaterTerm()
	// Told to take over, a follower enters the next term at once.
	l.wal.RaiseTerm(term - 1)
	l.rebuild()
	l.election.campaign = c
	c.mandate, c.deadline = mandate, l.env.Elapsed()+voteTime
	l.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()})
	l.drain()
}

// voteUnsynced reports whether this replica's vote still waits for its disk. Were it to
// stand meanwhile, slow disks would have each winner deposed before it was elected.
func (l *Log) voteUnsynced() bool {
	return slices.ContainsFunc(l.disk.held, func(a heldAnswer) bool { return a.m.GetType() == pb.MsgVoteResp })
}
