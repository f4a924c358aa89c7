// Package wire defines what nodes send each other.
//
// A message is a Go struct. messages.go lists each with its kind, its lane and the
// roles that may send it. It travels as a head (version, kind, CBOR body) and,
// if it embeds Bulk, raw bytes that no encoder copies.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Bounds on one message.
const (
	MaxHead = 4 << 20
	MaxBulk = 128 << 20
)

// Lane names one of the connections between two nodes. Order is kept only
// within a lane.
type Lane uint8

// The lanes.
const (
	Control    Lane = iota // small and urgent: votes, marks, certificates
	Data                   // a steady flow: spends, log entries, answers
	Burst                  // a round's witness
	Background             // copies, audits, old rounds
	Lanes                  // how many there are
)

// Bulk is embedded by messages that carry raw bytes.
type Bulk struct {
	Data []byte `cbor:"-"`
	// Sent, if set, lets the sender reuse Data and gauge the link. The transport
	// calls it, from any goroutine, once the message is written or dropped.
	Sent func() `cbor:"-"`
	// Stale, if set, reports that the message is of no more use. The transport asks,
	// from any goroutine, while the message waits in its queue, and then drops it.
	Stale func() bool `cbor:"-"`
	// Urgent sends a small message on the control lane, past the others of its kind.
	Urgent bool `cbor:"-"`
}

func (b *Bulk) bulk() *Bulk { return b }

type bulky interface{ bulk() *Bulk }

// SentOf returns what to call once m is written or dropped, or nil.
func SentOf(m any) func() {
	if b, ok := m.(bulky); ok {
		return b.bulk().Sent
	}
	return nil
}

// StaleOf returns m's test of whether it is still worth sending, or nil.
func StaleOf(m any) func() bool {
	if b, ok := m.(bulky); ok {
		return b.bulk().Stale
	}
	return nil
}

// ErrUnknownKind marks a message that this build has no type for. Its receiver skips it.
var ErrUnknownKind = errors.New("message of an unknown kind")

type spec struct {
	listing
	typ    reflect.Type
	layout func() *layout // made at its first use, as all of them would add 3 ms to every command
	rounds [][]int        // the fields that hold certified rounds
}

var (
	byKind [256]*spec
	byType = map[reflect.Type]*spec{}
)

// Register ties *T to its line in the list of messages. It is called from init.
func Register[T any]() {
	typ := reflect.TypeFor[T]()
	i := slices.IndexFunc(messages, func(l listing) bool { return l.name == typ.String() })
	if i < 0 {
		panic(fmt.Sprintf("wire: add %v to the list in messages.go", typ))
	}
	s := &spec{messages[i], typ, sync.OnceValue(func() *layout { return layoutOfMessage(typ) }), roundFields(typ)}
	byKind[s.kind], byType[reflect.PointerTo(typ)] = s, s
}

func specOf(m any) *spec {
	s := byType[reflect.TypeOf(m)]
	if s == nil {
		panic(fmt.Sprintf("wire: %T is not a registered message", m))
	}
	return s
}

// LaneOf returns the lane that m travels on.
func LaneOf(m any) Lane {
	if b, ok := m.(bulky); ok && b.bulk().Urgent {
		return Control
	}
	return specOf(m).lane
}

// SendsOn reports whether a node of the given role has any message for lane.
func SendsOn(sender roster.Role, lane Lane) bool {
	return slices.ContainsFunc(messages, func(l listing) bool {
		return l.lane == lane && slices.Contains(l.senders, sender)
	})
}

const usualHead = 224 // bytes

// Encode returns the two parts of m. bulk is m's own slice, not a copy.
func Encode(m any) (head, bulk []byte, err error) {
	s := specOf(m)
	var ok bool
	if value := reflect.ValueOf(m); !value.IsNil() {
		head, ok = s.layout().append(append(make([]byte, 0, usualHead), Version, s.kind), value.Elem())
	}
	if !ok {
		head, err = marshalAfter(m, Version, s.kind)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("encode %T: %w", m, err)
	}
	if b, ok := m.(bulky); ok {
		bulk = b.bulk().Data
	}
	if len(head) > MaxHead || len(bulk) > MaxBulk {
		return nil, nil, fmt.Errorf("%T of %d+%d bytes is over the bound", m, len(head), len(bulk))
	}
	return head, bulk, nil
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// marshalAfter returns prefix and then v in CBOR. It copies v once, which matters as a round has 8 KB of roots.
func marshalAfter(v any, prefix ...byte) ([]byte, error) {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	buffer.Write(prefix)
	err := cbor.MarshalToBuffer(v, buffer)
	return bytes.Clone(buffer.Bytes()), err
}

// Decode returns the message that a node of the given role sent. The message
// keeps bulk, but not head.
func Decode(sender roster.Role, head, bulk []byte) (any, error) {
	if len(head) < 2 || head[0] != Version && !AnyVersion(head) {
		return nil, errors.New("message of another version")
	}
	s := byKind[head[1]]
	if s == nil {
		return nil, fmt.Errorf("%w: %d", ErrUnknownKind, head[1])
	}
	if !slices.Contains(s.senders, sender) {
		return nil, fmt.Errorf("a %v may not send %v", sender, s.typ)
	}
	value := reflect.New(s.typ)
	m := value.Interface()
	if !s.layout().readAll(head[2:], value.Elem()) {
		value.Elem().SetZero()
		if err := Unmarshal(sender, head[2:], m); err != nil {
			return nil, fmt.Errorf("decode %v: %w", s.typ, err)
		}
	}
	if b, ok := m.(bulky); ok {
		b.bulk().Data = bulk
	} else if len(bulk) > 0 {
		return nil, fmt.Errorf("%v carries no bulk", s.typ)
	}
	return m, nil
}

// Disconnected is delivered by the transport, never sent: a connection with
// the node it is "from" broke. It is a hint that speeds up failover.
type Disconnected struct{}
