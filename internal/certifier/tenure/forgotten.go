package tenure

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A seat on doubtful data may have admitted a move, and then lost both the approval and the roster. Its own lease does
// not rule that out: the old instance, a seat that missed the move and two liars make four grants. Either of these does:
//
//   - A fifth grant. One of the five is then from an honest admitter, which grants to no roster that lacks the move.
//   - The word of every candidate in most of their shards that it knows of no other move, since a quorum had stored the roster before
//     the new instance asked to be admitted. A replica's roster can go back too, so a quorum of them must be sure, or else
//     every node must have answered. This keeps the rounds going while two seats are down.
//
// Its operator's word covers moves, but one is easily overlooked. So a seat that has it still needs the rosters of
// five peers, which may be in doubt too, or of a quorum of the candidates, as no round can do without one.

// KnowsEveryMove reports whether the certifier's roster has each move that its seat may have admitted.
// Until then it grants nothing, and its data must not be called intact.
func (t *Tenure) KnowsEveryMove() bool {
	if !t.knowsEveryMove {
		grants := t.grantsEver()
		t.knowsEveryMove = t.cfg.Doubtful == nil || !t.cfg.Doubtful() ||
			grants >= proof.Quorum || grants >= grantsNeeded && t.candidatesAgree() ||
			t.cfg.Resumed() && (t.fivePeersAgree() || t.env.Roster().CandidateQuorum(t.knowsNoMore))
	}
	return t.knowsEveryMove
}

func (t *Tenure) candidatesAgree() bool {
	nodes := t.env.Roster()
	return roster.WholeQuorum(nodes.SequencingShards(nil), t.agrees) && t.cfg.KnowsTheReplicas() &&
		(nodes.CandidateQuorum(t.vouches) || t.cfg.HeardEveryone())
}

// fivePeersAgree reports whether five sitting seats have asked for a lease since the start, with no move that this certifier's roster lacks.
func (t *Tenure) fivePeersAgree() bool {
	agreeing := 0
	for _, key := range t.committee() {
		if theirs, asked := t.listed[key]; asked && !LacksAMove(t.env.Roster().Instances(), theirs.BySeat) {
			agreeing++
		}
	}
	return agreeing >= proof.Quorum
}

// knowsNoMore leaves out a candidate with a later roster, in which others may be a quorum.
func (t *Tenure) knowsNoMore(candidate roster.Node) bool {
	theirs := t.listed[proof.PublicKey(candidate.Key)]
	return t.agrees(candidate) && theirs.Roster <= t.env.Roster().Version
}

func (t *Tenure) vouches(candidate roster.Node) bool {
	return t.listed[proof.PublicKey(candidate.Key)].Sure && t.knowsNoMore(candidate)
}

// Awaited names the candidates, or else the seats, whose silence has kept the certifier from granting for some seconds.
func (t *Tenure) Awaited() (names []string) {
	if t.KnowsEveryMove() || t.cfg.Resumed() || t.grantsEver() < grantsNeeded || t.env.Elapsed()-t.startedAt < staleAfter {
		return nil
	}
	silent := slices.DeleteFunc(t.env.Roster().Candidates(), t.agrees)
	if len(silent) == 0 {
		silent = slices.DeleteFunc(roster.Except(t.env.Roster().Certifiers(), t.env.Name), func(n roster.Node) bool { return t.grants[n.Index].Nonce == t.nonce })
	}
	for _, n := range silent {
		names = append(names, n.Name)
	}
	return names
}

// grantsEver counts the sitting seats that have granted since the start.
func (t *Tenure) grantsEver() int { return t.count(func(g Grant) bool { return g.Nonce == t.nonce }) }

// mayAskSeats is false for a new instance until a quorum of the candidates has its roster. No other would answer it.
func (t *Tenure) mayAskSeats() bool {
	return t.admitted || t.env.Roster().CandidateQuorum(t.agrees)
}

func (t *Tenure) agrees(candidate roster.Node) bool {
	theirs, answered := t.listed[proof.PublicKey(candidate.Key)]
	return answered && !LacksAMove(t.env.Roster().Instances(), theirs.BySeat)
}

func (t *Tenure) askCandidates() {
	if !t.KnowsEveryMove() && (t.grantsEver() >= grantsNeeded || t.cfg.Resumed()) || !t.mayAskSeats() {
		loop.Broadcast(t.env, slices.DeleteFunc(t.env.Roster().Candidates(), t.vouches), &wire.InstancesRequest{Nonce: t.nonce})
	}
}

func (t *Tenure) onInstances(from roster.Node, m *wire.Instances) {
	if m.Nonce == t.nonce {
		t.listed[proof.PublicKey(from.Key)] = *m
	}
}

// LacksAMove reports whether one roster lists an earlier instance of some seat than another does.
func LacksAMove(one, another [roster.Seats]uint64) bool {
	for seat, instance := range one {
		if instance < another[seat] {
			return true
		}
	}
	return false
}
