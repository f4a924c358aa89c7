package rounds

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

const (
	maxUnverified = 4 * wire.MaxRounds // beside those that were asked for
	maxReports    = 2                  // from one node: it may answer the poll and the judge
	noSeat        = -1
)

// candidate is a round that someone says is certified.
type candidate struct {
	chain.Round
	seat  int    // of the certifier that gave it in answer to a poll, or noSeat
	nonce uint64 // of that poll
}

// inbox is what has arrived since the last job began.
type inbox struct {
	unverified []candidate
	ties       []proof.Consistency
	reports    []report
}

// report is a node's newest round, for the sake of the handovers that come with it.
type report struct {
	from roster.Node
	*wire.Latest
}

func byRound(a, b candidate) int { return cmp.Compare(a.Header.Round, b.Header.Round) }

// byRoundThenFullest puts a copy that has its subtree roots before a thin one.
func byRoundThenFullest(a, b candidate) int {
	thin := func(c candidate) int {
		if c.Thin() {
			return 1
		}
		return 0
	}
	return cmp.Or(byRound(a, b), thin(a)-thin(b))
}

// takeLatest takes a node's newest round. Once a few are waiting it takes only
// one from each certifier, so that a liar cannot fill the queue.
func (k *Keeper) takeLatest(from roster.Node, m *wire.Latest) {
	k.takeReport(from, m)
	if from.Role == roster.Certifier {
		k.poll.repeats[from.Index].Answered(k.env.Elapsed())
	}
	// Only a replica that is catching up has no better. But a certifier that knows
	// of no round gives round 0 without its roots, and that answers a poll.
	if m.Round.Thin() && m.Round.Header.Round != 0 {
		return
	}
	c := candidate{Round: m.Round, seat: noSeat, nonce: m.ID}
	answersPoll := from.Role == roster.Certifier && m.ID == k.poll.nonce && !k.poll.answered.Has(from.Index)
	if answersPoll {
		c.seat = from.Index
	}
	repeated := slices.ContainsFunc(k.unverified, func(other candidate) bool { return other.seat == c.seat })
	if len(k.unverified) < proof.CommitteeSize || answersPoll && !repeated {
		k.take(c)
	}
}

// takeReport keeps an answer that has news for the judge. One from this process itself has been judged already.
func (k *Keeper) takeReport(from roster.Node, m *wire.Latest) {
	if from.Name == k.env.Name {
		if err := k.judge.Adopt(m.Handovers, m.Round.Header); err != nil {
			k.env.Fail(fmt.Errorf("the handovers that this replica was started with: %w", err))
		}
		return
	}
	if m.ID == k.poll.nonce && len(m.Handovers) <= int(k.judge.Epoch()) {
		return
	}
	waiting := 0
	for _, r := range k.reports {
		if r.from.Name == from.Name {
			waiting++
		}
	}
	if waiting < maxReports {
		k.reports = append(k.reports, report{from, m})
	}
}

func (k *Keeper) takeRounds(m *wire.Rounds) {
	k.timeAnswer(m)
	before := len(k.unverified)
	for _, round := range m.Rounds {
		k.take(candidate{Round: round, seat: noSeat})
	}
	if m.Tie != nil && len(k.unverified) > before {
		k.ties = append(k.ties, *m.Tie)
	}
}

func (k *Keeper) take(c candidate) {
	number := c.Header.Round
	wanted := number > k.Number() || k.isDamaged(number)
	switch {
	case !wanted:
		k.count(c)
	case len(k.unverified) < maxUnverified+k.awaitedRounds():
		k.unverified = append(k.unverified, c)
	}
}

