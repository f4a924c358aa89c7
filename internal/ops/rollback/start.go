package rollback

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	lastResort = "`keelstone resume --last-state`"

	// listenFor is the least that a cold start takes. A node that joined after this one's data
	// was written cannot be asked, but if it runs it calls within that time, and shows its roster.
	listenFor = time.Second
)

// obstacle says why the logic may not start yet, if it may not. waivable names the nodes,
// and perhaps the archive, that the operator's word would now let it go on without.
func (g *Gate) obstacle() (reason string, waivable []string) {
	p := g.poll
	switch warm := p.warm(); {
	case g.standing == restored && !p.vouched() && !g.mayBeFirstStart():
		return "this node's data was restored or wiped, so it waits for intact peers to vouch for the newest round: " + p.progress() +
			". If none is left, and the network has not run since the backup, use " + lastResort, nil
	case warm && p.heardFive:
		return "", nil
	case warm && g.role == roster.Aggregator && g.standing != restored:
		return "", nil // it can serve reads with few certifiers, and is told of no round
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
	_, highest := g.poll.highest()
	switch known := highest.Round.Header.Round; {
	case g.shortfall.unreadable || g.shortfall.reached > known:
		unheard = append(unheard, unheardNode{g.env.Name, cannotRead})
	case g.emptied && (!g.cfg.MayBeNew || known > 0):
		unheard = append(unheard, unheardNode{g.env.Name, emptyDisk})
	}
	for _, u := range unheard {
		waivable = append(waivable, u.name)
	}
	if unheard = slices.DeleteFunc(unheard, func(u unheardNode) bool { return g.waived(u.name) }); len(unheard) > 0 {
		waits = append(waits, "waits for nodes that may have a later round: "+describe(unheard))
	}
	wait, mayWaive := g.archiveObstacle()
	if mayWaive {
		waivable = append(waivable, theArchive)
	}
	if wait != "" && (!mayWaive || !g.waived(theArchive)) {
		waits = append(waits, wait)
	}
	if g.awaitsCertifiers(highest.Round.Header.Round) {
		waits = append(waits, "waits for the certifiers, whose data may be an old copy: their logs say what they need")
	}
	if len(waits) == 0 {
		return "", nil
	}
	reason = "no peer has seen a round since it started, so this node "
	if g.standing == copied {
		reason = "this node's data is a copy, and may be an old one, so it "
	}
	reason += strings.Join(waits, ". It also ")
	if slices.ContainsFunc(waivable, func(name string) bool { return !g.waived(name) }) {
		reason += ". If that cannot be mended, and the network has not run since this node's data was written, use " + lastResort
	}
	return reason, waivable
}

// archiveObstacle says what the node waits for of the archive, and whether the operator may waive that.
func (g *Gate) archiveObstacle() (wait string, mayWaive bool) {
	if g.env.Roster().Archive == "" {
		wait = g.doubtOfArchive("")
		return wait, wait != ""
	}
	if g.archive == nil {
		if g.standing == restored && !g.poll.vouched() && !g.poll.mostOfShardZero(func(a *Answer) bool { return a.ArchiveRead }) {
			return "waits for the replicas of shard 0 to find no round in the archive, as its own data is empty", false
		}
		return "", false
	}
	_, highest := g.poll.highest()
	known, found := highest.Round.Header.Round, g.archive.current()
	switch {
	case found.reach > known:
		// Only lost nodes may have stored that round. If it is locked, it will be certified again unchanged.
		return fmt.Sprintf("waits for round %d, which the archive has leaves or other traces of, while no node has a round after %d: "+
			"start the nodes on their newest disks", found.reach, known), g.poll.locked(found.reach)
	case found.whole:
		wait = g.doubtOfArchive(found.place)
		return wait, wait != ""
	case found.err == nil:
		return "waits to read the newest round in the archive", false
	}
	// With no round on any node, only the archive can tell a new network from one that has lost every disk.
	return fmt.Sprintf("waits to read the newest round in the archive (%v)", found.err), known > 0
}

// mayBeFirstStart reports whether a node whose empty data may be new has heard nothing against that. It
// then needs no voucher, since it waits until every node has answered and the archive is seen to be empty.
func (g *Gate) mayBeFirstStart() bool {
	if g.poll == nil || g.standing != restored || g.archive != nil && g.archive.current().begun {
		return false
	}
	return g.cfg.MayBeNew && g.env.Roster().Archive != "" && g.poll.knowsNoRound() && !g.poll.warm()
}

// waived reports whether the operator has said to go on without a node, or the archive.
func (g *Gate) waived(name string) bool { return g.word.covers(name) }

// keepWaiting asks again, and looks for the operator's word.
func (g *Gate) keepWaiting() {
	g.word.look()
	if err := g.rereadData(); err != nil {
		g.env.Fail(fmt.Errorf("read the data folder: %w", err))
		return
	}
	g.poll.listened = g.env.Elapsed()-g.poll.began >= listenFor
	g.startIfFree()
	if g.poll == nil {
		return
	}
	g.poll.ask(g.standing)
	if g.logic == nil {
		loop.Broadcast(g.env, g.env.Roster().Gateways(), &wire.Status{Round: g.watch.newest.Round.Header.Round, Held: g.Held()})
	}
}

// rereadData sees the operator's word for restored data, and a disk that reads again. Once the logic runs, the rounds are its own.
func (g *Gate) rereadData() error {
	if g.logic != nil && g.standing != restored {
		return nil
	}
	if err := g.loadStanding(); err != nil || g.logic != nil {
		return err
	}
	return g.rereadStored()
}

// askOperator records what the operator's word would now cover, and reports whether the node must wait.
func (g *Gate) askOperator() (waits bool) {
	reason, waivable := g.obstacle()
	if reason != "" && (g.standing == restored || g.needsWord(g.poll)) {
		waivable = append(waivable, theVouchers)
	}
	g.word.ask(waivable)
	return reason != ""
}

// startIfFree starts the logic, unless there is an obstacle, and tells it the newest round.
func (g *Gate) startIfFree() {
	if g.askOperator() {
		return
	}
	if g.logic == nil {
		logic, err := g.cfg.Start()
		if err != nil {
			g.env.Fail(err)
			return
		}
		g.logic = logic
	}
	p := g.poll
	g.poll = nil
	g.learnNewest(p)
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
