package client

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// maxReasonBytes bounds the text taken from a gateway.
const maxReasonBytes = 300

// request is one spend or lookup. Its machine decides what it does next. The rest is what
// it takes to judge an answer and to word a result, for single calls and streams alike.
type request struct {
	machine.Request
	lookup bool
	// preparing is set if there is nothing to send: the request ends once a gateway is ready for it.
	preparing bool
	spend     proof.SignedSpend
	id        proof.Hash
	minRound  uint64 // no earlier round can show the state unspent, or the spend expired
	began     time.Time

	sent bool // some try has got as far as sending
	// onlyOwn is set once it is known that no other client has had the spend logged.
	onlyOwn bool
	// notLoggedUntil is how long the shard's word for that holds, if the latest refusal had it.
	notLoggedUntil time.Time
	// suspected is set from CheckRounds until the next try is sent.
	suspected bool
	// The first acceptance. deadline is zero until then.
	shard    uint16
	position proof.Position
	deadline uint64

	// The latest refusal and its text, the latest other failure, and the latest answer that failed verification.
	refusal          pb.Refusal
	refusalText, why string
	wrong            error
}

// clock returns the machine's time.
func (s *shared) clock() machine.Time { return time.Since(s.born) }

// start begins a request for the spend or the state that r holds. ask says how it travels.
func (r *request) start(by *route, ask *machine.Ask) {
	by.askAfterHome()
	ask.Lookup, ask.ID, ask.Payload, ask.LastRound = r.lookup, r.id, r.spend.Payload, r.spend.LastRound
	r.began, r.why, r.onlyOwn = time.Now(), "no gateway can be reached", by.owner.options.NewSpends
	r.Start(by.Client, r.began.Sub(by.owner.born), ask)
	r.minRound = max(r.minRound, r.MinRound, by.owner.rounds.newest.Load())
}

// sending notes the action Send.
func (r *request) sending() {
	r.sent, r.suspected, r.why = true, false, "no final answer in time; send it again"
}

// judge turns an answer from g into an event. evidence is the verified round that it refers
// to, if any. With Answered it fills in the result. It also returns why an answer is false, if it is.
func (s *shared) judge(r *request, g *gateway, a *pb.StreamAnswer, evidence *round, result *Result) (machine.Event, error) {
	r.noteAcceptance(a.Acceptance)
	var err error
	switch {
	case len(a.Proof) > 0:
		err = s.readProof(r, a, evidence, result)
	case a.Outcome == pb.Outcome_OUTCOME_EXPIRED:
		err = s.readCut(r, a.Failure.GetCut(), evidence, result)
	case a.Outcome == pb.Outcome_OUTCOME_ACCEPTED && r.deadline != 0:
		return machine.Event{Kind: machine.Notice}, nil
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED && s.disproves(r, Refusal(a.Failure.GetRefusal())):
		err = fmt.Errorf("the spend is refused as %v, which it is not", Refusal(a.Failure.GetRefusal()))
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED && a.Failure.GetRefusal() != 0:
		return r.refused(a.Failure), nil
	case a.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		r.why = printable(a.Failure.GetMessage())
		if r.deadline != 0 && evidence != nil && evidence.Round() >= r.deadline {
			return machine.Event{Kind: machine.Overdue}, nil
		}
		return machine.Event{Kind: machine.Inconclusive, RetryAfter: retryAfter(a.Failure)}, nil
	default:
		err = fmt.Errorf("%v comes without its evidence", a.Outcome)
	}
	switch {
	case err == nil:
		return machine.Event{Kind: machine.Answered, Finding: findingOf(result), Payload: result.Payload}, nil
	case errors.Is(err, proof.ErrStale):
		return r.failed(machine.Inconclusive, err), nil
	}
	err = s.badAnswer(g, err)
	return r.failed(machine.Inconclusive, err), err
}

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

