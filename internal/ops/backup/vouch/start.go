package vouch

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const lastResort = "`keelstone resume --last-state`"

// obstacle says why the logic may not start yet, if it may not, and whether time alone will not change that.
func (g *Gate) obstacle() (reason string, lasting bool) {
	p := g.poll
	vouched, silent := p.vouched(), p.silent()
	warm, heardFive := p.warm(), p.quorumAt != nil
	switch {
	case g.standing == restored && !vouched:
		return "this node's data was restored or wiped, so it waits for intact peers to vouch for the newest round: " + p.progress() +
			". If none is left, and the network has not run since the backup, use " + lastResort, false
	case warm && heardFive:
		return "", false
	case warm && g.role == roster.Aggregator && g.standing != restored:
		return "", false // it can serve reads with few certifiers, and is told of no round
	case g.standing == copied && !warm && !vouched && !p.waived && silent != "":
		return "this node's data is a copy, and may be an old one, so it waits for every node to say which round is the newest: start " + silent +
			". If that cannot be done, and the network has not run since the copy, use " + lastResort, true
	case !heardFive:
		return "this node waits for five certifiers to say which round is the newest: " + silent + " did not answer yet", false
	case silent != "" && !p.waitedEnough():
		return "no peer has seen a round since it started, so this node gives the others a while to say which round is the newest: " +
			silent + " did not answer yet", false
	case g.archive != nil && g.env.Roster().Archive != "" && !p.archiveRead && (!p.waived || g.archive.err == nil):
		return "no peer has seen a round since it started, so this replica waits to read the newest round in the archive" + g.archive.trouble() +
			". If the archive is gone, and no node has gone back to an old disk, use " + lastResort, g.archive.err != nil
	}
	return "", false
}

// keepWaiting asks again, and looks for the operator's word.
func (g *Gate) keepWaiting() {
	standing, err := loadStanding(g.env.FS, g.cfg, g.role)
	if err != nil {
		g.env.Fail(fmt.Errorf("read the data folder: %w", err))
		return
	}
	g.standing = standing
	if waived := standing != restored && exists(g.env.FS, waivedFile); waived && !g.poll.waived {
		g.poll.waived = true
		g.env.Log.Warn("this node's operator has declared its data the network's last state")
	}
	g.startIfFree()
	if g.poll == nil {
		return
	}
	g.poll.ask()
	if _, lasting := g.obstacle(); lasting && !exists(g.env.FS, heldFile) {
		if err := touch(g.env.FS, heldFile); err != nil {
			g.env.Log.Debug("cannot record that this node is held back; trying again", "error", err)
		}
	}
	loop.Broadcast(g.env, g.env.Roster().Gateways(), &wire.Status{Round: g.watch.newest.Round.Header.Round, Held: g.Held()})
}

// startIfFree starts the logic, unless there is an obstacle, and tells it the newest round.
func (g *Gate) startIfFree() {
	if reason, _ := g.obstacle(); reason != "" {
		return
	}
	holder, newest := g.poll.newest()
	if silent := g.poll.silent(); silent != "" && !g.poll.warm() {
		g.env.Log.Warn("starting without having heard from every node", "silent", silent)
	}
	logic, err := g.cfg.Start()
	if err != nil {
		g.env.Fail(err)
		return
	}
	g.poll, g.logic = nil, logic
	if holder != "" {
		g.learn(holder, newest)
	}
}
