package rosters

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// keeper hands the change that waits to Config.Keep, off the loop.
type keeper struct {
	loop loop.Loop
	keep func(*roster.Change)
	kept *roster.Change
	busy bool
}

func (k *keeper) offer(c *roster.Change) {
	if k.keep == nil || k.busy || c == k.kept {
		return
	}
	k.busy, k.kept = true, c
	k.loop.Go(func() { k.keep(c) }, func() { k.busy = false })
}

// change returns the operator's change that waits, if any. One that came from the operator itself comes first.
func (p *pool) change() *roster.Change {
	for _, r := range p.requests {
		if r.Change != nil {
			return r.Change
		}
	}
	return nil
}
