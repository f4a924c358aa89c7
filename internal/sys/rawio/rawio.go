// Package rawio reads and writes TCP connections without telling Go's scheduler.
//
// Package net announces each system call, in case it blocks. That wakes the runtime's monitor
// thread if the process was idle, and the monitor then naps 20 µs at a time until all is idle
// again. In a process that mostly waits, those naps cost more than the message did. A call on
// a non-blocking socket never blocks, so it needs no announcing. Only Linux does this.
package rawio

// A TryWriter can write without waiting. What Wrap returns is one, on Linux.
type TryWriter interface {
	// TryWrite returns how much of p there was room for. An error counts as none, and is left for Write to report.
	TryWrite(p []byte) int
}
