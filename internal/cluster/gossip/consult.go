package gossip

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Consult hands a node's logic a message from the operator, and decodes into
// answer the one that the logic sends back. Nothing in that has been verified.
// A node takes one call at a time.
func Consult(ctx context.Context, t *transport.Transport, peer roster.Node, question, answer any) error {
	head, _, err := wire.Encode(question)
	if err != nil {
		return err
	}
	data, err := t.Exchange(ctx, peer, head)
	if err == nil && len(data) == 0 {
		return fmt.Errorf("%s gave no answer", peer.Name)
	}
	if err == nil {
		err = wire.Unmarshal(peer.Role, data, answer)
	}
	if err != nil {
		return fmt.Errorf("ask %s: %w", peer.Name, err)
	}
	return nil
}

// Question returns the message in a request that came from Consult. A signed
// roster is JSON, and so never reads as one.
func Question(from roster.Node, request []byte) (question any, ok bool) {
	if from.Role != roster.Operator {
		return nil, false
	}
	question, err := wire.Decode(from.Role, request, nil)
	return question, err == nil
}

// EncodeAnswer returns the logic's answer, which may be nil, as it is sent.
func EncodeAnswer(answer any) []byte {
	if answer == nil {
		return nil
	}
	data, _ := cbor.Marshal(answer) // a failure is no answer
	return data
}
