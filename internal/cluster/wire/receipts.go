package wire

import (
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

// Trace asks a seat whether it has a shard's receipts for some spends. Data is those receipts, up to MaxEntrySpends.
type Trace struct {
	Tag   uint64
	Shard uint16
	Bulk
}

// Traced answers every Trace.
type Traced struct {
	Tag uint64
	// Data has an Accepted answer for each spend that was found, whose tag is its place in the Trace.
	Data []byte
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
