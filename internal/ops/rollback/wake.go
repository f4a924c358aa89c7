package rollback

// A snapshot that includes memory brings a node back with no start. All that it can see of
// that is its clocks jumping, as they also do when it has only been suspended.

// noticeWaking makes a node that has slept ask again, as at a start. Its logic hears no peer until
// then, which is no more than a cut link. If the others have run on, that takes one round trip.
func (g *Gate) noticeWaking() {
	if g.cfg.Wakings == nil {
		return
	}
	wakings := g.cfg.Wakings()
	if wakings == g.wakings {
		return
	}
	g.wakings = wakings
	g.env.Log.Warn("this node has been suspended, or its clock has jumped, so it asks whether the network has run on without it")
	g.follow()
	g.cfg.NotRebooted = false
	g.live, g.inherited, g.readyAt, g.askedToVote, g.leaders = false, false, nil, false, nil
	g.beginPoll()
}
