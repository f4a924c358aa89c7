//go:build !faults

package certifier

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// Without the faults build tag a certifier cannot lie.

func withLies(l loop.Loop) loop.Loop { return l }

func (*Certifier) lie(roster.Node, any) bool { return false }
