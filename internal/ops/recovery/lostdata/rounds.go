package lostdata

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// roundsInBatch bounds the rounds in one object of the archive, or one append to a history.
const roundsInBatch = 1000

// survivors lists the replicas of the shards that are not lost.
func (r *Search) survivors() []roster.Node {
	return slices.DeleteFunc(r.Roster().Aggregators(), func(n roster.Node) bool { return slices.Contains(r.Shards, n.Shard) })
}

// askForRounds keeps what the certifiers and the survivors have from a round on.
// It returns the newest round of any survivor's history.
func (r *Search) askForRounds(ctx context.Context, from uint64) (newest uint64) {
	nodes := append(r.survivors(), r.Roster().Certifiers()...)
	request := &wire.RoundsRequest{ID: from, From: from, Count: wire.MaxRecent}
	replies := askAll(ctx, r, nodes, func(ctx context.Context, node roster.Node) wire.Rounds { return r.roundsOf(ctx, node, request) })
	maps.DeleteFunc(r.told, func(number uint64, _ chain.Round) bool { return number+wire.MaxRecent < from })
	var rounds []chain.Round
	var ties []proof.Consistency
	for _, reply := range replies {
		newest = max(newest, reply.Latest)
		rounds = append(rounds, reply.Rounds[:min(len(reply.Rounds), wire.MaxRecent)]...)
		if reply.Tie != nil {
			ties = append(ties, *reply.Tie)
		}
	}
	var builtOn []proof.Hash
	for _, block := range r.uncertified {
		builtOn = append(builtOn, block.Header.Previous)
	}
	for i, err := range r.judge.Sift(rounds, ties, builtOn...) {
		round := rounds[i]
		have, known := r.told[round.Header.Round]
		better := !known || have.Thin() && !round.Thin()
		// A round that was not asked for would be taken on one node's word, which may leave out its roots.
		asked := from <= round.Header.Round && round.Header.Round < from+wire.MaxRecent
		if asked && better && err == nil {
			r.told[round.Header.Round] = round
		}
	}
	return newest
}

// roundsOf returns one node's answer, unverified, and empty if it gives none.
// A certifier has only recent rounds and no history, so its answer names no Latest.
func (r *Search) roundsOf(ctx context.Context, node roster.Node, request *wire.RoundsRequest) wire.Rounds {
	if node.Role == roster.Certifier {
		notLate := func(m *wire.Recent) bool { return len(m.Rounds) == 0 || m.Rounds[0].Header.Round >= request.From } // for an earlier request
		recent := ask(ctx, r, node, request, notLate)
		if recent == nil {
			return wire.Rounds{}
		}
		return wire.Rounds{Rounds: recent.Rounds, Tie: recent.Tie}
	}
	rounds := ask(ctx, r, node, request, func(m *wire.Rounds) bool { return m.ID == request.ID })
	if rounds == nil {
		return wire.Rounds{}
	}
	return *rounds
}

// fromNodes returns a round that the archive does not have, or has damaged, from a node, its backup or a former archive.
// why is its reason, if there is an archive.
func (r *Search) fromNodes(ctx context.Context, number uint64, why error) (chain.Round, error) {
	if round, known := r.told[number]; known {
		return round, nil
	}
	for _, b := range r.backups {
		if round, err := b.history.Get(number); err == nil && round.VerifyThin(r.Verifier) == nil {
			return round, nil
		}
	}
	if !r.inFormer { // or else each of many old rounds would cost a question to every node
		r.askForRounds(ctx, number)
	}
	if round, known := r.told[number]; known {
		return round, nil
	}
	for a := range r.formers {
		if round, err := a.Round(ctx, number, r.Verifier); err == nil {
			r.inFormer = true
			return round, nil
		}
	}
	if r.inFormer {
		r.inFormer = false
		return r.fromNodes(ctx, number, why)
	}
	return chain.Round{}, errors.Join(fmt.Errorf("round %d is missing: no replica or certifier has it%s", number, r.unreachable.explain()), why, ctx.Err())
}

// round returns one certified round, which may be thin.
func (r *Search) round(ctx context.Context, number uint64) (round chain.Round, err error) {
	if number == 0 {
		return chain.Round{Block: r.Genesis}, nil
	}
	if r.Archive != nil {
		round, err = r.Archive.Round(ctx, number, r.Verifier)
		if err == nil {
			return round, nil
		}
	}
	return r.fromNodes(ctx, number, err)
}

