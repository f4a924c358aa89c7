package simhost

import (
	"path/filepath"
	"sync/atomic"
	"time"
)

// Delays returns how long what is sent now takes from one program to another. A node goes by
// its folder's name, and any other program by none. A cut is a delay that lasts until its end.
type Delays func(from, to string) time.Duration

var delays atomic.Pointer[Delays]

// SetDelays applies to all that is sent from now on. A connection still delivers in order.
func SetDelays(d Delays) { delays.Store(&d) }

func distance(from, to *program) time.Duration {
	if d := delays.Load(); d != nil {
		return (*d)(from.name(), to.name())
	}
	return 0
}

func (p *program) name() string {
	if p == nil || p.folder == "" {
		return ""
	}
	return filepath.Base(p.folder)
}
