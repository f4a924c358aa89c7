package node

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much later than asked the kernel may end a sleep. Its default is 50 µs.
const timerSlack = 500 * time.Microsecond

// slackenTimers saves a gateway thread wake-ups. Timers that are due close together share one.
// And a thread that naps while it looks for work naps longer, during which Go wakes no other.
// journal/gateway-cycles.md has the figures.
//
// The setting belongs to each thread, and a new one inherits it. So this takes hold of more
// threads at once than a starting process has idle. syscall.AllThreadsSyscall would refuse
// in a build that links the C library.
func slackenTimers() {
	onThreads(2*runtime.GOMAXPROCS(0)+8, func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // if not, it only costs time
	})
}

// onThreads calls do once on each of count different threads.
func onThreads(count int, do func()) {
	var done sync.WaitGroup
	done.Add(count)
	for range count {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			do()
			done.Done()
			done.Wait()
		}()
	}
	done.Wait()
}
