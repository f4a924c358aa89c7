package transport

import (
	"encoding/binary"
	"errors"
	"io"
)

const frameHeader = 8

// maxKeptHead bounds the buffer that a connection keeps between frames.
const maxKeptHead = 256 << 10

// errMalformed marks what no honest peer sends.
var errMalformed = errors.New("malformed message")

// frame is an encoded message. The empty frame is a heartbeat.
type frame struct {
	head, bulk []byte
	sent       func() // called when a queue is done with the frame
	stale      func() bool
}

func (f frame) size() int { return len(f.head) + len(f.bulk) }

func (f frame) isStale() bool { return f.stale != nil && f.stale() }

// frameWriter writes frames without copying their bulk.
type frameWriter struct {
	w     io.Writer
	start []byte // reused for each frame's header and head
}

func (fw *frameWriter) write(f frame) error {
	fw.start = append(frameSize{len(f.head), len(f.bulk)}.append(fw.start[:0]), f.head...)
	_, err := fw.w.Write(fw.start)
	if err == nil && len(f.bulk) > 0 {
		_, err = fw.w.Write(f.bulk)
	}
	return err
}

// frameSize is what a frame's header announces.
type frameSize struct{ head, bulk int }

// goodbye is the header with which a dialler ends a connection that it has no more use for. No message has bulk and no head.
var goodbye = frameSize{bulk: 1}

func (s frameSize) total() int { return s.head + s.bulk }

func (s frameSize) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, uint32(s.head)), uint32(s.bulk))
}

// frameReader reads each frame in two steps, so that its caller can refuse it,
// or wait for room, before any memory is taken.
type frameReader struct {
	r      io.Reader
	header [frameHeader]byte
	head   []byte
}

func (fr *frameReader) readSize() (frameSize, error) {
	if _, err := io.ReadFull(fr.r, fr.header[:]); err != nil {
		return frameSize{}, err
	}
	head, bulk := binary.BigEndian.Uint32(fr.header[:]), binary.BigEndian.Uint32(fr.header[4:])
	return frameSize{int(head), int(bulk)}, nil
}

// readBody returns a frame whose bulk is the caller's, and whose head lasts until the next read.
func (fr *frameReader) readBody(size frameSize) (frame, error) {
	head := fr.head
	if cap(head) < size.head {
		head = make([]byte, size.head)
	}
	if cap(head) <= maxKeptHead {
		fr.head = head
	}
	f := frame{head: head[:size.head]}
	_, err := io.ReadFull(fr.r, f.head)
	if err == nil && size.bulk > 0 {
		f.bulk = make([]byte, size.bulk)
		_, err = io.ReadFull(fr.r, f.bulk)
	}
	return f, err
}
