package rollback

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	lastResort = "`keelstone resume --last-state`"

	// listenFor is the least that a cold start takes. A node that joined after this one's data
	// was written cannot be asked, but if it runs it calls within that time, and shows its roster.
	listenFor = time.Second
)

// question says why the node waits, if it does. waivable names what its operator's word would now let it go on
// without: nodes, the archive, or the count.
func (g *Gate) question() (reason string, waivable []string) {
	if g.poll != nil {
		reason, waivable = g.obstacle()
	}
	if doubt := g.doubt(); doubt != "" {
		reason, waivable = strings.TrimSuffix(doubt+". Also, "+reason, ". Also, "), append(waivable, theCount)
		named := func(name string) bool { return slices.Contains(waivable, name) }
		waivable = append(waivable, slices.DeleteFunc(g.awaitedByLogic(), named)...)
	}
	if !g.aboutToStart() && slices.ContainsFunc(waivable, func(name string) bool { return !g.waived(name) }) {
		round := g.lastKnown()
		reason += fmt.Sprintf(". If that cannot be mended, no node has been moved or replaced since roster %d, and no round after %d was ever certified, use %s",
			g.env.Roster().Version, round.Round, lastResort)
	}
	return reason, waivable
}

// lastKnown is the newest round that the node has, or has been shown.
func (g *Gate) lastKnown() proof.Header {
	known := g.watch.newest.Round.Header
	if g.poll != nil {
		_, highest := g.poll.highest()
		known = highest.Round.Header
	}
	if g.watch.floor.Round > known.Round {
		return g.watch.floor
	}
	return known
}

// obstacle says why the logic may not start yet, if it may not, and what of that can be waived.
func (g *Gate) obstacle() (reason string, waivable []string) {
	if lacks := g.lacksRoster(); lacks != "" {
		return lacks, nil
	}
	p := g.poll
	switch warm := p.warm(); {
	case warm && p.heardFive:
		return "", nil
	case warm && g.role == roster.Aggregator && g.standing != restored:
		return "", nil // it can serve reads with few certifiers, and is told of no round
	case warm && g.role == roster.Certifier && g.whole():
		return "", nil // in a pause it is the fourth that a refusal needs. It votes only once it has heard five: see leaders.go
	case !p.heardFive:
		return "this node waits for five certifiers to say which round is the newest: " + describe(p.awaited(g.standing)), nil
	case !p.listened:
		return "no peer has seen a round since it started, so this node asks all the others which round is the newest", nil
	}
	return g.coldObstacle()
}

// coldObstacle is the obstacle when the whole network may be starting, on disks of any age.
func (g *Gate) coldObstacle() (reason string, waivable []string) {
	var waits []string
	unheard := g.poll.awaited(g.standing)
	onQuorum, quorumLacks := g.onQuorum()
	if onQuorum {
		unheard = g.poll.claimants(unheard)
	}
	_, highest := g.poll.highest()
	switch known := highest.Round.Header.Round; {
	case g.shortfall.unreadable || g.shortfall.reached > known:
		unheard = append(unheard, unheardNode{g.env.Name, cannotRead})
	case g.awaitsOwnDisk() && (!g.cfg.MayBeNew || known > 0):
		unheard = append(unheard, unheardNode{g.env.Name, emptyDisk})
	}
	for _, u := range unheard {
		waivable = append(waivable, u.name)
	}
	if unheard = slices.DeleteFunc(unheard, func(u unheardNode) bool { return g.waived(u.name) }); len(unheard) > 0 {
		waits = append(waits, "waits for nodes that may have a later round: "+describe(unheard))
	}
	wait, mayWaive := g.archiveObstacle(onQuorum)
	if mayWaive {
		waivable = append(waivable, theArchive)
	}
	if wait != "" && (!mayWaive || !g.waived(theArchive)) {
		waits = append(waits, wait)
	}
	if len(waits) == 0 {
		return "", nil
	}
	reason = "no peer has seen a round since it started, so this node " + strings.Join(waits, ". It also ")
	if quorumLacks != "" && len(unheard) > 0 {
		reason += ". To start on a quorum it needs " + quorumLacks
	}
	return reason, waivable
}

// awaitsOwnDisk reports whether the node found its disk empty, and its operator has not yet said that the data is lost.
func (g *Gate) awaitsOwnDisk() bool {
	return g.emptied && !g.waived(g.env.Name) && !g.waived(theCount)
}

