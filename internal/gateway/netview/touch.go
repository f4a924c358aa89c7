package netview

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A gateway to which no rounds come cannot tell from that alone whether they are paused, or
// go on without it. Only in the first case is its newest round still the network's. So it says
// that something is absent (a spend, or a round) only while it is in touch.
//
// That a message has just come says nothing of its age, as a full link delivers everything late.
// So only answers to the gateway's own polls count, and each counts from when it was asked for.

// InTouch reports whether five certifiers that were polled lately have locked no round after the gateway's newest.
// Not to have heard of one is not enough, as a link can break between a round's votes and its announcement.
// Any five share three seats with the five that lock a round, and one of those three is honest.
func (v *View) InTouch() bool {
	newest := v.Chain.Tip().Newest.Round()
	if v.Mirror { // its replicas answer polls only while new rounds reach it
		return len(v.Nodes.level(newest, v.host.Elapsed()-DownAfter)) > 0
	}
	_, unlocked := v.Nodes.countSeats(newest, DownAfter)
	return unlocked >= proof.Quorum
}

// MayConfirm reports whether a lookup has a chance of being confirmed. It is InTouch, with time for a
// round that has been locked to be certified, as long as five certifiers are up.
func (v *View) MayConfirm(confirmWait time.Duration) bool {
	if v.Mirror {
		return v.InTouch()
	}
	up, unlocked := v.Nodes.countSeats(v.Chain.Tip().Newest.Round(), confirmWait)
	return min(up, unlocked) >= proof.Quorum
}

// countSeats counts the certifiers that are up, and those that had locked no round after newest when they were polled within a window.
func (n *Nodes) countSeats(newest uint64, window time.Duration) (up, unlocked int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.clock.Elapsed()
	for _, r := range n.seats {
		r.certified.reach(newest)
		r.possible.reach(newest)
		if r.up(now) {
			up++
		}
		if r.certified.levelSince(now-window) && r.possible.levelSince(now-window) {
			unlocked++
		}
	}
	return up, unlocked
}

func isCertifier(r *Report) bool { return r.Node.Role == roster.Certifier }

// LikelyInTouch is InTouch with three certifiers taken at their word, so that it lasts through a long pause. That is enough to
// give out the newest round, which is certified in any case, but not to deny anything. If they have locked a round that was
// never finished, it takes the sequencer too. So does a gateway that hears fewer, and to which rounds still come.
func (v *View) LikelyInTouch() bool {
	tip, since := v.Chain.Tip(), v.host.Elapsed()-DownAfter
	level := v.Nodes.level(tip.Newest.Round(), since)
	heard, led := 0, false
	for _, r := range level {
		if isCertifier(&r) {
			heard++
		} else {
			led = led || r.Sequencer
		}
	}
	const others = proof.CommitteeSize - proof.Quorum
	_, unlocked := v.Nodes.countSeats(tip.Newest.Round(), DownAfter)
	return unlocked > others || led && (heard > others || tip.cameSince(since))
}

// CutOff reports whether rounds may have gone on without the gateway, for as long as it takes to call them paused.
// They cannot without three certifiers, or a quorum of the candidates to sequence. Doubt of the one that was under way
// does not count: in a pause every gateway may have it, and a balancer would leave them all.
func (v *View) CutOff() bool {
	tip, since := v.Chain.Tip(), v.host.Elapsed()-v.Chain.pausedAfter
	nodes := v.roster.Load()
	certifiers, heard := 0, map[string]bool{}
	for _, r := range v.Nodes.level(tip.Newest.Round(), since) {
		switch {
		case r.Node.Role == roster.Certifier:
			certifiers++
		case r.Sequencer && tip.cameSince(since):
			return false
		default:
			heard[r.Node.Name] = true
		}
	}
	return certifiers <= proof.CommitteeSize-proof.Quorum && !nodes.CandidateQuorum(func(n roster.Node) bool { return heard[n.Name] })
}

func (t *Tip) cameSince(since Instant) bool { return t.Cut != nil && t.since > since }

// poll answers each status of a certifier or a replica. Lookups bring more: see package fresh.
func (v *View) poll(node roster.Node) {
	if node.Role == roster.Certifier || node.Role == roster.Aggregator {
		v.host.Send(node.Name, &wire.Poll{Asked: v.host.Elapsed()})
	}
	if node.Role == roster.Aggregator && !v.Mirror { // its replicas answer only while new rounds reach it
		v.Nodes.notePolled(node.Name)
	}
}

func (n *Nodes) notePolled(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.reports[name]; r.unansweredSince == 0 {
		r.unansweredSince = n.clock.Elapsed()
	}
}

// polls is what a node's answers have shown. One that was asked for at time zero is none.
type polls struct {
	level wire.PollAnswer // the gateway has every round that this named
	ahead wire.PollAnswer // the first since then, if it named a round that had yet to come
}

// reach notes that the gateway has a round.
func (p *polls) reach(round uint64) {
	if p.ahead.Asked != 0 && p.ahead.Round <= round {
		*p = polls{level: p.ahead}
	}
}

func (p *polls) take(answer wire.PollAnswer, newest uint64) {
	p.reach(newest)
	if p.ahead.Asked == 0 || answer.Round < p.ahead.Round {
		p.ahead = answer
	}
}

func (p *polls) levelSince(since Instant) bool { return p.level.Asked != 0 && p.level.Asked > since }

func (n *Nodes) notePoll(name string, answer wire.PollAnswer, newest uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.reports[name]
	if r == nil || answer.Asked > n.clock.Elapsed() { // an earlier process asked
		return
	}
	r.unansweredSince = 0
	r.certified.take(answer, newest)
	answer.Round = answer.Highest()
	r.possible.take(answer, newest)
}

// level returns the nodes that had no round after newest when they were polled, later than since.
func (n *Nodes) level(newest uint64, since Instant) []Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.reports {
		r.certified.reach(newest)
		r.possible.reach(newest)
	}
	return n.copies(func(r *Report) bool { return r.certified.levelSince(since) })
}

// IsMajority reports whether so many replicas are most of a shard's.
func (v *View) IsMajority(replicas int, shard uint16) bool {
	return 2*replicas > len(v.roster.Load().Replicas(shard))
}
