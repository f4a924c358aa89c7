package datagram

import (
	"encoding/binary"
	"math"
	"time"
)

// TurnPath takes a Knock in hex, in the query's field "knock", and answers with the bytes of a Turn.
// It is for clients that cannot send datagrams.
const TurnPath = "/turn"

// Ticket is a place in a gateway's line, which only that gateway can read. It travels where a cookie does. Zeros are none.
type Ticket = Cookie

// Call is what a Turn tells its phone to do.
type Call uint8

// The calls.
const (
	ComeBack Call = iota + 1 // knock again after the wait, with the ticket
	ComeIn                   // send the spend after the wait, and show the ticket
	GiveUp                   // the line is longer than the phone will wait
)

const (
	millisSize    = 4
	knockBodySize = millisSize
	turnBodySize  = 1 + 2*millisSize
)

// NewKnock asks for a turn, for a phone that will wait so much longer. ticket is that of its last Turn, if any.
func NewKnock(id ID, ticket Ticket, patience time.Duration) []byte {
	return Message{Kind: Knock, ID: id, Cookie: ticket, Body: appendMillis(nil, patience)}.Append(nil)
}

// Patience returns how much longer a Knock's phone will wait.
func (m Message) Patience() time.Duration { return readMillis(m.Body) }

// Summons is what a Turn says.
type Summons struct {
	Call   Call
	Ticket Ticket
	// Wait is how long until the phone should act, and Expected how long until it is likely to be let in.
	Wait, Expected time.Duration
}

// Message returns the Turn. Its body is appended to scratch.
func (s Summons) Message(id ID, scratch []byte) Message {
	return Message{Kind: Turn, ID: id, Cookie: s.Ticket, Body: appendMillis(appendMillis(append(scratch, byte(s.Call)), s.Wait), s.Expected)}
}

// Summons reads a Turn.
func (m Message) Summons() Summons {
	return Summons{Call(m.Body[0]), m.Cookie, readMillis(m.Body[1:]), readMillis(m.Body[1+millisSize:])}
}

// SetLine tells the phone that gets a Busy how long a turn is likely to take. The wait is never sent as zero.
func (m *Message) SetLine(expected time.Duration) {
	appendMillis(m.Cookie[1:1], max(expected, time.Millisecond))
}

// Line returns that wait, or zero if the Busy's gateway gives no turns.
func (m Message) Line() time.Duration { return readMillis(m.Cookie[1:]) }

func appendMillis(dst []byte, d time.Duration) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)))
}

func readMillis(b []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint32(b)) * time.Millisecond
}
