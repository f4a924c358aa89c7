package transport

import (
	"bufio"
	"io"
	"sync"
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBuffer) }}

// gatherer is a bufio.Writer that has its buffer only from a write until the next flush.
// A node that sends to many then uses a few buffers, which stay in the processor's cache.
type gatherer struct {
	to     io.Writer
	buffer *bufio.Writer
}

func (g *gatherer) Write(p []byte) (int, error) {
	if g.buffer == nil {
		g.buffer = writeBuffers.Get().(*bufio.Writer)
		g.buffer.Reset(g.to)
	}
	return g.buffer.Write(p)
}

func (g *gatherer) Flush() error {
	if g.buffer == nil {
		return nil
	}
	err := g.buffer.Flush()
	g.buffer.Reset(nil)
	writeBuffers.Put(g.buffer)
	g.buffer = nil
	return err
}
