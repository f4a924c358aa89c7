package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

const frameHeader = 8

// maxMinorBulk bounds the bulk of every role but the aggregator, so that a
// lying certifier or gateway cannot make a node allocate much.
const maxMinorBulk = 4 << 20

// errMalformed marks what no honest peer sends.
var errMalformed = errors.New("malformed message")

// frame is an encoded message. The empty frame is a heartbeat.
type frame struct {
	head, bulk []byte
	sent       func() // called when a queue is done with the frame
	stale      func() bool
}

func (f frame) size() int { return len(f.head) + len(f.bulk) }

// frameWriter writes frames without copying their bulk.
type frameWriter struct {
	w     io.Writer
	start []byte // reused for each frame's header and head
}

func (fw *frameWriter) write(f frame) error {
	fw.start = binary.BigEndian.AppendUint32(fw.start[:0], uint32(len(f.head)))
	fw.start = binary.BigEndian.AppendUint32(fw.start, uint32(len(f.bulk)))
	fw.start = append(fw.start, f.head...)
	_, err := fw.w.Write(fw.start)
	if err == nil && len(f.bulk) > 0 {
		_, err = fw.w.Write(f.bulk)
	}
	return err
}

// frameReader reads the frames of one sender.
type frameReader struct {
	r      io.Reader
	sender roster.Role
	header [frameHeader]byte
	head   []byte
}

// read returns a frame whose bulk is the caller's, and whose head lasts until the next read.
func (fr *frameReader) read() (frame, error) {
	if _, err := io.ReadFull(fr.r, fr.header[:]); err != nil {
		return frame{}, err
	}
	headSize, bulkSize := binary.BigEndian.Uint32(fr.header[:]), binary.BigEndian.Uint32(fr.header[4:])
	if headSize > wire.MaxHead || bulkSize > wire.MaxBulk || fr.sender != roster.Aggregator && bulkSize > maxMinorBulk {
		return frame{}, fmt.Errorf("%w: %d+%d bytes is over the bound", errMalformed, headSize, bulkSize)
	}
	if cap(fr.head) < int(headSize) {
		fr.head = make([]byte, headSize)
	}
	f := frame{head: fr.head[:headSize]}
	_, err := io.ReadFull(fr.r, f.head)
	if err == nil && bulkSize > 0 {
		f.bulk = make([]byte, bulkSize)
		_, err = io.ReadFull(fr.r, f.bulk)
	}
	return f, err
}
