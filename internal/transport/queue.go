package transport

import (
	"sync"

	"keelstone.example/keelstone/internal/wire"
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

// drain removes the waiting frames and calls use on each. It lets go of each
// frame as it is used, so a long batch does not pin the memory of its start.
func (q *queue) drain(use func(f frame, last bool)) {
	q.mu.Lock()
	frames := q.frames
	q.frames = nil
	q.mu.Unlock()
	for i, f := range frames {
		use(f, i == len(frames)-1)
		if f.sent != nil {
			f.sent()
		}
		frames[i] = frame{}
		q.mu.Lock()
		q.bytes -= f.size() + frameOverhead
		q.mu.Unlock()
	}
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
