package calls

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/proof"
)

// maxBundlePasses bounds how often a call looks its states up. A pass takes far
// less than a round, so a second is rare, and a third means that a shard is slow.
const maxBundlePasses = 4

var roundsKeepPassing = dispatch.Refusal(pb.Refusal_REFUSAL_OVERLOADED, 1000, "the shards did not answer within one round; try again shortly")

// Prove looks every state up at once. A replica proves only at its newest round,
// so if a round passes meanwhile, the states that it left behind are looked up again.
// The bundle is admitted and paid for once, before any state is looked up.
func (s *Service) Prove(ctx context.Context, r *pb.ProveRequest) (*pb.ProveResponse, error) {
	v := guard.CallOf(ctx)
	var nonce proof.Nonce
	ids, err := parseStateIDs(r.StateIds)
	if err == nil {
		err = parseNonce(r.Nonce, &nonce)
	}
	if most := v.Caller.MaxLookups(); err == nil && 0 < most && most < len(ids) {
		err = fmt.Errorf("this caller's burst allows %d states at once; ask for fewer, or ask the gateway's operator to raise it", most)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v.Counted = true
	cost := int64(len(ids) * proof.MaxStateProofSize)
	affordable := v.Caller.Memory.Take(cost)
	if !affordable {
		return nil, guard.ErrOverBudget
	}
	defer v.Caller.Memory.Refund(cost)
	lookup := dispatch.Order{Lookup: true, MinRound: r.MinRound, Nonce: nonce}
	findRoom := func() (why *pb.Failure) {
		lookup.Place, why = s.intake.Admit(v.Caller, clock.Now(), ids...)
		return why
	}
	if why := v.Caller.AdmitLookups(len(ids), findRoom); why != nil {
		for range ids {
			intake.CountRefusal(why, true)
		}
		noteRefusal(ctx, v.Caller, why)
		return &pb.ProveResponse{Failure: why}, nil
	}

	answers := make([]*pb.Answer, len(ids))
	for range maxBundlePasses {
		if err := s.lookUpThoseBehind(ctx, v.Caller, ids, answers, lookup); err != nil {
			return nil, err
		}
		for _, a := range answers {
			if a.Failure != nil {
				return &pb.ProveResponse{Failure: a.Failure}, nil
			}
			lookup.MinRound = max(lookup.MinRound, a.GetAsOfRound())
		}
		if !slices.ContainsFunc(answers, func(a *pb.Answer) bool { return a.GetAsOfRound() < lookup.MinRound }) {
			return s.bundle(ctx, ids, answers, r)
		}
	}
	return &pb.ProveResponse{Failure: roundsKeepPassing}, nil
}

func parseStateIDs(texts []string) ([]proof.Hash, error) {
	if len(texts) < 1 || len(texts) > proof.MaxBundleStates {
		return nil, fmt.Errorf("state_ids has %d states, want 1 to %d", len(texts), proof.MaxBundleStates)
	}
	ids := make([]proof.Hash, len(texts))
	for i, text := range texts {
		if err := guard.ParseField("state_ids", text, &ids[i]); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// lookUpThoseBehind replaces each answer that is missing, or is from before the MinRound of a lookup that all share.
func (s *Service) lookUpThoseBehind(ctx context.Context, from *access.Caller, ids []proof.Hash, answers []*pb.Answer, lookup dispatch.Order) error {
	calls := make([]*call, len(ids))
	for i, id := range ids {
		if answers[i] == nil || answers[i].GetAsOfRound() < lookup.MinRound {
			calls[i] = s.newCall(ctx, from, false)
			lookup.ID, lookup.Born = id, clock.Now()
			lookup.AtOnce = answers[i] != nil // if it waited for a pending spend, it would leave the others behind in turn
			s.intake.Enter(from, &lookup, bundled{calls[i]})
		}
	}
	for i, c := range calls {
		if c == nil {
			continue
		}
		answer, err := c.await(ids[i])
		if err != nil {
			return err
		}
		answers[i] = answer
	}
	return nil
}

// bundled is the sink of one of a bundle's lookups. Their proofs are rationed together, once they are all there.
type bundled struct{ *call }

func (bundled) Withhold(proof.Hash, []byte, clock.Instant) *pb.Failure { return nil }

// bundle packs answers that are all from one round.
func (s *Service) bundle(ctx context.Context, ids []proof.Hash, answers []*pb.Answer, r *pb.ProveRequest) (*pb.ProveResponse, error) {
	checkpoint, err := proof.ParseCheckpoint(answers[0].Checkpoint)
	if err != nil {
		return nil, err
	}
	b := proof.Bundle{Checkpoint: s.chain.AwaitVotes(ctx, checkpoint)}
	for _, h := range s.chain.Handovers() {
		if r.FromEpoch <= h.Epoch && h.Epoch < checkpoint.Epoch {
			b.Handovers = append(b.Handovers, h)
		}
	}
	for i, a := range answers {
		b.States = append(b.States, proof.ProvedState{ID: ids[i], Proof: a.Proof})
	}
	if why, err := guard.CallOf(ctx).Caller.WithholdBundle(b.States); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if why != nil {
		intake.CountRefusal(why, true)
		return &pb.ProveResponse{Failure: why}, nil
	}
	encoded, err := b.Encode()
	if err != nil {
		return nil, err
	}
	response := &pb.ProveResponse{Bundle: encoded, AsOfRound: new(checkpoint.Round)}
	if round, err := s.chain.Verify(checkpoint); err == nil { // which it has kept
		response.HeldHash = s.ancestry.Await(ctx, r.HeldRound, round)
	}
	// A confirmation is about the round and the nonce, which all the states share.
	if i := slices.IndexFunc(answers, func(a *pb.Answer) bool { return a.Confirmation != nil }); i >= 0 {
		response.Confirmation, response.NoncePath = answers[i].Confirmation, answers[i].NoncePath
	}
	return response, nil
}
