//go:build !linux

package hugeheap

// Reserve does nothing: only Linux takes the advice.
func Reserve() {}
