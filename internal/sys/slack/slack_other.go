//go:build !linux

package slack

// Timers has nothing to do here, where the system joins timers by itself.
func Timers() {}
