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
	// floor is the newest round that the client had verified when it began. Nor can one before that.
	floor uint64
	at    contact
	began time.Time
	// endBy is when its timeout ends. If it waits for the wallet's stores, that is set first, so that those waits count.
	endBy time.Time
	// entered is the write of its entry in the record, if there is one, and call names that entry.
	entered *batch
	call    uint64

	sent bool // some try has got as far as sending
	// notLoggedUntil is how long the shard's word that it is not logged holds, if the latest refusal had that.
	// notLogged is whether it still held at the end.
	notLoggedUntil time.Time
	notLogged      bool
	// lapsedIn is the round of the expiry that it is Confirming.
	lapsedIn *round
	// suspected is set from CheckRounds until the next try is sent.
	suspected bool
	// The first acceptance. deadline is zero until then.
	shard    uint16
	position proof.Position
	deadline uint64
	// justAccepted is set from an answer that brings any acceptance until its event has been made.
	justAccepted bool

	// The latest refusal and its text, the latest other failure, and the latest answer that failed verification.
	refusal          pb.Refusal
	refusalText, why string
	wrong            error
	// unconfirmed is set once an "unspent" has come with no confirmation, which says more than a later timeout.
	unconfirmed bool
}

// clock returns the machine's time.
func (s *shared) clock() machine.Time { return time.Since(s.born) }

// start begins a request for the spend or the state that r holds. ask says how it travels.
func (r *request) start(by *route, ask *machine.Ask) {
	by.askAfterHome()
	ask.Lookup, ask.ID, ask.Payload, ask.LastRound = r.lookup, r.id, r.spend.Payload, r.spend.LastRound
	r.began, r.why, r.refusal = time.Now(), "no gateway can be reached", 0
	if !r.endBy.IsZero() {
		ask.Timeout = r.endBy.Sub(r.began)
	}
	r.Start(by.Client, r.began.Sub(by.owner.born), ask)
	r.minRound, r.floor, r.at = max(r.minRound, r.MinRound), by.owner.rounds.newest.Load(), by.owner.contactNow()
	// A mirror must be told to wait for that round. A gateway gets there to have its answer
	// confirmed, unless the network has gone back, which shows only if it answers.
	if by.owner.options.MaxAge != 0 {
		r.minRound = max(r.minRound, r.floor)
	}
}

// looksUp reports whether its tries now send a lookup.
func (r *request) looksUp() bool { return r.lookup || r.Confirming() }

// newNonce returns a nonce for a try that is about to be sent, or zero if that needs none.
func (s *shared) newNonce(r *request) (nonce proof.Nonce) {
	if s.needsNonce(r) {
		nonce = proof.NewNonce()
	}
	return nonce
}

// sending notes the action Send.
func (r *request) sending() {
	r.sent, r.suspected, r.why = true, false, "no final answer in time; send it again"
}