func (s *shared) readProof(r *request, a *pb.StreamAnswer, evidence *round, result *Result) error {
	if evidence == nil {
		return errors.New("a proof comes without its checkpoint")
	}
	if err := s.rounds.checkCurrent(evidence); err != nil {
		return err
	}
	// An expiry is as of the deadline that this answer names: the spend may have
	// been accepted twice, by way of two gateways.
	fresh := proof.Freshness{MinRound: max(r.minRound, r.deadline, a.Acceptance.GetDeadline()), MaxAge: s.options.MaxAge}
	answer, err := evidence.State(r.id, a.Proof, fresh)
	if err != nil {
		return err
	}
	var outcome Outcome
	switch {
	case r.lookup && answer.Spent:
		outcome = Spent
	case r.lookup:
		outcome = Unspent
	case answer.Spent && answer.Payload == r.spend.Payload:
		outcome = Certified
	case answer.Spent:
		outcome = Conflict
	case a.Outcome != pb.Outcome_OUTCOME_EXPIRED:
		return fmt.Errorf("%v comes with a proof that the state is unspent", a.Outcome)
	default:
		if why := s.doubtExpiry(r, evidence); why != "" && !r.spend.Dead(answer) {
			*result = r.unprovenExpiry(evidence, why)
			return nil
		}
		outcome = Expired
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

const (
	// A deadline is ten rounds after the leader's newest, and four of those may have closed before the spend came.
	minRoundsToDeadline = 6
	// maxDatedAhead is how far ahead of the true time a round can be dated.
	maxDatedAhead = 5 * time.Second
)

// doubtExpiry says why a round in which the state is unspent cannot be the spend's deadline or
// later, or returns "". The deadline is the gateway's word, and the next round may have the spend.
func (s *shared) doubtExpiry(r *request, evidence *round) string {
	// All are counted from the start, so that setting the clock meanwhile changes nothing.
	dated := time.Duration(evidence.checkpoint.Time-r.began.UnixMilli()) * time.Millisecond
	switch {
	case dated < 0:
		return "its proof is dated before this request"
	case dated < minRoundsToDeadline*s.network.RoundLength:
		// An earlier request's deadline may be this near. But to a slow clock, so is a round from before the spend was certified.
		return "its proof is dated before any deadline that this request could have been given"
	case dated > time.Since(r.began)+maxDatedAhead:
		return "this device's clock is behind"
	}
	return ""
}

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
	fresh := proof.Freshness{MinRound: max(r.deadline, r.minRound), MaxAge: s.options.MaxAge}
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

// disproves reports whether the spend itself shows a refusal to be false. These two
// tell a wallet to give the spend up, while the gateway could still have it certified.
func (s *shared) disproves(r *request, refusal Refusal) bool {
	if r.lookup {
		return false
	}
	return refusal == Invalid && r.spend.Verify(s.network.ID) == nil || refusal == TooLate && r.spend.LastRound == 0
}

func (r *request) noteAcceptance(a *pb.Acceptance) {
	if a.GetDeadline() != 0 && r.deadline == 0 && !r.lookup {
		r.shard, r.position, r.deadline = uint16(a.Shard), proof.Position{Term: a.Term, Index: a.Index}, a.Deadline
	}
}

func retryAfter(f *pb.Failure) time.Duration {
	return time.Duration(f.GetRetryAfterMs()) * time.Millisecond
}

const busyText = "the gateway is overloaded; try another, or try again shortly"

// busy returns what a gateway means by a Busy, or by turning a handshake away.
func busy(text string) *pb.Failure {
	return &pb.Failure{Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true, Message: text}
}

// notLoggedFor is short, since anyone else who holds the spend can have it logged as soon as the shard takes spends.
const notLoggedFor = time.Second

func (r *request) refused(f *pb.Failure) machine.Event {
	r.refusal, r.refusalText = f.Refusal, printable(f.Message)
	r.onlyOwn = r.onlyOwn || Refusal(f.Refusal) == Invalid // judge has checked that it is forged
	r.notLoggedUntil = time.Time{}
	if f.NotLogged {
		r.notLoggedUntil = time.Now().Add(notLoggedFor)
	}
	return machine.Event{Kind: machine.Refused, Refusal: f.Refusal, RetryAfter: retryAfter(f), NotLogged: f.NotLogged, Busy: f.GatewayBusy && Refusal(f.Refusal) == Overloaded}
}

// failed notes a try that may have been sent, and got no usable answer.
func (r *request) failed(kind machine.EventKind, err error) machine.Event {
	r.why = printable(err.Error())
	if errors.Is(err, ErrBadAnswer) {
		r.wrong = err
	}
	return machine.Event{Kind: kind}
}

// unsent notes a try that never left.
func (r *request) unsent(err error) machine.Event {
	r.why = "no gateway can be reached: " + printable(err.Error())
	return machine.Event{Kind: machine.Lost, Unsent: true}
}

// conclude fills in the result of a request that has finished, unless an answer has done so.
func (r *request) conclude(result *Result) {
	end := r.Ending
	switch end.Outcome {
	case machine.WithAnswer:
		return
	case machine.AsAccepted:
		*result = r.result(Accepted)
		return
	}
	*result = r.result(Unknown)
	result.Refusal, result.Reason, result.RetryAfter = Refusal(end.Refusal), r.refusalText, end.RetryAfter
	if end.Refusal != r.refusal { // it was held back from a busy gateway
		result.Reason, result.HeldBack = busyText, true
	}
	switch {
	case end.Outcome == machine.AsRefused && (r.lookup || r.onlyOwn || time.Now().Before(r.notLoggedUntil)):
		result.Outcome = Refused
	case end.Outcome == machine.AsRefused:
		result.Reason += " (this request logged nothing, but an earlier one for the same spend may have)"
	case end.Outcome == machine.AsSentBefore:
		result.Reason = "an earlier request may have got through, and this one was refused: " + result.Reason
	case end.Refusal == 0:
		result.Reason, result.Err = r.why, r.wrong
	default:
		result.Reason, result.Err = "an earlier try may have got through, and the last was refused: "+result.Reason, r.wrong
	}
}

func (r *request) result(outcome Outcome) Result {
	return Result{Outcome: outcome, StateID: r.id, Shard: r.shard, Position: r.position, Deadline: r.deadline}
}

// printable returns a copy of a gateway's text that is safe to show on a terminal.
func printable(text string) string {
	return strings.Clone(strings.Map(func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return ' '
	}, text[:min(len(text), maxReasonBytes)]))
}
