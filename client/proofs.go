package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// This file decides what an answer's proof or cut shows about a request.

// errLapsed is no failure: the spend is absent from its deadline round, and a lookup must now confirm that.
var errLapsed = errors.New("the expiry is not confirmed")

func findingOf(result *Result) machine.Finding {
	switch {
	case result.Unproven:
		return machine.Unproven
	case result.Pending:
		return machine.Pending
	case result.Outcome == Unspent || result.Outcome == Expired:
		return machine.Absent
	}
	return machine.Bound
}

func (s *shared) readProof(r *request, a *pb.StreamAnswer, evidence evidence, result *Result) error {
	if evidence.round == nil {
		return errors.New("a proof comes without its checkpoint")
	}
	if err := s.rounds.checkCurrent(evidence.round); err != nil {
		return err
	}
	// An expiry is as of the deadline that this answer names: the spend may have
	// been accepted twice, by way of two gateways.
	fresh := proof.Freshness{MinRound: max(r.minRound, s.rounds.lowered(r.floor), r.deadline, a.Acceptance.GetDeadline()), MaxAge: proof.AnyAge}
	answer, err := evidence.State(r.id, a.Proof, fresh)
	if err != nil {
		return err
	}
	if !answer.Spent && r.looksUp() && !r.spend.Dead(answer) {
		if err := evidence.checkUnspent(a.NoncePath, s.maxAge(r)); err != nil {
			return err
		}
	}
	outcome := Expired
	switch {
	case r.lookup && answer.Spent:
		outcome = Spent
	case r.lookup:
		outcome = Unspent
	case answer.Spent && answer.Payload == r.spend.Payload:
		outcome = Certified
	case answer.Spent:
		outcome = Conflict
	case a.Outcome != pb.Outcome_OUTCOME_EXPIRED && !r.Confirming():
		return fmt.Errorf("%v comes with a proof that the state is unspent", a.Outcome)
	case r.spend.Dead(answer):
	case r.Confirming() && a.Pending:
		*result = r.unprovenExpiry(evidence.round, "a spend of the state is said to be waiting again")
		return nil
	case r.Confirming():
	case time.Since(r.began) < minRoundsToDeadline*s.network.RoundLength:
		// The deadline is the gateway's word, and the next round may have the spend. An earlier request's may be this near.
		*result = r.unprovenExpiry(evidence.round, "it comes before any deadline that this request could have been given")
		return nil
	default:
		r.lapsedIn, r.minRound = evidence.round, answer.AsOf
		return errLapsed
	}
	*result = r.result(outcome)
	result.Payload, result.Round, result.AsOfRound = answer.Payload, answer.Round, answer.AsOf
	result.Proof, result.Checkpoint = a.Proof, &evidence.checkpoint
	result.Pending = outcome == Unspent && a.Pending
	result.Dead = r.spend.Dead(answer)
	switch {
	case result.Dead:
		result.Reason = fmt.Sprintf("its last round, %d, was certified without it, so this signature is dead for good", r.spend.LastRound)
	case outcome == Expired:
		result.Reason = "its deadline round was certified without it; send it again"
	}
	return nil
}

// A deadline is ten rounds after the leader's newest, and four of those may have closed before the spend came.
// They are counted on a stopwatch, which is right whatever the date.
const minRoundsToDeadline = 6

// A shard logs a spend only if its last round is deadlineRounds away. Until a leader has applied a
// spend's deadline, a late try only joins its entry. So a last round that is nearer to that deadline bars every try.
const deadlineRounds = 10

// readCut checks the report of an expiry that has no absence proof. That is never Expired:
// the cut is certified, but the spend's place in the log is only the gateway's word.
func (s *shared) readCut(r *request, shards []*pb.ShardCut, evidence *round, result *Result) error {
	if evidence == nil || r.deadline == 0 {
		return errors.New("an expiry comes without its checkpoint or its deadline")
	}
	cut := pb.DecodeCut(shards)
	if cut.Check() != nil || cut.Hash() != evidence.checkpoint.Cut {
		return errors.New("an expiry comes with a cut that is not its round's")
	}
	if err := s.rounds.checkCurrent(evidence); err != nil {
		return err
	}
	fresh := proof.Freshness{MinRound: max(r.deadline, r.minRound, s.rounds.lowered(r.floor)), MaxAge: cmp.Or(s.options.MaxAge, proof.AnyAge)}
	if err := fresh.Check(evidence.checkpoint.Header); err != nil {
		return err
	}
	// Staleness, not a lie: this gateway may know only of another acceptance, or
	// the state may have moved to another shard.
	owner := cut.Owner(r.id[0])
	if owner.Shard != r.shard || owner.Index >= r.position.Index {
		return fmt.Errorf("%w: round %d does not show that the spend expired", proof.ErrStale, evidence.Round())
	}
	*result = r.unprovenExpiry(evidence, "its shard is down")
	return nil
}

func (r *request) unprovenExpiry(evidence *round, why string) Result {
	result := r.result(Unknown)
	result.Unproven, result.AsOfRound, result.Checkpoint = true, evidence.Round(), &evidence.checkpoint
	result.Reason = "by the gateway's word it missed its deadline, which cannot be proved as " + why + "; send it again"
	return result
}
