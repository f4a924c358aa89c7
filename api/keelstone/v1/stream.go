// Package keelstonev1 holds the messages of keelstone.proto, and the helpers
// that let both ends of a stream encode and decode them without allocating.
package keelstonev1

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Bounds and names that both ends of a connection rely on.
const (
	// MaxRequestBytes bounds every message that a gateway reads.
	MaxRequestBytes = 64 << 10
	// MaxStreamBytes bounds an ExchangeResponse.
	MaxStreamBytes = 64 << 10
	// KeptCheckpoints is how many of the checkpoints last sent on a stream a client must remember.
	KeptCheckpoints = 4
	// KeptConfirmations is the same for confirmations.
	KeptConfirmations = 4
	// HeldHashSize is the length of each hash in a held_hash. It is the gateway's word, so it need tell rounds apart only by chance.
	HeldHashSize = 4
	// MaxHeldHashes bounds the hashes in one held_hash.
	MaxHeldHashes = 32
	// Subprotocol names Exchange over a WebSocket.
	Subprotocol = "keelstone.v1"
	// TokenSubprotocol, followed by an access token, stands in for the
	// Authorization header, which a browser cannot set on a WebSocket.
	TokenSubprotocol = "keelstone.token."
)

// itemsField is the number of the one field of ExchangeRequest and ExchangeResponse.
const itemsField = 1

// Batch is an encoded ExchangeRequest or ExchangeResponse. Codec passes it through unchanged.
type Batch []byte

// Append adds a StreamRequest or StreamAnswer.
func (b Batch) Append(item fastMessage) Batch {
	b, room := b.extend(item.SizeVT())
	_, _ = item.MarshalToSizedBufferVT(room) // fails only on a short buffer
	return b
}

// AppendAnswer is Append for an answer, which may then stay on its caller's stack.
func (b Batch) AppendAnswer(a *StreamAnswer) Batch {
	b, room := b.extend(a.SizeVT())
	_, _ = a.MarshalToSizedBufferVT(room)
	return b
}

// extend adds room for an item.
func (b Batch) extend(size int) (longer Batch, room []byte) {
	b = protowire.AppendVarint(protowire.AppendTag(b, itemsField, protowire.BytesType), uint64(size))
	longer = slices.Grow(b, size)[:len(b)+size]
	return longer, longer[len(b):]
}

var errMalformedBatch = errors.New("stream message is not valid protobuf")

// Next returns the first encoded item, or nil if there is none, and the rest of
// the batch. It skips fields that a later version may add.
func (b Batch) Next() (item []byte, rest Batch, err error) {
	for len(b) > 0 {
		number, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return nil, nil, errMalformedBatch
		}
		if number == itemsField && kind == protowire.BytesType {
			_, _, head := protowire.ConsumeTag(b)
			item, _ = protowire.ConsumeBytes(b[head:])
			return item, b[n:], nil
		}
		b = b[n:]
	}
	return nil, nil, nil
}
