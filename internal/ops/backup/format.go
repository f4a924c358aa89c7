// Package backup writes a node's folder to one file, and brings it back.
//
// A stopped node is checked, and copied file by file. A running replica reuses
// the space in its files, so its backup is instead its certified rounds and its
// leaves up to one of them, each subtree compared with its certified root on
// the way. A restore is staged and checked in full before it takes its place.
//
// A backup is the line "keelstone backup\n", a version byte, and then disk
// records (length, CRC-32C, payload). A payload's first byte is its kind:
//
//	'M'  the Manifest, in JSON. First, and only there
//	'F'  the name of a file, relative to the node's folder
//	'S'  the number of a subtree, and of the last one, in a byte each. They come in order, after the files
//	'D'  the next bytes of that file, or the next leaves of that subtree, in ID order
//	'E'  the SHA-256 of every byte before this record. Last
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	magic   = "keelstone backup\n"
	version = 1

	kindManifest = 'M'
	kindFile     = 'F'
	kindSubtree  = 'S'
	kindData     = 'D'
	kindEnd      = 'E'

	// maxData bounds a record's body, and is a whole number of leaves.
	maxData = 1 << 14 * proof.LeafSize
)

// The ways in which a file fails to be a usable backup.
var (
	ErrNotBackup = errors.New("it is not a Keelstone backup")
	ErrCutShort  = errors.New("the backup is cut short")
	ErrDamaged   = errors.New("the backup is damaged")
)

// Manifest says what a backup is of.
type Manifest struct {
	Node      string          `json:"node"`
	Network   proof.Hash      `json:"network"`
	PublicKey proof.PublicKey `json:"public_key"`
	Taken     time.Time       `json:"taken"`
	// Running is set if the node ran at the time. A replica's backup then has no log.
	Running bool `json:"running"`
	// Round is the newest certified round in the backup.
	Round uint64 `json:"round"`
	// Keys is set if private keys were asked for.
	Keys bool `json:"keys"`
}

// writer's first error sticks, and ends the backup.
type writer struct {
	out    io.Writer
	sum    hash.Hash
	record []byte
	size   int64
	err    error
}

func newWriter(out io.Writer, m Manifest) *writer {
	w := &writer{out: out, sum: sha256.New()}
	body, _ := json.Marshal(m) // plain data
	w.raw(append([]byte(magic), version))
	w.put(kindManifest, body)
	return w
}

func (w *writer) raw(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
		w.sum.Write(b)
		w.size += int64(len(b))
	}
}

func (w *writer) put(kind byte, body []byte) {
	w.record = disk.AppendRecord(w.record[:0], []byte{kind}, body)
	w.raw(w.record)
}

// Write adds to the file or subtree that was named last.
func (w *writer) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, maxData) {
		w.put(kindData, chunk)
	}
	return len(p), w.err
}

func (w *writer) finish() error {
	w.put(kindEnd, w.sum.Sum(nil))
	return w.err
}

// reader holds the record that comes next. Its body is valid until advance.
type reader struct {
	Manifest
	in     *bufio.Reader
	sum    hash.Hash
	offset int64
	record []byte
	kind   byte
	body   []byte
}

func newReader(in io.Reader) (*reader, error) {
	r := &reader{in: bufio.NewReader(in), sum: sha256.New(), record: make([]byte, len(magic)+1)}
	n, err := io.ReadFull(r.in, r.record)
	switch {
	case !bytes.HasPrefix([]byte(magic), r.record[:min(n, len(magic))]):
		return nil, ErrNotBackup
	case err != nil:
		return nil, r.short(n, err)
	case r.record[len(magic)] != version:
		return nil, fmt.Errorf("the backup has format version %d, and this release reads version %d", r.record[len(magic)], version)
	}
	if err := r.advance(); err != nil {
		return nil, err
	}
	if r.kind != kindManifest || json.Unmarshal(r.body, &r.Manifest) != nil {
		return nil, r.damaged("its manifest cannot be read")
	}
	return r, r.advance()
}

func (r *reader) damaged(what string) error {
	return fmt.Errorf("%w at byte %d: %s", ErrDamaged, r.offset, what)
}

func (r *reader) short(read int, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it stops after %d bytes, before its closing checksum", ErrCutShort, r.offset+int64(read))
	}
	return err
}

// advance reads the next record. If that is the end, the whole backup is intact.
func (r *reader) advance() error {
	r.sum.Write(r.record)
	r.offset += int64(len(r.record))
	r.record = r.record[:disk.RecordHeader]
	if n, err := io.ReadFull(r.in, r.record); err != nil {
		return r.short(n, err)
	}
	length := int(binary.BigEndian.Uint32(r.record))
	if length == 0 || length > 1+maxData {
		return r.damaged("a record has an impossible length")
	}
	r.record = slices.Grow(r.record, length)[:disk.RecordHeader+length]
	if n, err := io.ReadFull(r.in, r.record[disk.RecordHeader:]); err != nil {
		return r.short(disk.RecordHeader+n, err)
	}
	payload, _, err := disk.ReadRecord(r.record)
	if err != nil {
		return r.damaged("a record fails its checksum")
	}
	r.kind, r.body = payload[0], payload[1:]
	if r.kind != kindEnd {
		return nil
	}
	if !bytes.Equal(r.body, r.sum.Sum(nil)) {
		return r.damaged("records are missing, repeated or out of order")
	}
	if _, err := r.in.ReadByte(); err == nil {
		return r.damaged("more follows its end")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// data visits the bodies of the file or subtree that the present record names.
func (r *reader) data(visit func([]byte) error) error {
	for {
		if err := r.advance(); err != nil || r.kind != kindData {
			return err
		}
		if err := visit(r.body); err != nil {
			return err
		}
	}
}

// Verify reads a whole backup, and checks its checksums.
func Verify(in io.Reader) (Manifest, error) {
	r, err := newReader(in)
	if err != nil {
		return Manifest{}, err
	}
	for r.kind != kindEnd && err == nil {
		err = r.advance()
	}
	return r.Manifest, err
}
