package promises

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Lookups go over the Exchange stream, in Connect's framing: a flag byte, a
// four-byte length, and a protobuf message. These are the field numbers.
const (
	batchItems = 1

	requestTag      = 1
	requestStateID  = 3
	requestMinRound = 4

	answerTag        = 1
	answerAsOf       = 3
	answerCheckpoint = 4
	answerProof      = 5
	answerFailure    = 7

	varintType = 0
	bytesType  = 2
)

// Lookup implements Source. It asks again for those that got no proof.
func (g *Gateways) Lookup(ctx context.Context, ids []Hash, minRound uint64) ([]Answer, error) {
	answers := make([]Answer, len(ids))
	return answers, g.retry(ctx, func(ctx context.Context, url string) error {
		var message []byte
		asked := 0
		for i, id := range ids {
			if answers[i].Proof == nil {
				item := appendBytes(appendNumber(nil, requestTag, uint64(i)), requestStateID, id[:])
				message, asked = appendBytes(message, batchItems, appendNumber(item, requestMinRound, minRound)), asked+1
			}
		}
		body, sender := io.Pipe()
		defer sender.Close()
		go func() { // a failure shows in the response
			_, _ = sender.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
		}()
		response, err := g.post(ctx, url+"Exchange", "application/connect+proto", body)
		if err != nil {
			return err
		}
		defer response.Close()
		return readAnswers(response, answers, asked)
	})
}

func readAnswers(stream io.Reader, answers []Answer, asked int) (failure error) {
	checkpoints := map[uint64][]byte{}
	for asked > 0 {
		items, err := readFrame(stream)
		if err != nil {
			return err
		}
		for _, item := range items {
			fields, err := parseMessage(item.bytes)
			if err != nil {
				return err
			}
			var a [answerFailure + 1]field
			for _, f := range fields {
				if f.number < uint64(len(a)) {
					a[f.number] = f
				}
			}
			if a[answerCheckpoint].bytes != nil {
				checkpoints[a[answerAsOf].value] = a[answerCheckpoint].bytes
			}
			if tag := a[answerTag].value; tag < uint64(len(answers)) && a[answerProof].bytes != nil {
				answers[tag] = Answer{a[answerProof].bytes, checkpoints[a[answerAsOf].value]}
			} else {
				failure = fmt.Errorf("a lookup got no proof: %q", a[answerFailure].bytes)
			}
			asked--
		}
	}
	return failure
}

func readFrame(stream io.Reader) ([]field, error) {
	var head [5]byte
	if _, err := io.ReadFull(stream, head[:]); err != nil {
		return nil, err
	}
	message := make([]byte, min(binary.BigEndian.Uint32(head[1:]), maxReplyBytes))
	if _, err := io.ReadFull(stream, message); err != nil {
		return nil, err
	}
	if head[0] != 0 {
		return nil, fmt.Errorf("the stream ended: %q", message)
	}
	return parseMessage(message)
}

func appendNumber(dst []byte, number, value uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, number<<3|varintType), value)
}

func appendBytes(dst []byte, number uint64, b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, number<<3|bytesType), uint64(len(b))), b...)
}

type field struct {
	number, value uint64
	bytes         []byte
}

var errBadMessage = errors.New("a message on the stream is malformed")

// parseMessage reads the two wire types that the answers use.
func parseMessage(b []byte) (fields []field, _ error) {
	for len(b) > 0 {
		key, n := binary.Uvarint(b)
		if n <= 0 {
			return nil, errBadMessage
		}
		value, m := binary.Uvarint(b[n:])
		if m <= 0 {
			return nil, errBadMessage
		}
		f := field{number: key >> 3, value: value}
		b = b[n+m:]
		if key&7 == bytesType && value <= uint64(len(b)) {
			f.bytes, b = b[:value], b[value:]
		} else if key&7 != varintType {
			return nil, errBadMessage
		}
		fields = append(fields, f)
	}
	return fields, nil
}
