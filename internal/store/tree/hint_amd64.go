//go:build !purego

package tree

// hint asks the processor to load the cache lines at some addresses, which need
// not be valid, and does not wait for them.
//
//go:noescape
func hint(addresses []uintptr)