// judge turns an answer from g into an event. With Answered it fills in the result.
// It also returns why an answer is false, if it is.
func (s *shared) judge(r *request, g *gateway, a *pb.StreamAnswer, evidence evidence, result *Result) (machine.Event, error) {
	r.noteAcceptance(a.Acceptance)
	var err error
	switch {
	case len(a.Proof) > 0:
		if err = s.readProof(r, a, evidence, result); err == errLapsed { //nolint:errorlint // it is never wrapped
			return machine.Event{Kind: machine.Answered, Finding: machine.Lapsed}, nil
		}
	case a.Outcome == pb.Outcome_OUTCOME_EXPIRED:
		err = s.readCut(r, a.Failure.GetCut(), evidence.round, result)
	case a.Outcome == pb.Outcome_OUTCOME_ACCEPTED && r.deadline != 0:
		return machine.Event{Kind: machine.Notice}, nil
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED && s.disproves(r, Refusal(a.Failure.GetRefusal())):
		err = fmt.Errorf("the spend is refused as %v, which it is not", Refusal(a.Failure.GetRefusal()))
	case a.Outcome == pb.Outcome_OUTCOME_REFUSED && a.Failure.GetRefusal() != 0:
		return r.refused(a.Failure), nil
	case a.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		r.why = printable(a.Failure.GetMessage())
		if r.deadline != 0 && !r.Confirming() && evidence.round != nil && evidence.Round() >= r.deadline {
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

// disproves reports whether the spend itself shows a refusal to be false. These two
// tell a wallet to give the spend up, while the gateway could still have it certified.
func (s *shared) disproves(r *request, refusal Refusal) bool {
	if r.looksUp() {
		return r.Confirming() && refusal == Invalid // which the machine takes for a forgery
	}
	return refusal == Invalid && r.spend.Verify(s.network.ID) == nil || refusal == TooLate && r.spend.LastRound == 0
}

// eventDeadline returns the Deadline for the next event, which is zero unless its own answer brought an acceptance.
func (r *request) eventDeadline() (deadline uint64) {
	if r.justAccepted {
		deadline, r.justAccepted = r.deadline, false
	}
	return deadline
}

func (r *request) noteAcceptance(a *pb.Acceptance) {
	r.justAccepted = a.GetDeadline() != 0
	if a.GetDeadline() != 0 && r.deadline == 0 && !r.looksUp() {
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
	if f.Refusal < 0 || f.Refusal > pb.Refusal(TooLate) {
		r.refusal = pb.Refusal(otherRefusal)
	}
	r.notLoggedUntil = time.Time{}
	if f.NotLogged {
		r.notLoggedUntil = time.Now().Add(notLoggedFor)
	}
	busy := f.GatewayBusy && Refusal(r.refusal) == Overloaded
	return machine.Event{Kind: machine.Refused, Refusal: r.refusal, RetryAfter: retryAfter(f), NotLogged: f.NotLogged, Busy: busy}
}

// failed notes a try that may have been sent, and got no usable answer.
func (r *request) failed(kind machine.EventKind, err error) machine.Event {
	r.why, r.unconfirmed = printable(err.Error()), r.unconfirmed || errors.Is(err, errUnconfirmed)
	switch {
	case isFork(err): // the others get a moment, as they may be on the held chain
		r.wrong, kind = err, machine.Overdue
	case errors.Is(err, ErrBadAnswer) && !isFork(r.wrong):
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
// A spend that the machine calls refused is Unknown until settle has decided.
func (r *request) conclude(result *Result) {
	end := r.Ending
	switch end.Outcome {
	case machine.WithAnswer:
		result.Revived = r.Lapsed() && r.deadline != 0 && result.Round > r.deadline
		if result.Dead { // so is each of its tries, wherever that is
			r.Ending.Clean, r.Ending.Stray = true, end.Outlasted
		}
		return
	case machine.AsAccepted:
		*result = r.result(Accepted)
		return
	}
	if r.Lapsed() && r.wrong == nil {
		why := "another try of it is still unanswered"
		if r.Confirming() {
			why = "no lookup could confirm it"
		}
		*result = r.unprovenExpiry(r.lapsedIn, why)
		return
	}
	*result = r.result(Unknown)
	result.Refusal, result.Reason, result.RetryAfter = Refusal(end.Refusal), r.refusalText, end.RetryAfter
	switch end.Refusal {
	case r.refusal:
	case pb.Refusal_REFUSAL_RATE_LIMITED:
		result.Reason = "it was still waiting for its turn under the token's rate limit"
	default: // it was held back from a busy gateway
		result.Reason, result.HeldBack = busyText, true
	}
	switch {
	case end.Outcome == machine.AsRefused && r.lookup:
		result.Outcome = Refused
	case end.Refusal == 0 && end.Outcome == machine.AsRefused:
		result.Refusal, result.Reason = Unreachable, r.why
	case end.Refusal == 0 && end.Outcome == machine.AsSentBefore:
		result.Reason = r.why
	case end.Outcome == machine.AsRefused:
		r.notLogged = time.Now().Before(r.notLoggedUntil)
	case end.Outcome == machine.AsSentBefore:
		result.Reason = "an earlier request may have got through, and this one was refused: " + result.Reason
	case isFork(r.wrong):
		result.Reason, result.Err = r.wrong.Error(), r.wrong
	case end.Refusal == 0 && r.unconfirmed && r.wrong == nil:
		result.Reason = errUnconfirmed.Error()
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
func printable(text string) string { return printableUpTo(text, maxReasonBytes) }

func printableUpTo(text string, longest int) string {
	return strings.Clone(strings.Map(func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return ' '
	}, text[:min(len(text), longest)]))
}
