package roster

import (
	"fmt"
	"slices"
)

// Program is a build of Keelstone, on whichever platform.
type Program struct {
	Name     string `json:"name"`     // as `keelstone version` gives it
	Protocol int    `json:"protocol"` // between nodes
	// It can keep data in any stored format from OldestFormat to NewestFormat.
	OldestFormat int `json:"oldest_format"`
	NewestFormat int `json:"newest_format"`
}

func (p Program) String() string { return fmt.Sprintf("%s (protocol %d)", p.Name, p.Protocol) }

// Keeps reports whether the program can run on data of a format, and leave it so.
func (p Program) Keeps(format int) bool { return p.OldestFormat <= format && format <= p.NewestFormat }

// Release names the program that the nodes are to run. It delivers none: a node
// obeys only if its own operator has staged that program. It is zero until the first upgrade.
type Release struct {
	Program Program `json:"program"`
	// Format is the stored format that the nodes write.
	Format int `json:"format"`
	// Round is the one after which they switch to that program and format.
	Round uint64 `json:"round"`
	// Unfinished says that the network may yet go back to the last of Former.
	Unfinished bool `json:"unfinished,omitempty"`
	// Former lists the programs from which upgrades began, oldest first.
	Former []Program `json:"former,omitempty"`
}

// IsZero reports whether the release names no program.
func (r Release) IsZero() bool { return r.Program == Program{} }

// OnTrial reports whether the network has switched to a new program, and has neither finished nor gone back.
func (r Release) OnTrial() bool { return r.Unfinished && !slices.Contains(r.Former, r.Program) }

// WentBack reports whether the network has returned to the program from before an upgrade, and has not finished on it.
func (r Release) WentBack() bool { return r.Unfinished && !r.OnTrial() }

// Admits reports whether a node may run a program. Between upgrades that is any one
// that works with the others, so that a node can take a small fix by itself.
func (r Release) Admits(p Program) bool {
	if r.IsZero() || p == r.Program {
		return true
	}
	return !r.Unfinished && p.Protocol == r.Program.Protocol && p.Keeps(r.Format) && !slices.Contains(r.Former, p)
}
