package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
	"unicode"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Bounds on the wait between tries, whatever a gateway asks for.
const (
	minRetryWait = 100 * time.Millisecond
	maxRetryWait = 2 * time.Second
)

// maxReasonBytes bounds the text taken from a gateway.
const maxReasonBytes = 300

// request is one spend or lookup, across all its tries. Single calls and
// streams share it, and so judge answers by the same rules.
type request struct {
	streamed bool
	lookup   bool
	spend    proof.SignedSpend
	id       proof.Hash
	minRound uint64 // no earlier round can show the state unspent, or the spend expired
	began    time.Time
	giveUp   time.Time

	// maybeLogged is set once a try has ended without the gateway's word that it logged nothing.
	maybeLogged bool
	// The first acceptance. deadline is zero until then.
	shard    uint16
	position proof.Position
	deadline uint64

	// The latest failure, and the latest answer that failed verification.
	refusal    Refusal
	reason     string
	retryAfter time.Duration
	wrong      error
	// busy is set while the latest failure is a busy gateway's refusal. busyAnswers counts those that were sent.
	busy        bool
	busyAnswers uint8
}

// verdict says what to do after an answer.
type verdict uint8

const (
	retry   verdict = iota // the try is over; make another
	interim                // accepted; the result is filled in, and another will follow
	final                  // the result is filled in
)

// answered reports whether a try got what the caller asked for, rather than a refusal or nothing.
func answered(v verdict, result *Result) bool {
	return v != retry && result.Outcome != Refused && (result.Outcome != Unknown || result.Unproven)
}

// judge takes one answer from g. evidence is the verified round that it refers to, if any.
func (s *shared) judge(r *request, g *gateway, a *pb.StreamAnswer, evidence *round, result *Result) verdict {
	r.noteAcceptance(a.Acceptance)
	r.busy = false
	var err error
	switch {
	case len(a.Proof) > 0:
		err = s.readProof(r, a, evidence, result)
	case a.Outcome == pb.Outcome_OUTCOME_EXPIRED:
		err = s.readCut(r, a.Failure.GetCut(), evidence, result)
	case a.Outcome == pb.Outcome_OUTCOME_ACCEPTED && r.deadline != 0:
		*result = r.result(Accepted)
		return interim
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED && s.disproves(r, Refusal(a.Failure.GetRefusal())):
		err = fmt.Errorf("the spend is refused as %v, which it is not", Refusal(a.Failure.GetRefusal()))
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED:
		v := s.judgeRefusal(r, a.Failure, result)
		if r.busy {
			r.busyAnswers = min(r.busyAnswers+1, maxBusyAnswers)
			g.throttle.noteBusy(r)
		}
		return v
	case a.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		r.noteFailure(a.Failure)
		r.refusal, r.maybeLogged = 0, true
		return retry
	default:
		err = fmt.Errorf("%v comes without its evidence", a.Outcome)
	}
	if err == nil {
		return final
	}
	if !errors.Is(err, proof.ErrStale) {
		err = s.badAnswer(g, err)
	}
	r.lost(err)
	return retry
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
	case evidence.checkpoint.Time < r.began.UnixMilli() && !r.spend.Dead(answer):
		// The spend may have been sent before, and certified just after that round.
		*result = r.unprovenExpiry(evidence, "its proof is dated before this request")
		return nil
	default:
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
	r.maybeLogged = true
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

func (s *shared) judgeRefusal(r *request, f *pb.Failure, result *Result) verdict {
	r.noteFailure(f)
	return s.afterRefusal(r, result)
}

// afterRefusal says whether the latest refusal ends the request.
func (s *shared) afterRefusal(r *request, result *Result) verdict {
	inDoubt := r.maybeLogged && !r.lookup
	if inDoubt && r.refusal == Invalid {
		r.maybeLogged, inDoubt = false, false // judge has checked that it is forged, so no shard logs it
	}
	busy := r.refusal == Overloaded || r.refusal == RateLimited
	waitsOut := r.refusal == NoQuorum || (busy && s.options.RetryOverloaded)
	if waitsOut || inDoubt {
		return retry
	}
	*result = r.standing()
	return final
}

func (r *request) noteAcceptance(a *pb.Acceptance) {
	if a.GetDeadline() != 0 && r.deadline == 0 && !r.lookup {
		r.shard, r.position, r.deadline = uint16(a.Shard), proof.Position{Term: a.Term, Index: a.Index}, a.Deadline
		r.maybeLogged = true
	}
}

func (r *request) noteFailure(f *pb.Failure) {
	r.refusal, r.reason = Refusal(f.GetRefusal()), printable(f.GetMessage())
	r.busy = f.GetGatewayBusy() && r.refusal == Overloaded
	r.retryAfter = time.Duration(f.GetRetryAfterMs()) * time.Millisecond
}

// lost notes a try that was sent, and got no usable answer.
func (r *request) lost(err error) {
	r.maybeLogged, r.refusal, r.reason, r.retryAfter = true, 0, printable(err.Error()), 0
	r.busy = false
	if errors.Is(err, ErrBadAnswer) {
		r.wrong = err
	}
}

// absorb takes in what a copy of r learnt from tries made at the same time.
func (r *request) absorb(other *request) {
	r.maybeLogged = r.maybeLogged || other.maybeLogged
	if r.deadline == 0 {
		r.shard, r.position, r.deadline = other.shard, other.position, other.deadline
	}
	if r.refusal == 0 && other.refusal != 0 {
		r.refusal, r.reason, r.retryAfter = other.refusal, other.reason, other.retryAfter
	}
	if r.wrong == nil {
		r.wrong = other.wrong
	}
}

// unsent notes a try that never left. An earlier refusal still stands.
func (r *request) unsent(err error) {
	if r.refusal == 0 {
		r.reason = "no gateway can be reached: " + printable(err.Error())
	}
}

// standing returns the outcome that stands if no further try is made.
func (r *request) standing() Result {
	result := r.result(Unknown)
	result.Reason, result.RetryAfter = r.reason, r.retryAfter
	if r.refusal != 0 && (r.lookup || !r.maybeLogged) {
		result.Outcome, result.Refusal = Refused, r.refusal
		return result
	}
	result.Err = r.wrong
	if r.refusal != 0 {
		result.Reason = "an earlier try may have got through, and the last was refused: " + r.reason
	}
	return result
}

func (r *request) result(outcome Outcome) Result {
	return Result{Outcome: outcome, StateID: r.id, Shard: r.shard, Position: r.position, Deadline: r.deadline}
}

// nextTry returns when to try again, with jitter. It returns false if that try
// would be cut off by the timeout, which would turn a refusal into Unknown.
func (s *shared) nextTry(r *request, now time.Time) (time.Time, bool) {
	wait := min(max(r.retryAfter, minRetryWait), maxRetryWait)
	at := now.Add(wait + rand.N(wait/4))
	return at, at.Add(min(time.Second, s.options.Timeout/8)).Before(r.giveUp)
}

// tryTimeout is how long a single call waits for one gateway before it tries the next.
func (s *shared) tryTimeout() time.Duration { return 4*time.Second + 2*s.network.RoundLength }

// printable returns a copy of a gateway's text that is safe to show on a terminal.
func printable(text string) string {
	return strings.Clone(strings.Map(func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return ' '
	}, text[:min(len(text), maxReasonBytes)]))
}
