package datagram

import "bytes"

const (
	// MaxParts holds the largest proof that a tree can have, with its checkpoint.
	MaxParts = 16
	// maxPiece fills an Answer.
	maxPiece = MaxSize - HeaderSize - 2 - tagSize
)

// Part is one datagram's share of an announcement or of a final answer.
type Part struct {
	Index, Count uint8 // both zero in a notice
	Piece        []byte
}

// Split cuts whole into at least this many even parts. It returns nil if MaxParts cannot hold it.
func Split(whole []byte, atLeast int) []Part {
	count := max(atLeast, (len(whole)+maxPiece-1)/maxPiece)
	if count > MaxParts {
		return nil
	}
	parts := make([]Part, count)
	for i := range parts {
		parts[i] = Part{uint8(i), uint8(count), whole[i*len(whole)/count : (i+1)*len(whole)/count]}
	}
	return parts
}

// Append appends the binary form.
func (p Part) Append(dst []byte) []byte { return append(append(dst, p.Index, p.Count), p.Piece...) }

// KeySize and AnswerSize are the sizes of the datagrams that would hold p.
func (p Part) KeySize() int    { return HeaderSize + 2 + len(p.Piece) }
func (p Part) AnswerSize() int { return p.KeySize() + tagSize }

// ParsePart reads the binary form. The piece is not copied.
func ParsePart(b []byte) (Part, error) {
	if len(b) < 3 || b[1] > MaxParts || b[0] >= max(b[1], 1) {
		return Part{}, errMalformed
	}
	return Part{b[0], b[1], b[2:]}, nil
}

// Pieces gathers parts, in any order and however often each comes.
type Pieces [][]byte

// Add keeps a part, and returns the whole once it has them all.
func (have *Pieces) Add(p Part) (whole []byte) {
	if p.Count == 0 {
		return nil
	}
	if len(*have) != int(p.Count) {
		*have = make(Pieces, p.Count)
	}
	(*have)[p.Index] = p.Piece
	for _, piece := range *have {
		if piece == nil {
			return nil
		}
	}
	return bytes.Join(*have, nil)
}
