package transport

import (
	"io"
	"sync"

	"keelstone.example/keelstone/internal/sys/rawio"
)

var writeBuffers = sync.Pool{New: func() any { return new([socketBuffer]byte) }}

// gatherer batches TLS records into system calls. It has its buffer only from a write until the next flush.
// A node that sends to many then uses a few buffers, which stay in the processor's cache.
type gatherer struct {
	to     io.Writer
	buffer *[socketBuffer]byte
	unsent []byte // in buffer
}

func (g *gatherer) Write(p []byte) (int, error) {
	if len(p) > cap(g.unsent)-len(g.unsent) {
		if err := g.Flush(); err != nil {
			return 0, err
		}
		g.buffer = writeBuffers.Get().(*[socketBuffer]byte)
		g.unsent = g.buffer[:0]
	}
	g.unsent = append(g.unsent, p...)
	return len(p), nil
}

func (g *gatherer) Flush() (err error) {
	if len(g.unsent) > 0 {
		_, err = g.to.Write(g.unsent)
	}
	g.release()
	return err
}

// tryFlush sends what the socket has room for, and reports whether that was all.
func (g *gatherer) tryFlush(to rawio.TryWriter) bool {
	if g.unsent = g.unsent[to.TryWrite(g.unsent):]; len(g.unsent) > 0 {
		return false
	}
	g.release()
	return true
}

func (g *gatherer) release() {
	if g.buffer != nil {
		writeBuffers.Put(g.buffer)
	}
	g.buffer, g.unsent = nil, nil
}
