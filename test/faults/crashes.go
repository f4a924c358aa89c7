package main

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

const (
	// noticeTime is how long a leader may take to notice that it has no quorum or no room.
	noticeTime     = 3 * time.Second
	deadlineRounds = 10
)

// stoppages are the ways to take nodes out of the network.
var stoppages = map[string]func([]*node){
	"kill": func(nodes []*node) { testnet.Kill(nodes...) },
	"pause": func(nodes []*node) {
		for _, n := range nodes {
			n.Pause()
		}
	},
	"cut": func(nodes []*node) {
		set(nodes, "link.out", fault{})
		set(nodes, "link.in", fault{})
	},
	"mute":   func(nodes []*node) { set(nodes, "link.out", fault{}) },
	"deafen": func(nodes []*node) { set(nodes, "link.in", fault{}) },
}

func init() {
	for name, stop := range stoppages {
		forEach(name, slices.Collect(maps.Keys(targets)), func(e *episode, nodes []*node) {
			stop(nodes)
			e.progress()
		})
	}
	for _, name := range []string{"kill", "pause", "cut"} {
		scenarios[name+"-three-certifiers"] = func(e *episode) { e.loseQuorum(stoppages[name]) }
	}
	maps.Copy(scenarios, map[string]scenario{
		"kill-all":                   killAll,
		"kill-all-return-a-quorum":   killAllAndReturnAQuorum,
		"kill-all-that-may-fail":     killAllThatMayFail,
		"kill-leaders-in-a-row":      killLeadersInARow,
		"kill-majority":              killMajority,
		"shard-down-past-deadline":   shardDownPastDeadline,
		"rolling-restart":            rollingRestart,
		"partition":                  partition,
		"cut-leader-from-followers":  cutLeaderFromFollowers,
		"cut-leader-from-certifiers": cutLeaderFromCertifiers,
	})
	addKillPoints()
}

// loseQuorum takes three certifiers out. Nothing may be accepted or certified until one returns.
func (e *episode) loseQuorum(stop func([]*node)) {
	lost := e.pick(3, e.Nodes("certifier"))
	e.logf("%s", names(lost))
	stop(lost)
	pause := promises.Window{From: time.Now()}
	time.Sleep(noticeTime)
	e.probes.refused(client.NoQuorum)
	e.MustRun("status", "--network", e.File())
	pause.To = time.Now()
	e.pauses = append(e.pauses, pause)

	back := lost[0]
	back.Resume()
	back.Clear("link.out")
	back.Clear("link.in")
	back.Start()
	e.progress()
}

func killAll(e *episode) {
	e.mayExpire(false, e.allShards()...)
	testnet.Kill(e.Nodes("")...)
	e.linger(time.Second)
}

// killAllAndReturnAQuorum brings back only five certifiers and a majority of each shard.
// They must wait for the rest, and go on once their operators have said so.
func killAllAndReturnAQuorum(e *episode) {
	killAll(e)
	five := e.pick(5, e.Nodes("certifier"))
	quorum := slices.Concat(five, e.checkersOf(five...), e.pick(1, e.Nodes("gateway")))
	for shard := range e.Shards() {
		quorum = append(quorum, e.pick(e.minority(shard)+1, e.Replicas(shard))...)
	}
	for _, n := range quorum {
		n.Start()
	}
	// The absent nodes may have later rounds, for all that these can tell.
	waiting := slices.DeleteFunc(slices.Clone(quorum), func(n *node) bool { return !slices.Contains(five, n) && !slices.Contains(e.Nodes("aggregator"), n) })
	e.Await("the quorum to ask for its operators' word", func() bool { return e.allSay(waiting, "resume --last-state") })
	e.throughout(snapshotWatch, "none goes on without it", func() bool { return !slices.ContainsFunc(waiting, (*node).Ready) })
	e.resume(waiting)
	e.AwaitReady(quorum...)
	e.progress()
}

// resume gives nodes their operators' word. Once enough have it, the rest may go on unasked, which is no error.
func (e *episode) resume(nodes []*node) {
	for _, n := range nodes {
		e.MustRun("resume", "--last-state", n.Dir)
	}
}

// allSay reports whether status gives each of the nodes a reason with these words.
func (e *episode) allSay(nodes []*node, words string) bool {
	var s struct {
		Nodes []struct{ Name, Detail string }
	}
	_ = json.Unmarshal([]byte(e.Run("status", "--json", "--network", e.File()).Stdout), &s) // if not, none does
	said := map[string]string{}
	for _, n := range s.Nodes {
		said[n.Name] = n.Detail
	}
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !strings.Contains(said[n.Name], words) })
}

// killAllThatMayFail kills two certifiers, a gateway and a minority of each shard, with its leader.
func killAllThatMayFail(e *episode) {
	victims := slices.Concat(targets["certifiers"](e), targets["gateway"](e))
	for shard := range e.Shards() {
		victims = append(append(victims, e.Leader(shard)), e.pick(e.minority(shard)-1, e.followers(shard))...)
	}
	e.logf("%s", names(victims))
	testnet.Kill(victims...)
	e.progress()
}

