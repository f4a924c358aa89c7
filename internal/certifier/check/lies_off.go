//go:build !faults

package check

import "keelstone.example/keelstone/internal/cluster/loop"

func withLies(l loop.Loop) loop.Loop { return l }
