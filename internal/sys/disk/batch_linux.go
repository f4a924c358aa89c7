package disk

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Batches use the kernel's asynchronous I/O (io_submit), which x/sys does not wrap.
// io_uring would do as well, but containers forbid it by default.

// queueDepth is the most reads that one batch has at the disk.
const queueDepth = 64

// request is struct iocb. An opcode of zero is a read.
type request struct {
	index     uint64
	_         [3]uint32 // a key, flags, the opcode and a priority
	fd        uint32
	buf, size uint64
	offset    int64
	_         [2]uint64
}

// completion is struct io_event.
type completion struct {
	index, _ uint64
	read, _  int64
}

// queue is a kernel context, which serves one batch at a time.
type queue struct {
	id          uintptr
	requests    [queueDepth]request
	pointers    [queueDepth]*request
	completions [queueDepth]completion
}

// idleQueues are kept until the process ends, as destroying one takes milliseconds.
var idleQueues struct {
	sync.Mutex
	all []*queue
}

// takeQueue returns nil if the kernel has none to give.
func takeQueue() *queue {
	idleQueues.Lock()
	defer idleQueues.Unlock()
	if n := len(idleQueues.all); n > 0 {
		q := idleQueues.all[n-1]
		idleQueues.all = idleQueues.all[:n-1]
		return q
	}
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.id)), 0); errno != 0 {
		return nil
	}
	return q
}

func (q *queue) release() {
	idleQueues.Lock()
	defer idleQueues.Unlock()
	idleQueues.all = append(idleQueues.all, q)
}

func (f osFile) ReadAhead(reads []Read) {
	q := takeQueue()
	if q == nil {
		return
	}
	defer q.release()
	_ = control(f.File, "read", func(fd int) error { // ReadAt will say if the file is closed
		for batch := range slices.Chunk(reads, queueDepth) {
			q.read(fd, batch)
		}
		return nil
	})
}

// read returns only once the kernel has finished with every buffer.
func (q *queue) read(fd int, reads []Read) {
	var pinned runtime.Pinner
	defer pinned.Unpin()
	for i, r := range reads {
		start := unsafe.SliceData(r.Buf)
		pinned.Pin(start)
		q.requests[i] = request{index: uint64(i), fd: uint32(fd), buf: uint64(uintptr(unsafe.Pointer(start))), size: uint64(len(r.Buf)), offset: r.Offset}
		q.pointers[i] = &q.requests[i]
	}
	pending, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.id, uintptr(len(reads)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return
	}
	for pending > 0 {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.id, pending, pending, uintptr(unsafe.Pointer(&q.completions)), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 { // the kernel may still write to the buffers, so they cannot be given back
			panic("disk: waiting for reads: " + errno.Error())
		}
		for _, c := range q.completions[:n] {
			reads[c.index].done = c.read == int64(len(reads[c.index].Buf))
		}
		pending -= n
	}
}
