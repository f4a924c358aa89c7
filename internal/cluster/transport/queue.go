package transport

import (
	"sync"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// maxQueued bounds the bytes that wait for one peer on each lane. A broadcast
// shares its bulk, so seven full queues hold little more than one.
var maxQueued = [allLanes]int{
	wire.Control: 8 << 20, wire.Data: 64 << 20, wire.Burst: 96 << 20, secondBurst: 96 << 20, wire.Background: 32 << 20,
}

// frameOverhead is charged for each queued frame, which bounds their number too.
const frameOverhead = 256

// queue holds the frames of one link, for many senders and one writer.
type queue struct {
	limit int
	ready chan struct{} // holds a token if frames may be waiting

	mu     sync.Mutex
	frames []frame
	bytes  int // of frames, and of those taken but not yet released
	// old is how many of those bytes were there when lingers was last called.
	old int
}

func newQueue(limit int) *queue { return &queue{limit: limit, ready: make(chan struct{}, 1)} }

// push adds f unless the queue is full. An empty queue takes a frame of any size.
func (q *queue) push(f frame) bool {
	cost := f.size() + frameOverhead
	q.mu.Lock()
	fits := q.bytes == 0 || q.bytes+cost <= q.limit
	if fits {
		q.frames = append(q.frames, f)
		q.bytes += cost
	}
	q.mu.Unlock()
	signal(q.ready)
	return fits
}

// drain removes the frames that are waiting now, one at a time, and calls use on each.
func (q *queue) drain(use func(f frame, last bool)) {
	q.mu.Lock()
	waiting := len(q.frames)
	q.mu.Unlock()
	for i := range waiting {
		f, left, ok := q.popIf(func(frame) bool { return true })
		if !ok {
			return
		}
		use(f, left == 0 || i == waiting-1)
		q.release(f)
	}
}

// dropStale removes the oldest frames while they are stale, and counts them. Left
// until their turn, they would let a peer that reads slowly pin a full queue of memory.
func (q *queue) dropStale() int {
	for count := 0; ; count++ {
		f, _, ok := q.popIf(frame.isStale)
		if !ok {
			return count
		}
		q.release(f)
	}
}

// popIf removes the oldest frame if it is wanted. It counts against the limit until it is released.
func (q *queue) popIf(wanted func(frame) bool) (f frame, left int, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.frames) == 0 || !wanted(q.frames[0]) {
		return frame{}, len(q.frames), false
	}
	f = q.frames[0]
	q.frames[0] = frame{}
	q.frames = q.frames[1:]
	return f, len(q.frames), true
}

func (q *queue) release(f frame) {
	if f.sent != nil {
		f.sent()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.bytes -= f.size() + frameOverhead
	q.old -= f.size() + frameOverhead
}

// lingers reports whether a frame is still here that was at the last call.
func (q *queue) lingers() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	some := q.old > 0
	q.old = q.bytes
	return some
}

// size counts the frames that are waiting or being used, in bytes.
func (q *queue) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
