// Package machine decides what a spend or a lookup does next. Events go in, and
// actions and one time to wake come out. It has no clock, goroutine, socket or
// randomness of its own, and it verifies nothing: its caller does all that.
//
// A request makes tries. A try goes to one gateway by one carrier. It is first
// opened, which is a Hello or a handshake and gives nothing away, and only then is
// the request sent. So tries can race to open, and a request still leaves only once.
//
//	events.go   what goes in and what comes out
//	request.go  what each event does
//	expiry.go   the lookup that confirms an expiry
//	next.go     the choice of the next try, or of the end
//	line.go     the wait for a turn, before a request or after its refusal
//	queue.go    the wait behind an earlier spend of the state, at busy gateways
//	waits.go    every wait
//	client.go   what outlives a request, with budget.go, throttle.go, pace.go and sent.go
//
// docs/reference/requests.md gives the rules, and test/vectors/requests.json their traces.
package machine

import (
	"math"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Time counts from any fixed moment in the past, on a clock that nobody can set.
type Time = time.Duration

// Never is later than any Time.
const Never = Time(math.MaxInt64)

// Carrier is what a try travels by.
type Carrier uint8

// The carriers. The last two are connections, which repeat lost packets by themselves.
const (
	Datagram Carrier = iota
	HTTPS
	Stream
)

// Ask is what a request is for.
type Ask struct {
	Lookup      bool
	ID, Payload proof.Hash
	LastRound   uint64 // of the spend, or zero
	// UntilAccepted ends a spend at its acceptance.
	UntilAccepted bool
	Carrier       Carrier
	// MayUseHTTPS lets a request that starts by Datagram change carrier.
	MayUseHTTPS bool
	Timeout     time.Duration
	// Patient begins the timeout again at each answer to another request, while this one waits for its turn on a stream.
	Patient bool
	// Called is set if Gateway has called it in from its line. It starts there, and nothing holds it back.
	Called  bool
	Gateway int
}

// EventKind is what has happened.
type EventKind uint8

// The events. The first three are about the request, and the rest about one try.
const (
	Tick   EventKind = iota // the time that Wake gave has come
	Cancel                  // the caller has given up
	Missed                  // after CheckRounds: the deadline has passed without the spend

	Ready        // the try has a connection, or a key that was kept
	Key          // its Hello has drawn a key that verifies
	Heard        // a sign of life that is none of the others
	Cookie       // a Reminder has come, or a Retry whose cookie is now in the datagram
	Notice       // the gateway has the request, and has accepted it if Deadline is set
	Part         // some of the final answer has come
	Silent       // the connection has left a probe unanswered
	Stale        // the gateway cannot open the request, or someone on the path says so
	Lost         // the socket or the connection has failed
	Inconclusive // the answer is "unknown", or does not verify
	Overdue      // it is "unknown", with a round that verifies and has reached the spend's deadline
	Refused      // a refusal that the spend itself does not disprove
	Answered     // a final answer that verifies
)

// Finding is what a final answer shows.
type Finding uint8

// The findings.
const (
	Bound    Finding = iota // the state is bound to Event.Payload
	Absent                  // it is unspent, or the spend has expired
	Pending                 // it is unspent, and a spend of it is said to be waiting
	Unproven                // the spend has expired, by the gateway's word alone
	Lapsed                  // the spend is absent from its deadline round, which a lookup must show to be current
)

// Event is one thing that has happened. Most kinds use few of the fields.
type Event struct {
	Kind EventKind
	Try  int
	// Deadline is that of an acceptance, which any answer may bring.
	Deadline uint64

	RoundTrip time.Duration // Ready, Key: zero if it is not known
	Expect    time.Duration // Notice; and Key, if the request is to draw no notice
	Unsent    bool          // Lost: no byte of the request has left

	Refusal    pb.Refusal    // Refused
	RetryAfter time.Duration // Refused, Inconclusive
	Busy       bool          // Refused: by the gateway itself, and not by a shard
	NotLogged  bool          // Refused: with the shard's word that the spend is neither logged nor certified
	HTTPSRoom  bool          // Refused, with Busy: only its datagram socket is flooded

	Finding Finding    // Answered
	Payload proof.Hash // Answered
}

// ActionKind is what the caller must do.
type ActionKind uint8

// The actions.
const (
	// Open starts a try. A request's first may use a kept key, and the others send a Hello.
	Open ActionKind = iota
	// Send sends the request on a try that is ready, or a lookup of its state if it is Confirming.
	Send
	// Repeat sends the try's last datagram again.
	Repeat
	// Close ends a try. Its number may be used again, so no more of its events may be passed on.
	Close
	// CheckRounds asks Gateway for its newest round, to see whether the spend has missed its deadline.
	CheckRounds
	// Finish is the last action. Request.Ending says how the request ended.
	Finish
)

// Action is one thing to do.
type Action struct {
	Kind    ActionKind
	Carrier Carrier // Open
	Try     int
	Gateway int // Open, CheckRounds: a place in the client's order of gateways
}

// Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	Unfinished   Outcome = iota
	WithAnswer           // the last event has the result
	AsAccepted           // only with Ask.UntilAccepted
	AsRefused            // nothing that this client sent was logged, by the gateways' word. With no Refusal, it sent nothing
	AsUnknown            // a spend may have been logged
	AsSentBefore         // unknown too: this request was refused, but another may have been logged
)

// Ending is an outcome, and the refusal that stood at the end, if any.
type Ending struct {
	Outcome    Outcome
	Refusal    pb.Refusal
	RetryAfter time.Duration
	// Clean says that nothing which this request sent can be certified: each send was refused or has expired, or there was none.
	Clean bool
	// Stray says that a try is unaccounted for, and may yet get the spend logged. After an expiry, it covers the client's other requests too.
	Stray bool
	// Outlasted says, after an expiry, that another of the client's requests may get the state spent after this one's last round.
	Outlasted bool
}
