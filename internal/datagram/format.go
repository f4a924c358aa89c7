// Package datagram carries one spend or lookup to a gateway, and its answer
// back, in sealed UDP datagrams. docs/reference/datagram.md specifies the protocol.
//
// This package has what both ends share, which is the messages (format.go,
// parts.go, final.go, turn.go), the gateway's signed key (announcement.go) and the sealing
// (seal.go). The phone's side is in package client, and its socket in dial.go.
package datagram

import (
	"encoding/binary"
	"errors"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// Version is the first byte of every datagram.
const Version = 2

// Sizes of whole datagrams.
const (
	// MaxSize crosses any path unfragmented. Only a final answer may be larger.
	MaxSize = 1200
	// MaxWholeSize fills an IPv4 packet on Ethernet. It holds most proofs of a tree of two billion leaves.
	MaxWholeSize = 1472
	// Amplification is how many times its own bytes an unproven address may be sent.
	Amplification = 3
	// MinAskSize is the least that a phone sends. It pays for a key with one short certificate.
	MinAskSize = 256
	// LongAskSize pays for a key with a public authority's chain, or for a usual answer.
	LongAskSize = 800
	// provenRequestSize holds a spend with a usual device token.
	provenRequestSize = 600
)

// Kind is the second byte of every datagram.
type Kind uint8

// A phone sends a Hello, a Request or a Knock, and a gateway the rest.
const (
	Hello    Kind = iota + 1 // asks for the gateway's key
	Request                  // a sealed spend or lookup
	Key                      // a part of the gateway's announcement
	Answer                   // a sealed notice, or a part of the final answer
	Retry                    // send that again, with this cookie
	Stale                    // that request is too old, or its key is: start with a Hello
	Busy                     // there is no room for the sender of that Hello
	Reminder                 // do not wait as that Key said: no Request has come, or it has been answered
	Knock                    // asks for a turn
	Turn                     // answers a Knock
)

const (
	// RemindAfter is how long after a Key that gives a wait its gateway sends a Reminder, if no Request has come.
	RemindAfter = 150 * time.Millisecond
	// QuietRoundTrip is the longest with which a Request is likely to come before that.
	QuietRoundTrip = 120 * time.Millisecond
	// Quiet, as the tag of a spend's StreamRequest, asks for no notice: the phone relies on the Key's wait and the Reminder.
	Quiet = 1
	// Prompt, as that tag, says that the phone waits only for the acceptance, so the spend should wait for no batch.
	Prompt = 2
)

// TryHTTPS, as the first byte of a Busy's cookie, says that only the gateway's UDP socket is full.
const TryHTTPS = 1

// ID is drawn at random by the phone, and repeated in every reply.
type ID [8]byte

// Cookie proves to a gateway that a phone receives at its address. Zeros are none.
type Cookie [16]byte

// KeyID is the start of a gateway's public key.
type KeyID [4]byte

// Enc is a request's one-time public key, which also tells it from all others.
type Enc = [32]byte

const (
	// HeaderSize covers the version, the kind, the ID and the cookie. An Answer has no cookie.
	HeaderSize   = cookieOffset + len(Cookie{})
	cookieOffset = 2 + len(ID{})
	tagSize      = 16
	// requestOverhead is all of a Request but its plaintext.
	requestOverhead = HeaderSize + len(KeyID{}) + len(Enc{}) + tagSize
)

var errMalformed = errors.New("malformed datagram")

// ErrTooLarge means that a request and its token do not fit in a datagram.
var ErrTooLarge = errors.New("the request is too large for a datagram")

// Message is a datagram, taken apart.
type Message struct {
	Kind   Kind
	ID     ID
	Cookie Cookie
	Body   []byte
}

// Parse reads a datagram's header and checks its size. The body is not copied.
func Parse(b []byte) (m Message, ok bool) {
	if len(b) < HeaderSize || b[0] != Version {
		return m, false
	}
	m = Message{Kind(b[1]), ID(b[2:]), Cookie(b[cookieOffset:]), b[HeaderSize:]}
	switch m.Kind {
	case Hello:
		return m, len(b) <= MaxSize
	case Request:
		return m, len(b) >= MinAskSize && len(b) <= MaxSize
	case Key:
		return m, len(m.Body) > expectSize && len(b) <= MaxSize
	case Answer:
		return Message{Kind: Answer, ID: m.ID, Body: b[cookieOffset:]}, len(b) <= MaxWholeSize
	case Retry, Stale, Busy, Reminder:
		return m, len(m.Body) == 0
	case Knock:
		return m, len(m.Body) == knockBodySize
	case Turn:
		return m, len(m.Body) == turnBodySize && Call(m.Body[0]) >= ComeBack && Call(m.Body[0]) <= GiveUp
	}
	return m, false
}

// Append appends the datagram.
func (m Message) Append(dst []byte) []byte {
	dst = append(append(dst, Version, byte(m.Kind)), m.ID[:]...)
	if m.Kind != Answer {
		dst = append(dst, m.Cookie[:]...)
	}
	return append(dst, m.Body...)
}

// KeyID names the key that a Request is sealed to.
func (m Message) KeyID() KeyID { return KeyID(m.Body) }

// Enc returns a Request's one-time key.
func (m Message) Enc() Enc { return Enc(m.Body[len(KeyID{}):]) }

// NewHello returns the shortest Hello, with no cookie. Zeros may be appended.
func NewHello(id ID) []byte {
	return Message{Kind: Hello, ID: id}.Append(make([]byte, 0, MinAskSize))[:MinAskSize]
}

// SetCookie puts a cookie in a Hello or a Request. The seal does not cover it, so
// that a request which is sent again with one is still the same request.
func SetCookie(b []byte, c Cookie) { copy(b[cookieOffset:], c[:]) }

// Contents is what a Request holds under its seal.
type Contents struct {
	// Stamp is when it was sealed, in Unix milliseconds on the gateway's clock.
	Stamp int64
	Token string
	Asked *pb.StreamRequest
	// Proven says that a cookie will go with it. That only sets its padding, and is not sent.
	Proven bool
}

// Encode pads to one of a few sizes, so that a datagram's size says next to nothing of its
// sender. A Request that will show no cookie must be long enough to pay for its answer.
func (c Contents) Encode() ([]byte, error) {
	asked, err := c.Asked.MarshalVT()
	if err != nil {
		return nil, err
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, LongAskSize), uint64(c.Stamp))
	b = appendField(appendField(b, []byte(c.Token)), asked)
	for _, size := range []int{provenRequestSize, LongAskSize, MaxSize} {
		if padding := size - requestOverhead - len(b); padding >= 0 && (c.Proven || size >= LongAskSize) {
			return append(b, make([]byte, padding)...), nil
		}
	}
	return nil, ErrTooLarge
}

