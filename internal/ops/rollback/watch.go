package rollback

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func init() { wire.Register[Recall]() }

// Recall asks a replica for one round of its history, which comes as a wire.Rounds. Unlike
// a wire.RoundsRequest, a certifier may send it, since few are answered.
type Recall struct{ Round uint64 }

const (
	showEvery = time.Second
	// maxDoubted bounds the rounds that wait to be found in the replicas' histories.
	maxDoubted = 4
)

// watch makes sure that the network builds on the rounds that this node knows. While each new
// round names the one before, that takes no message.
type watch struct {
	env  loop.Env
	role roster.Role

	newest   wire.Latest
	floor    proof.Header   // of a later round that was shown without its subtree roots
	roseAt   *time.Duration // when newest last did; nil if it is the one that was stored
	doubted  []*doubted
	nextShow time.Duration
	reports  *loop.Spacer

	// A replica compares the round that it has reached with the certifiers' newest.
	applied     uint64
	committee   [proof.CommitteeSize]uint64
	committeeAt time.Duration // when the round that three of them name, or newest, last rose
}

// doubted is a round that the node has not seen the network build on.
type doubted struct {
	wire.Latest
	foundBy map[string]bool // the candidates that have it in their history
	asked   bool
}

func newWatch(env loop.Env, role roster.Role, stored wire.Latest) *watch {
	return &watch{env: env, role: role, newest: stored, reports: loop.NewSpacer(showEvery)}
}

// advance takes the logic's newest round. A replica's history has no gaps, so only other nodes can jump.
func (w *watch) advance(latest wire.Latest) {
	before, now := w.newest.Round.Header, latest.Round.Header
	if now != before {
		if w.role != roster.Aggregator && now.Previous != before.Hash() {
			w.doubt(w.newest)
		}
		w.roseAt, w.committeeAt = new(w.env.Elapsed()), w.env.Elapsed()
		if w.role == roster.Certifier {
			self, _ := w.env.Roster().Node(w.env.Name)
			loop.Broadcast(w.env, w.env.Roster().ServingCheckers(self.Seat()), &Answer{Latest: latest}) // for them to remember
		}
	}
	w.newest = latest
}

func (w *watch) doubt(round wire.Latest) {
	same := func(d *doubted) bool { return d.Round.Header == round.Round.Header }
	if round.Round.Header.Round > 0 && len(w.doubted) < maxDoubted && !slices.ContainsFunc(w.doubted, same) {
		w.doubted = append(w.doubted, &doubted{Latest: round, foundBy: map[string]bool{}})
	}
}

func (w *watch) outOfOffice(header proof.Header) bool {
	return int(header.Epoch) < len(w.newest.Handovers)
}

// mayVoteFor reports whether a header can lie on the chain of the newest round. Once a round
// is certified no ballot needs a vote below it, unless the sequencer has gone back in time.
func (w *watch) mayVoteFor(header proof.Header) bool {
	return follows(header, w.newest.Round.Header) && (w.floor.Round == 0 || w.outOfOffice(w.floor) || follows(header, w.floor))
}

func follows(header, known proof.Header) bool {
	return header.Round >= known.Round && !chain.Contradict(header, known)
}

// isNews reports whether a round would add to what the node knows, if it is true.
func (w *watch) isNews(round chain.Round) bool {
	number := round.Header.Round
	return number > w.newest.Round.Header.Round && (!round.Thin() || number > w.floor.Round)
}

// compare reports whether some rounds agree with those that the node knows. One that does not
// goes to the certifiers unverified, since only they can tell whose signatures still count.
func (w *watch) compare(from roster.Node, theirs []chain.Round) (agree bool) {
	contradicts := func(ours, round chain.Round) bool {
		if !chain.Contradict(ours.Header, round.Header) {
			return false
		}
		w.report(from.Name, &Fork{Ours: ours.Checkpoint(), Theirs: round.Checkpoint()})
		return true
	}
	for _, round := range theirs {
		for _, d := range w.doubted {
			if !contradicts(d.Round, round) && round.Header == d.Round.Header && w.env.Roster().IsCandidate(from.Name) {
				d.foundBy[from.Name] = true
			}
		}
		if contradicts(w.newest.Round, round) {
			return false
		}
	}
	return true
}

// report sends the certifiers evidence of a fork. Each source has its own share, so a liar cannot crowd out the truth.
func (w *watch) report(source string, fork *Fork) {
	if w.reports.Take(source, w.env.Elapsed()) {
		loop.Broadcast(w.env, w.env.Roster().Certifiers(), fork)
	}
}

// tick shows the certifiers the rounds that they may have forgotten, and looks for those in the replicas' histories.
func (w *watch) tick() {
	now := w.env.Elapsed()
	if now < w.nextShow {
		return
	}
	w.nextShow = now + showEvery
	nodes := w.env.Roster()
	w.doubted = slices.DeleteFunc(w.doubted, func(d *doubted) bool {
		// Once its committee has left office, a round is no evidence of anything.
		return nodes.CandidateQuorum(func(n roster.Node) bool { return d.foundBy[n.Name] }) || w.outOfOffice(d.Round.Header)
	})
	shown := w.newest
	for _, d := range w.doubted {
		shown = later(shown, d.Latest)
		// A replica doubts the archive's round at each look, and the candidates nearly always settle that at once. Each other
		// replica costs two handshakes. But a node that has jumped may have left the candidates' chain for one replica's.
		whom := nodes.Aggregators()
		if w.role == roster.Aggregator && !d.asked {
			whom, d.asked = nodes.Candidates(), true
		}
		loop.Broadcast(w.env, whom, &Recall{Round: d.Round.Header.Round})
	}
	if number := shown.Round.Header.Round; w.quiet() && number > 0 || number > w.newest.Round.Header.Round {
		loop.Broadcast(w.env, roster.Except(nodes.Certifiers(), w.env.Name), &Answer{Latest: shown})
	}
}

// quiet reports whether the node has lately seen no new round.
func (w *watch) quiet() bool {
	return w.roseAt == nil || w.env.Elapsed()-*w.roseAt > 2*max(w.env.Network.RoundLength, showEvery)
}

// noteCommittee notes the round that a certifier says is the newest.
func (w *watch) noteCommittee(from roster.Node, round uint64) {
	if from.Role != roster.Certifier {
		return
	}
	before := fence.Vouched(w.committee, cmp.Compare)
	w.committee[from.Index] = round
	if fence.Vouched(w.committee, cmp.Compare) > before {
		w.committeeAt = w.env.Elapsed()
	}
}

// behind explains why a replica cannot work, if rounds have stopped at one that it has not reached.
func (w *watch) behind() string {
	certified := max(fence.Vouched(w.committee, cmp.Compare), w.floor.Round)
	stopped := w.env.Elapsed()-w.committeeAt > rounds.PausedAfter(w.env.Network.RoundLength)
	if w.role != roster.Aggregator || !stopped || certified <= w.applied {
		return ""
	}
	return fmt.Sprintf("round %d is certified, and this replica has reached only round %d. If no replica of its shard gets further, "+
		"they are on old or empty disks: start the newest disk that any of them had, or run `keelstone recover`", certified, w.applied)
}