// archiveObstacle says what the node waits for of the archive, and whether the operator may waive that.
func (g *Gate) archiveObstacle(onQuorum bool) (wait string, mayWaive bool) {
	nodes := g.env.Roster()
	if nodes.Archive == "" || onQuorum { // which has accounted for the archive
		return "", false
	}
	if g.archive == nil {
		if g.mayBeFirstStart() && !g.poll.mostOf(nodes.Aggregators(), func(a *Answer) bool { return a.ArchiveRead }) {
			return "waits for the replicas to find the archive unused, as its own data is empty", true
		}
		return "", false
	}
	_, highest := g.poll.highest()
	known, found := highest.Round.Header.Round, g.archive.current()
	switch {
	case found.reach > known && g.waived(theArchive) && g.poll.locked(found.reach) && !g.poll.lockBinds(found.reach):
		return fmt.Sprintf("waits for five certifiers to have the lock on round %d, which each takes from its peers as it starts", found.reach), false
	case found.reach > known:
		// Only lost nodes may have stored that round. If it is locked, it will be certified again unchanged.
		return fmt.Sprintf("waits for round %d, which the archive has leaves or other traces of, while no node has a round after %d: "+
			"start the nodes on their newest disks", found.reach, known), g.poll.locked(found.reach)
	case found.whole:
		return "", false
	case found.err == nil:
		return "waits to read the newest round in the archive", false
	}
	// With no round on any node, only the archive can tell a new network from one that has lost every disk.
	return fmt.Sprintf("waits to read the newest round in the archive (%v)", found.err), known > 0
}

// mayBeFirstStart reports whether a node whose data is its own, or empty and perhaps new, has heard nothing against a
// new network. A certifier then needs no count, since it waits until every node has answered and the archive is seen to be unused.
func (g *Gate) mayBeFirstStart() bool {
	if g.poll == nil || !g.poll.knowsNoRound() || g.poll.warm() {
		return false
	}
	return g.standing == unproven || g.standing == proven || g.standing == restored && g.cfg.MayBeNew && g.env.Roster().Archive != ""
}

// waived reports whether the operator has said to go on without a node, or the archive.
func (g *Gate) waived(name string) bool { return g.word.covers(name) }

// keepWaiting asks again, and looks for the operator's word.
func (g *Gate) keepWaiting() {
	g.word.look()
	if err := g.rereadStored(); err != nil {
		g.env.Fail(fmt.Errorf("read the data folder: %w", err))
		return
	}
	g.poll.listened = g.env.Elapsed()-g.poll.began >= listenFor
	g.timeStragglers()
	g.startIfFree()
	if g.poll == nil {
		return
	}
	g.poll.ask()
	g.startForTheChain()
	if g.logic == nil {
		loop.Broadcast(g.env, g.env.Roster().Gateways(), &wire.Status{Round: g.watch.newest.Round.Header.Round, Held: g.Held()})
	}
}

// askOperator records what the operator's word would now cover.
func (g *Gate) askOperator() {
	_, waivable := g.question()
	g.word.ask(waivable, g.lastKnown())
}

// startIfFree starts the logic, unless there is an obstacle, and tells it the newest round.
func (g *Gate) startIfFree() {
	defer g.askOperator()
	if reason, _ := g.obstacle(); reason != "" {
		return
	}
	if g.mayBeFirstStart() {
		g.pastCount, g.founding = true, len(g.word.waived) == 0
	}
	if g.logic == nil {
		logic, err := g.cfg.Start(g)
		if err != nil {
			g.env.Fail(err)
			return
		}
		g.logic = logic
	}
	p := g.poll
	g.poll = nil
	g.learnNewest(p)
	g.adoptLocks(p)
	g.awaitLeaders(p)
}

// learnNewest tells the logic the newest round that a poll has found.
func (g *Gate) learnNewest(p *poll) {
	holder, newest := p.newest()
	thinHolder, highest := p.highest()
	if holder != "" && g.watch.isNews(newest.Round) {
		g.learn(holder, newest)
	}
	if highest.Round.Header.Round > newest.Round.Header.Round && g.watch.isNews(highest.Round) {
		g.learn(thinHolder, highest)
	}
}
