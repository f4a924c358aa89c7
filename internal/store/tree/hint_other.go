//go:build !amd64 || purego

package tree

// hint does nothing here. Paths that are walked in step still overlap their misses.
func hint([]uintptr) {}
