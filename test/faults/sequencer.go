package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

const (
	// stallLimit is how late the loss of the sequencer, or of any one shard of three or more, may make a round.
	stallLimit = 2 * time.Second
	// stallWatch is for how long after a fault the rounds are timed.
	stallWatch = 5 * time.Second
)

func init() {
	for name, stop := range stoppages {
		scenarios[name+"-sequencer"] = func(e *episode) { e.hinderSequencer(func(n *node) { stop([]*node{n}) }) }
	}
	for name, ways := range map[string][]string{"cut-from": {"in", "out"}, "deaf-to": {"in"}, "mute-to": {"out"}} {
		scenarios["sequencer-"+name+"-three-seats"] = func(e *episode) { e.hinderSequencer(cutting(ways, e.pick(3, e.Nodes("certifier")))) }
	}
	scenarios["sequencer-on-a-slow-link"] = func(e *episode) {
		slow := e.Sequencer()
		e.timeRounds(func() { slow.Set("link.slow", fault{Duration: "400ms"}) })
		if e.Sequencer() == slow {
			e.Fatalf("%s still has the lease", slow.Name)
		}
	}
	scenarios["sequencers-duel"] = sequencersDuel
	scenarios["lose-each-shard"] = loseEachShard
}

func (e *episode) hinderSequencer(hinder func(*node)) {
	sequencer := e.Sequencer()
	e.logf("%s", sequencer.Name)
	e.roundsGoOn(func() { hinder(sequencer) })
	e.progress()
}

func (e *episode) roundsGoOn(strike func()) {
	if late := e.timeRounds(strike); late > stallLimit {
		e.Fatalf("a round was %v late", late)
	}
}

// timeRounds returns how much longer than a round's length a client waited for one, at worst, from a fault to stallWatch after it.
func (e *episode) timeRounds(strike func()) (late time.Duration) {
	c := e.probes.connect(e.probes.network.Gateways, e.Patience)
	defer c.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var mu sync.Mutex
	var sightings []time.Time
	go c.WatchRounds(ctx, e.round()+1, func(proof.Checkpoint) error { //nolint:errcheck // if it fails, so does the wait for rounds
		mu.Lock()
		defer mu.Unlock()
		sightings = append(sightings, time.Now())
		return nil
	})
	awaitRound := func(after time.Time) (seen []time.Time) {
		e.Await("a client to see a round", func() bool {
			mu.Lock()
			defer mu.Unlock()
			seen = slices.Clone(sightings)
			return slices.ContainsFunc(seen, after.Before)
		})
		return seen
	}
	round := e.probes.network.RoundLength
	first := len(awaitRound(time.Time{}))
	e.linger(round)
	strike()
	seen := awaitRound(time.Now().Add(stallWatch))
	for i := first; i < len(seen); i++ {
		late = max(late, seen[i].Sub(seen[i-1])-round)
	}
	e.logf("the latest round was %v late", late.Round(time.Millisecond))
	return late
}

// sequencersDuel freezes one sequencer after another for about a lease, beside two liars, so that each wakes while the next takes over.
func sequencersDuel(e *episode) {
	e.corruptTwoCertifiers()
	for range 8 {
		frozen := e.Sequencer()
		frozen.Pause()
		time.Sleep(500 * time.Millisecond)
		e.linger(700 * time.Millisecond)
		frozen.Resume()
		e.linger(time.Second)
	}
	e.progress()
}

// loseEachShard destroys and recovers three or more shards in turn.
func loseEachShard(e *episode) {
	for e.Shards() < 3 {
		e.split(func([]*node) {})
	}
	for _, shard := range e.rng.Perm(e.Shards()) {
		e.heal()
		e.startArchive()
		e.logf("%s is the sequencer", e.Sequencer().Name)
		e.roundsGoOn(func() { e.loseLogs([]int{shard}) })
		e.recoverShards([]int{shard}, func() {})
	}
}
