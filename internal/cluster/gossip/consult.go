package gossip

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// maxAnswers is more than an honest node has waiting. Each may cost the operator
// signature checks, so a liar must not be able to fill a reply with them.
const maxAnswers = 64

// Consult hands a node's logic a message from the operator. It returns what the
// logic has sent the operator since the last call, having given it a moment to
// answer. Nothing in that has been verified. A node takes one call at a time.
func Consult(ctx context.Context, t *transport.Transport, peer roster.Node, question any) ([]any, error) {
	head, _, err := wire.Encode(question)
	if err != nil {
		return nil, err
	}
	data, err := t.Fetch(ctx, peer, head)
	if err != nil {
		return nil, fmt.Errorf("ask %s: %w", peer.Name, err)
	}
	answers, err := decodeAnswers(peer.Role, data)
	if err != nil {
		return nil, fmt.Errorf("reply of %s: %w", peer.Name, err)
	}
	return answers, nil
}

// decodeAnswers returns the newest answers in a reply.
func decodeAnswers(from roster.Role, data []byte) ([]any, error) {
	var heads [][]byte
	err := wire.Unmarshal(from, data, &heads)
	heads = heads[max(0, len(heads)-maxAnswers):]
	answers := make([]any, len(heads))
	for i := 0; i < len(heads) && err == nil; i++ {
		answers[i], err = wire.Decode(from, heads[i], nil)
	}
	return answers, err
}

// Question returns the message in a request that came from Consult. A chain
// is a CBOR map, and so never reads as one.
func Question(from roster.Node, request []byte) (question any, ok bool) {
	if from.Role != roster.Operator {
		return nil, false
	}
	question, err := wire.Decode(from.Role, request, nil)
	return question, err == nil
}

// EncodeAnswers returns the reply to a Consult.
func EncodeAnswers(answers []any) []byte {
	var heads [][]byte
	for _, m := range answers {
		if head, _, err := wire.Encode(m); err == nil { // one over the bound is lost, as it would be if it were sent
			heads = append(heads, head)
		}
	}
	data, _ := cbor.Marshal(heads) // cannot fail
	return data
}
