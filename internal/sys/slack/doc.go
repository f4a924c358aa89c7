// Package slack saves a process thread wake-ups, by letting the kernel end its sleeps a little late.
//
// Timers that are due close together then share one. A thread that naps while it looks for work
// naps longer, during which Go wakes no other. So does Go's monitor thread, which would otherwise
// wake about ten times for each sync of a file.
package slack
