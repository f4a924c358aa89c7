package slack

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much later than asked the kernel may end a sleep. Its default is 50 µs.
const timerSlack = int(500 * time.Microsecond)

// Timers starts the program again with more slack, unless it has that already. Call it before anything else.
//
// The setting belongs to each thread, which inherits it. Go starts its monitor thread
// before any of our code runs, and setting another thread's slack takes a privilege.
func Timers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if slackened() {
		return
	}
	// If any of this fails, it only costs time.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if program, err := os.Executable(); err == nil && slackened() {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

func slackened() bool {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return slack >= timerSlack
}