// ParseContents reads what Encode wrote, and ignores the padding.
func ParseContents(b []byte) (Contents, error) {
	if len(b) < 8 {
		return Contents{}, errMalformed
	}
	token, rest, tokenOK := cutField(b[8:])
	asked, _, askedOK := cutField(rest)
	if !tokenOK || !askedOK {
		return Contents{}, errMalformed
	}
	c := Contents{Stamp: int64(binary.BigEndian.Uint64(b)), Token: string(token), Asked: new(pb.StreamRequest)}
	return c, c.Asked.UnmarshalVTUnsafe(asked)
}

// Notice tells a phone that the gateway has its request.
type Notice struct {
	// Expect is how long the phone should wait before it asks again.
	Expect time.Duration
	// Accepted is nil until the spend is accepted.
	Accepted *pb.Acceptance
}

// Part returns the notice as the part of an Answer.
func (n Notice) Part() Part {
	accepted, _ := n.Accepted.MarshalVT() // cannot fail, and is empty for nil
	return Part{Piece: append(AppendExpect(nil, n.Expect), accepted...)}
}

// ParseNotice reads the piece of a part whose Count is zero.
func ParseNotice(b []byte) (n Notice, err error) {
	if len(b) < expectSize {
		return n, errMalformed
	}
	n.Expect, b = CutExpect(b)
	if len(b) > 0 {
		n.Accepted = new(pb.Acceptance)
		err = n.Accepted.UnmarshalVTUnsafe(b)
	}
	return n, err
}

const expectSize = 2

// AppendExpect appends the wait that starts a notice, and a Key's body.
func AppendExpect(dst []byte, expect time.Duration) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(min(expect.Milliseconds(), 1<<16-1)))
}

// CutExpect reads that wait from two or more bytes.
func CutExpect(b []byte) (expect time.Duration, rest []byte) {
	return time.Duration(binary.BigEndian.Uint16(b)) * time.Millisecond, b[expectSize:]
}

// appendField appends two bytes of length, and then the field.
func appendField(dst, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, nil, false
	}
	end := 2 + int(binary.BigEndian.Uint16(b))
	if end > len(b) {
		return nil, nil, false
	}
	return b[2:end], b[end:], true
}
