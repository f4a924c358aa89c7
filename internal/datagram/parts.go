package datagram

import "bytes"

const (
	// MaxParts holds the largest proof that a tree can have, with its checkpoint.
	MaxParts = 16
	// answerOverhead is all of an Answer but its piece. A Key has no more.
	answerOverhead = cookieOffset + numberSize + 2 + tagSize
	maxPiece       = MaxSize - answerOverhead
)

// Part is one datagram's share of an announcement or of a final answer.
type Part struct {
	Index, Count uint8 // both zero in a notice
	Piece        []byte
}

// Split appends whole as one part, if that makes a datagram of at most room bytes, and
// otherwise as two or more that cross any path. It appends none if MaxParts cannot hold it.
func Split(parts []Part, whole []byte, room int) []Part {
	count := max(2, (len(whole)+maxPiece-1)/maxPiece)
	if len(whole)+answerOverhead <= room {
		count = 1
	}
	if count > MaxParts {
		return parts
	}
	for i := range count {
		parts = append(parts, Part{uint8(i), uint8(count), whole[i*len(whole)/count : (i+1)*len(whole)/count]})
	}
	return parts
}

// Append appends the binary form.
func (p Part) Append(dst []byte) []byte { return append(append(dst, p.Index, p.Count), p.Piece...) }

// KeySize and AnswerSize are the sizes of the datagrams that would hold p.
func (p Part) KeySize() int    { return HeaderSize + expectSize + 2 + len(p.Piece) }
func (p Part) AnswerSize() int { return answerOverhead + len(p.Piece) }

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
	if p.Count == 1 {
		*have = nil
		return p.Piece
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
