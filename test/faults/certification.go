package main

import (
	"maps"
	"slices"
	"time"
)

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"certification-slow":          func(e *episode) { e.misbehave("sequencer.slow", fault{Times: 4, Duration: "3s"}) },
		"certification-times-out":     func(e *episode) { e.misbehave("sequencer.slow", fault{Times: 1, Duration: "5s"}) },
		"certification-fails":         func(e *episode) { e.misbehave("sequencer.fail", fault{Times: 1 + e.rng.IntN(3)}) },
		"certificate-lost":            func(e *episode) { e.misbehave("sequencer.lose", fault{Times: 1}) },
		"certification-keeps-failing": keepFailing,
		"requeue":                     requeue,
		"lie-slice-far-cut":           signFarCut,
		"lie-two-roots": func(e *episode) {
			e.corruptTwoCertifiers()
			e.misbehave("sequencer.two-roots", fault{Times: 1})
		},
		"clock-jump-sequencer": func(e *episode) { e.jumpClocks(e.Nodes("aggregator"), e.coin()) },
		"clock-jump-all-back":  func(e *episode) { e.jumpClocks(e.Nodes("certifier"), false) },
	})
	forEach("clock-jump", []string{"certifiers"}, func(e *episode, nodes []*node) { e.jumpClocks(nodes, e.coin()) })
	for lie, f := range map[string]fault{"sign-anything": {}, "garbage": {}, "silent": {}, "slow": {Duration: "2s"}} {
		forEach("lie-"+lie, []string{"certifiers"}, func(e *episode, nodes []*node) {
			set(nodes, "certifier."+lie, f)
			nodes[0].AwaitFired("certifier." + lie)
			e.progress()
			if e.coin() { // a new ballot gives them more to lie about
				e.Sequencer().Kill()
				e.progress()
			}
		})
	}
	for _, lie := range []string{"unsigned", "rewrite", "delete"} {
		scenarios["lie-slice-"+lie] = func(e *episode) { e.lieInSlices(e.anyShard(), "slice."+lie) }
	}
}

// misbehave sets a control on the sequencer. Rounds must go on in spite of it.
func (e *episode) misbehave(control string, f fault) {
	sequencer := e.Sequencer()
	e.logf("%s", sequencer.Name)
	sequencer.Set(control, f)
	sequencer.AwaitFired(control)
	e.progress()
}

// keepFailing fails every attempt of whichever replica leads, three times over, for
// longer than ten rounds would take. No round passes, so no spend may expire.
func keepFailing(e *episode) {
	for _, late := range []string{"0s", "1s", "2.8s"} {
		set(e.Nodes("aggregator"), "sequencer.slow", fault{Duration: late})
		set(e.Nodes("aggregator"), "sequencer.fail", fault{})
		time.Sleep((deadlineRounds + 2) * time.Second)
		if !slices.ContainsFunc(e.Nodes("aggregator"), func(n *node) bool { return n.Faults()["sequencer.fail"].Fired > 0 }) {
			e.Fatalf("no attempt failed")
		}
		for _, n := range e.Nodes("aggregator") {
			n.Clear("sequencer.fail")
			n.Clear("sequencer.slow")
		}
		e.linger(2 * time.Second)
	}
}

// requeue drops at least two rounds' worth of spends: 300,000 at --rate 150000.
// The check then shows that each was certified once, by its deadline.
func requeue(e *episode) {
	e.probes.certify(false)
	requeued := e.FailSpeculating()
	e.logf("%d spends were re-queued", requeued)
	e.requeued = append(e.requeued, requeued)
}

func (e *episode) corruptTwoCertifiers() {
	liars := targets["certifiers"](e)
	e.logf("%s sign anything", names(liars))
	set(liars, "certifier.sign-anything", fault{})
}

// lieInSlices has a leader lie for a while, with two certifiers on its side.
// Progress assumes honest aggregators, so spends may expire.
func (e *episode) lieInSlices(shard int, control string) {
	e.mayExpire(false, shard)
	e.corruptTwoCertifiers()
	e.Await("a leader to lie", func() bool { // the lead may move before it has a slice to lie in
		liar := e.Leader(shard)
		if _, armed := liar.Faults()[control]; !armed {
			e.logf("%s", liar.Name)
			liar.Set(control, fault{})
		}
		return liar.Faults()[control].Fired > 0
	})
	time.Sleep(time.Second)
	e.linger(2 * time.Second)
}

// signFarCut has a leader sign a cut that its log does not reach. That may stop its
// own shard, but a recovery must bring it back with all that was certified.
func signFarCut(e *episode) {
	e.startArchive()
	shard := []int{e.anyShard()}
	e.lieInSlices(shard[0], "slice.far-cut")
	e.loseLogs(shard)
	e.recoverShards(shard, func() {})
}

func (e *episode) jumpClocks(nodes []*node, forward bool) {
	offset := time.Duration(1+e.rng.IntN(48)) * time.Hour
	if !forward {
		offset = -offset
	}
	e.logf("%s by %v", names(nodes), offset)
	set(nodes, "clock.offset", fault{Duration: offset.String()})
	e.progress()
	e.progress()
}
