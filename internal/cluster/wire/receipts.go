package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Receipts]()
	Register[Saved]()
	Register[Trace]()
	Register[Traced]()
}

// These let a gateway learn that a spend was accepted by way of another, while its shard is down.

// Receipts goes from a leader to every seat, for spends that it is about to accept. Their entries are marked, and their
// witnesses stored, so three seats' word of a receipt is as good as an acceptance. Data is read with ReceiptsIn.
type Receipts struct {
	Deposit uint64 // names the message
	Bulk
}

// Round is the latest in which any of them was logged.
func (m *Receipts) Round() (round uint64) {
	for entry := range ReceiptsIn(m.Data) {
		round = max(round, LoggedIn(entry.Deadline))
	}
	return round
}

// Saved answers Receipts once they are synced.
type Saved struct{ Deposit uint64 }

// Trace asks a seat whether it has receipts for some spends that are now a shard's, though the one that it
// split from may have accepted them. Data is those receipts, up to MaxEntrySpends.
type Trace struct {
	Tag   uint64
	Shard uint16
	Bulk
}

// Traced answers every Trace.
type Traced struct {
	Tag  uint64
	Data []byte // is read with FoundIn
}

// Found is the latest receipt of one of a Trace's spends.
type Found struct {
	Place    int    // in the Trace
	Shard    uint16 // that accepted it
	Position proof.Position
	Deadline uint64
}

// Follows reports whether a spend was accepted as f after it was as other. It has a second entry only once its first has expired.
func (f Found) Follows(other Found) bool {
	return cmp.Or(cmp.Compare(f.Deadline, other.Deadline), cmp.Compare(f.Shard, other.Shard), cmp.Compare(f.Position.Index, other.Position.Index)) > 0
}

const shardTagShift = 32

// Append appends it to the Data of a Traced.
func (f Found) Append(dst []byte) []byte {
	return AppendAnswer(dst, uint64(f.Shard)<<shardTagShift|uint64(f.Place), Accepted, AcceptedBody(f.Position, f.Deadline))
}

// FoundIn returns the first few records of data, as far as they are well formed.
func FoundIn(data []byte, most int) (all []Found) {
	for len(all) < most {
		a, rest, err := NextAnswer(data)
		position, deadline, malformed := ParseAccepted(a.Body)
		if err != nil || malformed != nil {
			break
		}
		all, data = append(all, Found{int(uint16(a.Tag)), uint16(a.Tag >> shardTagShift), position, deadline}), rest
	}
	return all
}

// ReceiptSize is enough that nobody can find a second spend with another's receipt. An owner
// who makes two of its own collide can only have itself told *accepted* of the wrong one.
const ReceiptSize = 16

// Receipt stands for a spend's binary form. It covers the signature, so a forgery has none.
type Receipt [ReceiptSize]byte

// ReceiptOf returns a spend's.
func ReceiptOf(spend []byte) Receipt {
	digest := sha256.Sum256(spend)
	return Receipt(digest[:])
}

// EachReceipt yields the whole receipts of data, each with its place.
func EachReceipt(data []byte) iter.Seq2[int, Receipt] {
	return func(yield func(int, Receipt) bool) {
		for i := range len(data) / ReceiptSize {
			if !yield(i, Receipt(data[i*ReceiptSize:])) {
				return
			}
		}
	}
}

// EntryReceipts is the receipts of some spends that share a place in the log.
type EntryReceipts struct {
	Position proof.Position
	Deadline uint64
	Data     []byte
}

const entryReceiptsHead = 3*8 + 4

// Append appends them to the Data of a Receipts.
func (e EntryReceipts) Append(dst []byte) []byte {
	for _, number := range [...]uint64{e.Position.Term, e.Position.Index, e.Deadline} {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(e.Data))), e.Data...)
}

// ReceiptsIn yields the whole records of data.
func ReceiptsIn(data []byte) iter.Seq[EntryReceipts] {
	return func(yield func(EntryReceipts) bool) {
		for rest := data; len(rest) >= entryReceiptsHead; {
			number := func(i int) uint64 { return binary.BigEndian.Uint64(rest[8*i:]) }
			end := entryReceiptsHead + int64(binary.BigEndian.Uint32(rest[3*8:]))
			if end > int64(len(rest)) || !yield(EntryReceipts{proof.Position{Term: number(0), Index: number(1)}, number(2), rest[entryReceiptsHead:end:end]}) {
				return
			}
			rest = rest[end:]
		}
	}
}
