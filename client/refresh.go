package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// ErrAnswerDiffers means that the network does not give a proof file's answer:
// the file is false, or its "unspent" has been overtaken.
var ErrAnswerDiffers = errors.New("the network does not give this file's answer")

// Refresh proves a file's answer again under the newest committee, for a file
// that is proof.ErrNeedsRefresh or soon may be. A state is proved again, with the
// vote of every certifier that is up, so that the new file outlasts two replacements
// if all seven are, and one if six are.
// A spent state keeps its old proof if that would outlast the new one.
// A consistency proof keeps its rounds, and gains a history path.
func (c *Client) Refresh(ctx context.Context, file *proof.File) (*proof.File, error) {
	ctx, cancel := c.wholeCall(ctx)
	defer cancel()
	// A verifier of its own, so that a stranger's file teaches the client nothing.
	own := proof.NewVerifier(c.network)
	claim, err := own.Claim(file)
	if err != nil {
		return nil, err
	}
	if _, err := c.Latest(ctx); err != nil { // which learns every handover
		return nil, err
	}
	if claim.Kind == proof.KindConsistency {
		return c.refreshConsistency(ctx, claim, len(own.Handovers()))
	}
	renewed, err := c.refreshState(ctx, claim, file.Proof)
	if err == nil && claim.Answer.Spent && len(file.HistoryPath) > 0 { // that outlasts any votes
		if _, err := c.copyVerifier().VerifyFile(file, proof.Freshness{}); err == nil {
			return file, nil
		}
	}
	return renewed, err
}

// copyVerifier returns a verifier that knows what the client's does, and learns apart from it.
func (c *Client) copyVerifier() *proof.Verifier {
	network := *c.network
	network.Handovers = c.Verifier().Handovers()
	return proof.NewVerifier(&network)
}

func (c *Client) refreshState(ctx context.Context, claim *proof.Finding, stateProof []byte) (*proof.File, error) {
	old := &proof.Bundle{Checkpoint: claim.Checkpoint, States: []proof.ProvedState{{ID: claim.Answer.ID, Proof: stateProof}}}
	bundle, err := c.proveAgain(ctx, old, []proof.Answer{claim.Answer})
	if err != nil {
		return nil, err
	}
	state := bundle.States[0]
	if claim.Signed != nil {
		return c.Verifier().SpendFile(bundle.Checkpoint, state.Proof, *claim.Signed), nil
	}
	return c.Verifier().StateFile(bundle.Checkpoint, state.ID, state.Proof, nil), nil
}

// RefreshBundle is Refresh for a bundle. Every state must have the same answer as before.
func (c *Client) RefreshBundle(ctx context.Context, old *proof.Bundle) (*proof.Bundle, error) {
	ctx, cancel := c.wholeCall(ctx)
	defer cancel()
	if _, err := c.Latest(ctx); err != nil { // which learns every handover
		return nil, err
	}
	// A verifier of its own, as in Refresh. The bundle may have left handovers out.
	claims, err := c.copyVerifier().BundleClaims(old)
	if err != nil {
		return nil, err
	}
	return c.proveAgain(ctx, old, claims)
}

// proveAgain gets a new bundle, which must show all that old's claims did. It asks
// for a bundle even of one state, as only a bundle waits for a round's late votes.
func (c *Client) proveAgain(ctx context.Context, old *proof.Bundle, claims []proof.Answer) (*proof.Bundle, error) {
	ids := make([]proof.Hash, len(claims))
	for i, claim := range claims {
		ids[i] = claim.ID
	}
	// An earlier round cannot contradict the claims, and may be an earlier committee's.
	bundle, answers, err := c.proveToLast(ctx, ids, old.Checkpoint.Round)
	if err != nil {
		return nil, err
	}
	for i, claim := range claims {
		if err := sameAnswer(claim, answers[i]); err != nil {
			return nil, fmt.Errorf("state %v: %w", claim.ID, err)
		}
	}
	// A mirror has no late votes, and a gateway none of a certifier that is down.
	v, anyUnspent := c.Verifier(), slices.ContainsFunc(claims, func(a proof.Answer) bool { return !a.Spent })
	if anyUnspent || v.CountSitting(old.Checkpoint) <= max(v.CountSitting(bundle.Checkpoint), proof.SittingSigners) {
		return bundle, nil
	}
	if _, err := v.VerifyVotes(old.Checkpoint); err != nil { // it came with a handover that the network did not make
		return bundle, nil //nolint:nilerr // the new one stands
	}
	return v.Bundle(old.Checkpoint, old.States), nil
}

// proveToLast is Prove, but asks the other gateways for a sixth vote, which one alone could withhold.
func (c *Client) proveToLast(ctx context.Context, ids []proof.Hash, minRound uint64) (*proof.Bundle, []proof.Answer, error) {
	bundle, answers, err := c.Prove(ctx, ids, minRound)
	for asked := 1; err == nil && asked < len(c.gateways) && len(bundle.Checkpoint.Votes) == proof.SittingSigners; asked++ {
		turn := c.route.Current()
		c.route.Move(turn, turn+1)
		other, otherAnswers, err := c.Prove(ctx, ids, minRound)
		if err != nil {
			break // the one that it has stands
		}
		bundle, answers = other, otherAnswers
	}
	return bundle, answers, err
}

// sameAnswer returns ErrAnswerDiffers unless now shows all that was did.
func sameAnswer(was, now proof.Answer) error {
	if was.Spent && !now.Spent {
		return fmt.Errorf("%w: the state is unspent as of round %d", ErrAnswerDiffers, now.AsOf)
	}
	sameBinding := was.Spent && now.Payload == was.Payload && now.Round == was.Round
	if now.Spent && !sameBinding {
		return fmt.Errorf("%w: the state was bound to %v in round %d", ErrAnswerDiffers, now.Payload, now.Round)
	}
	return nil
}

func (c *Client) refreshConsistency(ctx context.Context, claim *proof.Finding, handovers int) (*proof.File, error) {
	now, err := c.Consistency(ctx, claim.From.Round, claim.Checkpoint.Round)
	if err != nil {
		return nil, err
	}
	if now.To.Header != claim.Checkpoint.Header {
		return nil, fmt.Errorf("%w: its round %d is another", ErrAnswerDiffers, now.To.Round)
	}
	if len(c.Verifier().Handovers()) < handovers { // so it would lose its history path
		return nil, fmt.Errorf("%w: the gateway has not reached the file's last handover; try another", proof.ErrStale)
	}
	return c.Verifier().ConsistencyFile(now), nil
}
