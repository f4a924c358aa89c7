package genesis

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A share file is a sequence of disk records, with big-endian numbers:
//
//	header: magic, version u8, first subtree u8, last subtree u8, 256 leaf counts u64
//	blocks: the number of its first leaf u64, then (ID, payload) pairs
//
// Leaves are in strict ID order. Each subtree starts a new block, and all its
// blocks but the last are full, so the counts give every offset.
const (
	shareMagic   = "keelstone genesis share\n"
	shareVersion = 1
	headerSize   = len(shareMagic) + 3 + 256*8
	pairSize     = 2 * len(proof.Hash{})
	blockLeaves  = 4096
	blockPrefix  = 8

	maxSubtreeLeaves = 1 << 40
)

// Share is an open share file: a Source for a range of subtrees.
type Share struct {
	name        string
	file        io.ReaderAt
	close       func() error
	first, last uint8
	// Where each subtree starts, in leaves and in bytes. The last is the end.
	starts  [257]uint64
	offsets [257]int64
}

// OpenShare opens a share file. Damage, here or in Scan, matches disk.ErrCorrupt.
func OpenShare(path string) (*Share, error) {
	f, err := sudo.Open(path)
	if err != nil {
		return nil, err
	}
	s := &Share{name: path, file: f, close: f.Close}
	if err := s.readHeader(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return s, nil
}

func (s *Share) damaged() error {
	return fmt.Errorf("%s is not an intact genesis share; copy it again from the folder that init wrote: %w", s.name, disk.ErrCorrupt)
}

// readRecord reads a record whose payload must have the given size.
func (s *Share) readRecord(offset int64, size int) ([]byte, error) {
	payload, err := disk.ReadRecordAt(s.file, offset, size)
	tooShort := err == nil && len(payload) != size
	if tooShort || errors.Is(err, io.EOF) || errors.Is(err, disk.ErrCorrupt) {
		return nil, s.damaged()
	}
	if disk.IsMediaError(err) { // a node takes those leaves from a peer either way, but a check cannot tell
		return nil, fmt.Errorf("%w; if that lasts, %w", err, s.damaged())
	}
	return payload, err
}

func (s *Share) readHeader() error {
	header, err := s.readRecord(0, headerSize)
	if err != nil {
		return err
	}
	header, ok := bytes.CutPrefix(header, []byte(shareMagic))
	if !ok {
		return s.damaged()
	}
	if header[0] != shareVersion {
		return fmt.Errorf("%s has the unknown format version %d: run the release that wrote it", s.name, header[0])
	}
	s.first, s.last, s.offsets[0] = header[1], header[2], int64(disk.RecordHeader+headerSize)
	for i := range 256 {
		count := binary.BigEndian.Uint64(header[3+8*i:])
		if count > maxSubtreeLeaves {
			return s.damaged()
		}
		blocks := int64(count+blockLeaves-1) / blockLeaves
		s.starts[i+1] = s.starts[i] + count
		s.offsets[i+1] = s.offsets[i] + blocks*(disk.RecordHeader+blockPrefix) + int64(count)*int64(pairSize)
	}
	return nil
}

// Range returns the subtrees that the share covers.
func (s *Share) Range() (first, last uint8) { return s.first, s.last }

// Leaves returns how many leaves it has.
func (s *Share) Leaves() uint64 { return s.starts[256] }

// Close releases the file.
func (s *Share) Close() error { return s.close() }

// Scan implements Source. A subtree outside the share's range is an error.
func (s *Share) Scan(subtree uint8, visit func([]proof.Leaf) error) error {
	if subtree < s.first || subtree > s.last {
		return fmt.Errorf("%s has subtrees %d to %d, not %d: it belongs to another shard", s.name, s.first, s.last, subtree)
	}
	var batch []proof.Leaf
	offset := s.offsets[subtree]
	for next, end := s.starts[subtree], s.starts[int(subtree)+1]; next < end; next += blockLeaves {
		block, err := s.readRecord(offset, blockPrefix+int(min(end-next, blockLeaves))*pairSize)
		if err != nil {
			return err
		}
		offset += int64(disk.RecordHeader + len(block))
		if binary.BigEndian.Uint64(block) != next {
			return s.damaged()
		}
		seen := len(batch)
		for pairs := block[blockPrefix:]; len(pairs) > 0; pairs = pairs[pairSize:] {
			leaf := proof.Leaf{ID: proof.Hash(pairs), Payload: proof.Hash(pairs[pairSize/2:])}
			if leaf.ID[0] != subtree || len(batch) > 0 && compareIDs(&batch[len(batch)-1], &leaf) >= 0 {
				return s.damaged()
			}
			batch = append(batch, leaf)
		}
		if err := visit(batch[seen:]); err != nil {
			return err
		}
		batch = append(batch[:0], batch[len(batch)-1]) // to check the next block's order
	}
	return nil
}

func compareIDs(a, b *proof.Leaf) int { return bytes.Compare(a.ID[:], b.ID[:]) }

// WriteShare atomically writes a source's subtrees first to last to a share file.
func WriteShare(path string, source Source, first, last uint8) error {
	_, err := writeShare(path, first, last, func(add func(*proof.Leaf) error) error {
		for subtree := int(first); subtree <= int(last); subtree++ {
			if err := source.Scan(uint8(subtree), func(leaves []proof.Leaf) error {
				for i := range leaves {
					if err := add(&leaves[i]); err != nil {
						return err
					}
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// writeShare stores the leaves that produce adds, in ID order, and counts them.
func writeShare(path string, first, last uint8, produce func(add func(*proof.Leaf) error) error) (uint64, error) {
	w := shareWriter{offset: int64(disk.RecordHeader + headerSize)}
	err := disk.Replace(disk.OS(filepath.Dir(path)), filepath.Base(path), func(f disk.File) error {
		w.file = f
		if err := produce(w.add); err != nil {
			return err
		}
		return w.finish(first, last)
	})
	return w.leaves, err
}

type shareWriter struct {
	file          io.WriterAt
	offset        int64
	counts        [256]uint64
	leaves        uint64
	subtree       uint8 // of the block
	block, record []byte
}

func (w *shareWriter) add(leaf *proof.Leaf) error {
	if w.leaves == MaxLeaves {
		return fmt.Errorf("a network holds at most %d leaves", w.leaves)
	}
	if leaf.ID[0] != w.subtree || len(w.block) == blockPrefix+blockLeaves*pairSize {
		if err := w.flush(); err != nil {
			return err
		}
	}
	if len(w.block) == 0 {
		w.block, w.subtree = binary.BigEndian.AppendUint64(w.block, w.leaves), leaf.ID[0]
	}
	w.block = append(append(w.block, leaf.ID[:]...), leaf.Payload[:]...)
	w.counts[w.subtree]++
	w.leaves++
	return nil
}

func (w *shareWriter) flush() error {
	if len(w.block) == 0 {
		return nil
	}
	w.record, w.block = disk.AppendRecord(w.record[:0], w.block), w.block[:0]
	n, err := w.file.WriteAt(w.record, w.offset)
	w.offset += int64(n)
	return err
}

func (w *shareWriter) finish(first, last uint8) error {
	if err := w.flush(); err != nil {
		return err
	}
	header := append([]byte(shareMagic), shareVersion, first, last)
	for _, count := range w.counts {
		header = binary.BigEndian.AppendUint64(header, count)
	}
	_, err := w.file.WriteAt(disk.AppendRecord(nil, header), 0)
	return err
}