// killLeadersInARow kills each new sequencer before it can settle.
func killLeadersInARow(e *episode) {
	for range 4 {
		leader := e.Leader(0)
		e.logf("%s", leader.Name)
		leader.Kill()
		leader.Start()
		e.linger(700 * time.Millisecond)
	}
}

func killMajority(e *episode) {
	extra, shard := e.rng.IntN(2), e.anyShard()
	e.mayExpire(false, shard)
	victims := e.pick(e.minority(shard)+1+extra, e.Replicas(shard))
	e.logf("%s", names(victims))
	testnet.Kill(victims...)
	e.linger(5 * time.Second)
}

// shardDownPastDeadline stops a shard other than 0 just before it would finish a slice
// that it has not offered, so that it holds accepted spends. Rounds must go on, and those must expire.
func shardDownPastDeadline(e *episode) {
	if e.Shards() == 1 {
		e.split(func([]*node) {})
		e.progress()
	}
	shard := 1 + e.rng.IntN(e.Shards()-1)
	e.logf("shard %d", shard)
	e.mayExpire(true, shard)
	testnet.Kill(e.pick(e.minority(shard), e.followers(shard))...)
	e.progress()
	for _, replica := range e.Replicas(shard) {
		if replica.Running() {
			replica.Set("slice.withhold", testnet.Fault{})
		}
	}
	withheld := e.round() + 2 // so that a whole round's spends are accepted meanwhile
	e.Await("rounds to go without the shard's spends", func() bool { return e.round() >= withheld })
	e.KillLeaderAt(shard, "kill.before-slice", nil)
	testnet.Kill(e.Replicas(shard)...)
	back := e.round() + deadlineRounds + 2
	e.Await("rounds to go on without the shard", func() bool { return e.round() >= back })
	e.probes.lookUp()
}

func rollingRestart(e *episode) {
	all := e.Nodes("")
	for _, n := range e.pick(len(all), all) {
		n.Stop()
		e.restart(n)
	}
}

// partition cuts the network in two at random, in both directions or in one.
func partition(e *episode) {
	all := e.Nodes("")
	side := e.pick(1+e.rng.IntN(len(all)-1), all)
	rest, oneWay := all[len(side):], e.coin()
	e.logf("%s; one way: %v", names(side), oneWay)
	withCommittee := side // if neither has five certifiers, no round uses up a deadline
	if len(without(e.Nodes("certifier"), side...)) > 3 {
		withCommittee = rest
	}
	e.mayExpire(false, e.lackingAMajority(withCommittee)...)
	separate(side, rest)
	if !oneWay {
		separate(rest, side)
	}
	time.Sleep(2 * time.Second)
	e.linger(4 * time.Second)
}

// cutLeaderFromFollowers leaves a leader with gateways and certifiers, but with
// a tail that its successor will overwrite.
func cutLeaderFromFollowers(e *episode) {
	shard := e.anyShard()
	e.cutApart([]*node{e.Leader(shard)}, e.followers(shard))
}

func cutLeaderFromCertifiers(e *episode) {
	e.cutApart(targets["leader"](e), e.pick(3+e.rng.IntN(5), e.Nodes("certifier")))
}

func (e *episode) cutApart(a, b []*node) {
	e.logf("%s from %s", names(a), names(b))
	separate(a, b)
	separate(b, a)
	e.progress()
}

func addKillPoints() {
	// The victim comes back at once, or only after the others have moved on.
	afterDeath := func(e *episode, victim *node) {
		e.logf("%s died", victim.Name)
		if e.coin() {
			e.progress()
		}
	}
	for _, step := range []string{"closed", "sealed", "proposed", "prepared", "marked", "committing", "certified", "announced"} {
		scenarios["die-sequencer-"+step] = func(e *episode) { afterDeath(e, e.KillAt(e.Sequencer(), "sequencer.kill."+step, nil)) }
	}
	scenarios["die-sequencer-opened"] = func(e *episode) {
		afterDeath(e, e.KillAt(e.Sequencer(), "sequencer.kill.opened", func(n *node) { n.Set("sequencer.fail", fault{Times: 1}) }))
	}
	anyReplica := []string{"before-round-stored", "before-commit", "after-commit", "after-flush"}
	for _, step := range append([]string{"after-propose", "before-accepted", "before-slice", "after-slice"}, anyReplica...) {
		scenarios["die-leader-"+step] = func(e *episode) { afterDeath(e, e.KillLeaderAt(e.anyShard(), "kill."+step, nil)) }
	}
	dieAt := func(point string) func(*episode, []*node) {
		return func(e *episode, nodes []*node) {
			e.dieAt(nodes, point, fault{})
			afterDeath(e, nodes[0])
		}
	}
	for _, step := range anyReplica {
		forEach("die-"+step, []string{"follower"}, dieAt("kill."+step))
	}
	for _, step := range []string{"before-sync", "after-sync"} {
		forEach("die-"+step, []string{"certifiers"}, dieAt("certifier.kill."+step))
	}
}

// dieAt sets a control that must end each node.
func (e *episode) dieAt(nodes []*node, control string, f fault) {
	for _, n := range nodes {
		n.MayDie()
		n.Set(control, f)
	}
	for _, n := range nodes {
		n.AwaitExit()
	}
}