// Stored returns each copy of a round that it has been given, or that a backup or the archive has. The caller must verify them.
func (r *Search) Stored(ctx context.Context, number uint64) (copies []chain.Round) {
	if round, known := r.told[number]; known {
		copies = append(copies, round)
	}
	for _, b := range r.backups {
		if round, err := b.history.Get(number); err == nil {
			copies = append(copies, round)
		}
	}
	if r.Archive != nil {
		if round, err := r.Archive.Round(ctx, number, r.Verifier); err == nil {
			copies = append(copies, round)
		}
	}
	return copies
}

func differentRounds(number uint64) error {
	return fmt.Errorf("the archive and the certifiers have different rounds %d: stop the network and audit the committee", number)
}

// errEnough ends a walk early.
var errEnough = errors.New("enough rounds")

// walk visits the rounds after parent, up to last, each verified and linked to the one before.
func (r *Search) walk(ctx context.Context, parent, last chain.Round, visit func(parent, round chain.Round) error) error {
	var archived *archive.Rounds // nil while the rounds come from nodes
	var whyNotArchived error
	for number := parent.Header.Round + 1; number <= last.Header.Round; number++ {
		// After a damaged object the archive may go on, with rounds that no node has.
		_, told := r.told[number]
		resumes := whyNotArchived == nil || !told && !errors.Is(whyNotArchived, archive.ErrNotYet)
		if archived == nil && r.Archive != nil && resumes {
			archived = r.Archive.RoundsAfter(parent.Block, r.Verifier)
		}
		var round chain.Round
		if archived != nil {
			round, whyNotArchived = archived.Next(ctx)
		}
		if whyNotArchived != nil {
			archived = nil
		}
		switch {
		case number == last.Header.Round && archived != nil && round.Header != last.Header:
			return differentRounds(number)
		case number == last.Header.Round:
			round = last
		case archived == nil:
			var err error
			round, err = r.fromNodes(ctx, number, whyNotArchived)
			if err != nil {
				return err
			}
		}
		if round.Thin() && round.Header.Root == parent.Header.Root {
			round.Roots = parent.Roots
		}
		if err := errors.Join(round.Follows(parent.Block), ctx.Err()); err != nil {
			return err
		}
		if err := visit(parent, round); err != nil {
			return err
		}
		parent = round
	}
	return nil
}

// walkBatches is walk, many rounds at a time. Each batch is known to lead to last, so it may be stored.
func (r *Search) walkBatches(ctx context.Context, parent, last chain.Round, visit func(parent chain.Round, rounds []chain.Round) error) error {
	var batch []chain.Round
	return r.walk(ctx, parent, last, func(_, round chain.Round) error {
		batch = append(batch, round)
		if len(batch) < roundsInBatch && round.Header.Round < last.Header.Round {
			return nil
		}
		r.Waiting(fmt.Sprintf("reading rounds: %d of %d", round.Header.Round, last.Header.Round))
		if err := r.checkLeadsTo(ctx, round, last); err != nil {
			return err
		}
		err := visit(parent, batch)
		parent, batch = round, nil
		return err
	})
}

// checkLeadsTo requires a history path from a round to last, unless the round is believed without one.
func (r *Search) checkLeadsTo(ctx context.Context, round, last chain.Round) error {
	if round.Header == last.Header || !r.judge.NeedsTie(round.Checkpoint()) {
		return nil
	}
	path, err := chain.HistoryPath(round.Block, last.Header.Round, func(number uint64) (chain.Block, error) {
		between, err := r.round(ctx, number)
		return between.Block, err
	})
	if err != nil {
		return err
	}
	certified, err := r.judge.Votes(last.Checkpoint())
	if err != nil {
		return err
	}
	return certified.Descends(round.Header, path)
}

// checkHistory makes sure that the new replicas can get every round up to latest.
// One that starts from a backup is given them now, and the others copy from it.
func (r *Search) checkHistory(ctx context.Context, latest chain.Round) error {
	for _, b := range r.backups {
		if newest := b.history.Latest().Header.Round; newest > latest.Header.Round {
			return goingBack(b.file, newest, latest)
		}
		err := r.walkBatches(ctx, b.history.Latest(), latest, func(_ chain.Round, rounds []chain.Round) error { return b.history.Append(rounds...) })
		if err != nil {
			return fmt.Errorf("the rounds since %s: %w", b.file, err)
		}
	}
	held := latest.Header.Round
	if len(r.backups) == 0 {
		held = r.askForRounds(ctx, latest.Header.Round)
	}
	if r.mustArchiveRounds(latest) {
		return r.archiveRounds(ctx, held, latest)
	}
	if held >= latest.Header.Round {
		return nil
	}
	parent, err := r.round(ctx, held)
	if err != nil {
		return err
	}
	return r.walkBatches(ctx, parent, latest, func(chain.Round, []chain.Round) error { return nil })
}
