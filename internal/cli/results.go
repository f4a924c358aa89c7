package cli

import (
	"fmt"
	"strings"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// stateResult is what spend and lookup print, and verify after them. Every key
// but dead is always there, and is null where it does not apply.
type stateResult struct {
	Outcome   string      `json:"outcome"`
	StateID   proof.Hash  `json:"state_id"`
	Payload   *proof.Hash `json:"payload"`
	Round     *uint64     `json:"round"`
	AsOfRound *uint64     `json:"as_of_round"`
	Reason    *string     `json:"reason"`
	Dead      bool        `json:"dead,omitzero"`
	Unproven  bool        `json:"unproven,omitzero"`
}

// newAnswerResult is the result of a verified proof, and of the spend that came with it, if any.
func newAnswerResult(a proof.Answer, spend *proof.SignedSpend) stateResult {
	r := client.Result{StateID: a.ID, Payload: a.Payload, Round: a.Round}
	switch {
	case spend != nil && spend.Dead(a):
		r.Outcome, r.Dead = client.Expired, true
	case !a.Spent:
		// Also after a spend that only missed its deadline: a file cannot show that there was one.
		r.Outcome = client.Unspent
	case spend == nil:
		r.Outcome = client.Spent
	case spend.Payload == a.Payload:
		r.Outcome = client.Certified
	default:
		r.Outcome = client.Conflict
	}
	result := newStateResult(r)
	result.AsOfRound = &a.AsOf
	return result
}

func newStateResult(r client.Result) stateResult {
	result := stateResult{Outcome: r.Outcome.String(), StateID: r.StateID, Dead: r.Dead, Unproven: r.Unproven}
	switch r.Outcome {
	case client.Certified, client.Conflict, client.Spent:
		result.Payload, result.Round = &r.Payload, &r.Round
	}
	if r.Checkpoint != nil && !r.Unproven {
		result.AsOfRound = &r.AsOfRound
	}
	if why := reason(r); why != "" {
		result.Reason = &why
	}
	return result
}

// reason starts a refusal's with its kind, for scripts to match.
func reason(r client.Result) string {
	switch {
	case r.Refusal != 0 && r.Reason != "":
		kind := r.Refusal.String() + ": "
		return kind + strings.TrimPrefix(r.Reason, kind)
	case r.Outcome == client.Refused:
		return r.Refusal.String()
	case r.Outcome == client.Conflict:
		return "the state is bound to another payload"
	case r.Dead && r.Outcome == client.Expired:
		return "the state was unspent after the spend's last round, so this signature is dead for good"
	case r.Outcome == client.Expired:
		return fmt.Sprintf("round %d was certified without it", r.Deadline)
	}
	return r.Reason
}

func (r stateResult) String() string {
	text := r.Outcome
	if r.Reason != nil {
		text += ": " + *r.Reason
	}
	text += fmt.Sprintf("\nstate ID  %s\n", r.StateID)
	if r.Payload != nil {
		text += fmt.Sprintf("payload   %s\nbound in  round %d\n", r.Payload, *r.Round)
	}
	if r.AsOfRound != nil {
		text += fmt.Sprintf("verified  as of round %d\n", *r.AsOfRound)
	}
	return text
}

// lookupResult adds what only a gateway can say, and no proof file keeps.
type lookupResult struct {
	stateResult
	Pending bool `json:"pending,omitzero"` // so that verify prints the same for any other answer
}

func (r lookupResult) String() string {
	if r.Pending {
		return r.stateResult.String() + "pending   the gateway says that a spend awaits its round\n"
	}
	return r.stateResult.String()
}

// spanResult is what consistency and audit print, and verify after the first.
type spanResult struct {
	From     uint64     `json:"from"`
	To       uint64     `json:"to"`
	FromRoot proof.Hash `json:"from_root"`
	ToRoot   proof.Hash `json:"to_root"`
	Inserted *uint64    `json:"inserted,omitzero"`
}

func newSpanResult(from, to proof.Header) spanResult {
	return spanResult{From: from.Round, To: to.Round, FromRoot: from.Root, ToRoot: to.Root}
}

func (r spanResult) String() string {
	text := fmt.Sprintf("consistent: round %d descends from round %d", r.To, r.From)
	if r.Inserted != nil {
		text = fmt.Sprintf("insert-only: round %d is round %d plus %s leaves", r.To, r.From, count(*r.Inserted))
	}
	return fmt.Sprintf("%s\nfrom root  %s\nto root    %s", text, r.FromRoot, r.ToRoot)
}

// forkResult is what verify prints for the evidence of a fork.
type forkResult struct {
	Outcome    string          `json:"outcome"`
	Headers    [2]proof.Header `json:"headers"`
	SignedBoth []int           `json:"signed_both"`
}

func (r forkResult) String() string {
	text := "fork: the evidence is real, and the committee certified two histories\n"
	for _, h := range r.Headers {
		text += fmt.Sprintf("round %d  header %s  root %s\n", h.Round, h.Hash(), h.Root)
	}
	return text + fmt.Sprint("seats that signed both: ", r.SignedBoth)
}
