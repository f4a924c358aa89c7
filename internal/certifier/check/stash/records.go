package stash

import (
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// A part is three checksummed records: a partHead, its leaves without their round, and its witness as it came.
// A start reads only the first two. Receipts are one record, with the Data of their message.
const (
	headVersion = 1
	leafSize    = 2 * proof.HashSize
	headSize    = 128 // about
	printSize   = 8
	maxRecord   = wire.MaxBulk
)

var writtenBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "keelstone_certifier_kept_evidence_bytes_total", Help: "Witnesses and receipts written to data/stash, against a shard's death.",
})

type partHead struct {
	carry.Head
	WitnessSize int
	// Absences says that the witness is an earlier release's absence proofs. The leaves then have only their IDs.
	Absences bool `cbor:",omitempty"`
}

func partRecord(files disk.FS, head carry.Head, body carry.Body) record {
	h, witness := partHead{Head: head, Absences: body.Absences != nil}, body.Witness
	if h.Absences {
		witness = body.Absences
	}
	h.WitnessSize = len(witness)
	return record{
		round: head.Slice.Round, size: int64(headSize + len(body.Leaves)*leafSize + len(witness)), memory: partMemory(len(body.Leaves)),
		write: func(data []byte, name string, offset int64) ([]byte, func(*file)) {
			data = disk.AppendRecord(data, wire.Pack(headVersion, h))
			buffer := leafBuffers.Get()
			defer leafBuffers.Put(buffer)
			leaves := (*buffer)[:0]
			for i := range body.Leaves {
				leaves = append(append(leaves, body.Leaves[i].ID[:]...), body.Leaves[i].Payload[:]...)
			}
			*buffer = leaves
			part := storedPart(files, name, offset+int64(len(data)), h, leaves)
			return disk.AppendRecord(disk.AppendRecord(data, leaves), witness), func(f *file) { f.parts = append(f.parts, part) }
		},
	}
}

var leafBuffers spare.List[[]byte]

func partMemory(leaves int) int64 { return int64(recordMemory + leaves*printSize) }

// storedPart is for a part whose leaves lie at an offset.
func storedPart(files disk.FS, name string, offset int64, h partHead, leaves []byte) carry.Part {
	part := carry.Part{Head: h.Head, States: make([]carry.Print, 0, len(leaves)/leafSize), Size: len(leaves) + h.WitnessSize}
	for ; len(leaves) >= leafSize; leaves = leaves[leafSize:] {
		part.States = append(part.States, carry.PrintOf((*proof.Hash)(leaves)))
	}
	size := part.Size + 2*disk.RecordHeader
	part.Read = func() carry.Body {
		body, _ := readBody(files, name, offset, size, h) // other seats have it too
		return body
	}
	return part
}

func readBody(files disk.FS, name string, offset int64, size int, h partHead) (body carry.Body, err error) {
	f, err := files.Open(name)
	if err != nil {
		return body, err
	}
	defer f.Close()
	data := make([]byte, size)
	if n, err := f.ReadAt(data, offset); n < size {
		return body, err
	}
	leaves, data, err := disk.ReadRecord(data)
	witness, _, failed := disk.ReadRecord(data)
	switch err = errors.Join(err, failed); {
	case err != nil:
		return body, err
	case h.Absences:
		return carry.Body{Absences: witness}, nil
	}
	body = carry.Body{Leaves: make([]proof.Leaf, 0, len(leaves)/leafSize), Witness: witness}
	for ; len(leaves) >= leafSize; leaves = leaves[leafSize:] {
		body.Leaves = append(body.Leaves, proof.Leaf{ID: proof.Hash(leaves), Payload: proof.Hash(leaves[proof.HashSize:]), Round: h.Slice.Round})
	}
	return body, nil
}

// findPart is for a job. It adds the part at an offset to what is known of a file, and returns the next offset.
func findPart(files disk.FS, from disk.File, offset int64, into *file) (int64, error) {
	var h partHead
	head, err := disk.ReadRecordAt(from, offset, maxRecord)
	if err == nil {
		err = wire.Unpack(headVersion, head, &h)
	}
	if err != nil {
		return 0, err
	}
	offset += disk.RecordHeader + int64(len(head))
	leaves, err := disk.ReadRecordAt(from, offset, maxRecord)
	if err != nil {
		return 0, err
	}
	part := storedPart(files, into.name, offset, h, leaves)
	into.parts, into.memory = append(into.parts, part), into.memory+partMemory(len(part.States))
	return offset + int64(part.Size) + 2*disk.RecordHeader, nil
}

func receiptsRecord(m *wire.Receipts) record {
	entries := slices.Collect(wire.ReceiptsIn(m.Data))
	return record{
		round: m.Round(), size: int64(disk.RecordHeader + len(m.Data)), memory: receiptsMemory(m.Data, entries),
		write: func(data []byte, _ string, _ int64) ([]byte, func(*file)) {
			return disk.AppendRecord(data, m.Data), func(f *file) { f.receipts = append(f.receipts, entries...) }
		},
	}
}

func receiptsMemory(data []byte, entries []wire.EntryReceipts) int64 {
	return int64(recordMemory + len(data) + len(entries)*recordMemory/4)
}

// findReceipts is findPart for receipts.
func findReceipts(_ disk.FS, from disk.File, offset int64, into *file) (int64, error) {
	data, err := disk.ReadRecordAt(from, offset, maxRecord)
	if err != nil {
		return 0, err
	}
	entries := slices.Collect(wire.ReceiptsIn(data))
	into.receipts, into.memory = append(into.receipts, entries...), into.memory+receiptsMemory(data, entries)
	return offset + disk.RecordHeader + int64(len(data)), nil
}
