package node

import (
	"io"
	"sync"
	"time"
)

// maxBacklog bounds the bytes that wait for a writer that is stuck. Later lines are dropped.
const maxBacklog = 1 << 20

// impatientWriter queues lines, and does not wait for them, while it is stuck on an earlier one.
type impatientWriter struct {
	to       io.Writer
	patience time.Duration

	mu      sync.Mutex
	busy    bool
	backlog []byte
}

// Impatient returns a writer that waits only so long for each line to be written.
func Impatient(w io.Writer, patience time.Duration) io.Writer {
	return &impatientWriter{to: w, patience: patience}
}

func (w *impatientWriter) Write(line []byte) (int, error) {
	if wasBusy := w.queue(line); wasBusy {
		return len(line), nil
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for lines := w.take(); lines != nil; lines = w.take() {
			_, _ = w.to.Write(lines) // there is nowhere to report a failure
		}
	}()
	select {
	case <-written:
	case <-time.After(w.patience):
	}
	return len(line), nil
}

func (w *impatientWriter) queue(line []byte) (wasBusy bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.backlog) < maxBacklog {
		w.backlog = append(w.backlog, line...)
	}
	wasBusy, w.busy = w.busy, true
	return wasBusy
}

// take empties the backlog. If that was empty, the writer is no longer busy.
func (w *impatientWriter) take() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, w.backlog, w.busy = w.backlog, nil, w.backlog != nil
	return lines
}