// store verifies the waiting candidates, and stores those that come next.
func (k *Keeper) store() {
	if k.storing || len(k.unverified)+len(k.reports) == 0 {
		return
	}
	for _, round := range k.undecided {
		k.take(candidate{Round: round, seat: noSeat})
	}
	arrived, unsaved, damaged, before := k.inbox, k.unsaved, k.damaged, k.Number()
	k.inbox, k.storing, k.storingSince = inbox{}, true, k.env.Elapsed()
	var candidates []candidate
	var undecided []chain.Round
	var err error
	k.env.Go(func() {
		candidates, undecided = k.sift(arrived, k.vouchedFor(unsaved, arrived.unverified))
		candidates = append(candidates, unsaved...)
		slices.SortStableFunc(candidates, byRoundThenFullest)
		err = k.write(candidates, damaged)
	}, func() {
		k.storing, k.latest, k.undecided = false, k.history.Latest(), undecided
		for _, c := range candidates {
			if c.Header.Round > k.heardOf {
				k.heardOf, k.heardCut = c.Header.Round, c.Cut
			}
			k.count(c)
		}
		k.reviewDamage()
		if len(k.damaged) < len(damaged) {
			k.fetchDamaged()
		}
		k.keep(candidates)
		passing := err == nil || errors.Is(err, disk.ErrFull)
		if !passing {
			k.env.Fail(fmt.Errorf("store certified rounds: %w", err))
			return
		}
		if err := k.checkLatest(); err != nil {
			k.env.Fail(err)
			return
		}
		if k.Number() > before {
			k.learnedAt = k.env.Elapsed()
			if k.heardOf > k.Number() {
				k.fetchAhead()
			}
		}
		k.cfg.Changed()
		k.store()
	})
}

// checkLatest reports a stored round that lies past the end of its epoch. No true round would
// be wanted until the network had overtaken it, so nothing else would show that it is false.
func (k *Keeper) checkLatest() error {
	h, handovers := k.latest.Header, k.judge.Handovers()
	if int(h.Epoch) >= len(handovers) {
		return nil
	}
	if last := handovers[h.Epoch].Header; h.Round >= last.Round && h != last {
		return fmt.Errorf("this replica stored a round %d that retired keys signed, as round %d ended their epoch: "+
			"keep its data as evidence, and start it on an empty folder with the newest network.json", h.Round, last.Round)
	}
	return nil
}

// vouchedFor runs in a job. It names the missing rounds whose children this replica believes already.
func (k *Keeper) vouchedFor(unsaved, arrived []candidate) (hashes []proof.Hash) {
	for _, c := range unsaved {
		hashes = append(hashes, c.Header.Previous)
	}
	return append(hashes, k.storedParents(arrived)...)
}

// sift runs in a job. It returns the candidates that are believed, and those that may still be.
func (k *Keeper) sift(arrived inbox, vouchedFor []proof.Hash) (believed []candidate, undecided []chain.Round) {
	for _, r := range arrived.reports {
		k.judge.Hear(r.from, r.ID, r.Handovers)
	}
	rounds := make([]chain.Round, len(arrived.unverified))
	for i, c := range arrived.unverified {
		rounds[i] = c.Round
	}
	errs := k.judge.Sift(rounds, arrived.ties, vouchedFor...)
	for i, c := range arrived.unverified {
		if errs[i] == nil {
			believed = append(believed, c)
		}
	}
	return believed, trust.Undecided(rounds, errs, wire.MaxRounds)
}

// keep holds on to the oldest of the verified, sorted rounds that were not stored.
func (k *Keeper) keep(verified []candidate) {
	verified = slices.DeleteFunc(verified, func(c candidate) bool { return c.Header.Round <= k.Number() })
	verified = slices.CompactFunc(verified, func(a, b candidate) bool { return byRound(a, b) == 0 })
	k.unsaved = slices.Clone(verified[:min(len(verified), max(wire.MaxRounds, k.awaitedRounds()))])
}

// write runs in a job. verified is sorted by round.
func (k *Keeper) write(verified []candidate, damaged []uint64) error {
	if err := k.repair(verified, damaged); err != nil {
		return err
	}
	var run []chain.Round
	next := k.history.Latest().Header.Round + 1
	for _, c := range verified {
		if c.Header.Round == next {
			run = append(run, c.Round)
			next++
		}
	}
	if len(run) == 0 {
		return nil
	}
	fault.Point("kill.before-round-stored")
	return k.history.Append(run...)
}
