package rollback

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// TakeFromStranger takes a round that a caller has shown whom the roster does not list. That may be a node
// which joined after this one's data was written, under an operator's key that this one lacks too. Anyone
// can call, so only the round's own signatures count. The transport shares out the calls, so none is dropped here.
func (g *Gate) TakeFromStranger(m wire.Latest) {
	if m.Round.Header == g.watch.newest.Round.Header {
		return
	}
	var ok bool
	g.env.Go(func() { m, ok = verified(g.env, m) }, func() {
		if ok {
			g.takeVerified(m)
		}
	})
}

func (g *Gate) takeVerified(shown wire.Latest) {
	known := g.watch.newest
	if !inOffice(shown) || atOdds(shown, known) {
		return
	}
	if g.poll != nil && shown.Round.Header.Round > known.Round.Header.Round {
		g.poll.takeFromStranger(shown)
	}
	// As a doubted round, it is shown to the certifiers until the network is seen to build on it.
	if g.watch.compare(roster.Node{Name: aStranger}, wire.RoundsIn(&shown)) && len(g.watch.doubted) < maxDoubted/2 {
		g.watch.doubt(shown)
	}
}
