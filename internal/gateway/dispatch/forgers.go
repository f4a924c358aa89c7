package dispatch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
)

// A leader checks signatures in batches, and a few forgeries make a whole batch cost three or four times as much.
// It knows no callers, so the gateway marks the spends of those who have lately sent one, and it checks those
// apart. The mark changes nothing else: callers may share a token, and one must not be able to harm another.

// suspectFor is how long a forgery marks its caller, and so how rarely one caller can spoil a batch.
const suspectFor = time.Minute

// forgers has the time until which each caller is a suspect, or zero. Callers who share a place share that.
type forgers [4096]Instant

func (f *forgers) until(caller passes.Asker) *Instant { return &f[caller%passes.Asker(len(f))] }

func (f *forgers) note(caller passes.Asker, now Instant) { *f.until(caller) = now + suspectFor }

func (f *forgers) has(caller passes.Asker, now Instant) bool {
	until := *f.until(caller)
	return until != 0 && now < until
}

// markNext marks the next spend to join a pipe's batch as a suspect's.
func (p *pipe) markNext() {
	p.suspects = append(append(p.suspects, make([]bool, len(p.tags)-len(p.suspects))...), true)
}
