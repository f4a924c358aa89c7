//go:build !linux

package hugeheap

import "context"

// Reserve does nothing: only Linux takes the advice.
func Reserve() {}

// Warm touches nothing.
func Warm(context.Context, int64) (touched int64) { return 0 }

// MapProgram does nothing.
func MapProgram() {}
