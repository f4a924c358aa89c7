package main

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

// maxShards keeps a network within its block of ports, and its shards within reach of the probes.
const maxShards = 5

// loggedAfterLoss is how long spends are known to be accepted after a quorum is lost. --strict allows no time.
const loggedAfterLoss = 1500 * time.Millisecond

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"split":              func(e *episode) { e.split(func([]*node) {}) },
		"split-and-kill":     func(e *episode) { e.split(e.killDuringChange) },
		"move":               func(e *episode) { e.move(func([]*node) {}) },
		"move-and-kill":      func(e *episode) { e.move(e.killDuringChange) },
		"grow":               func(e *episode) { e.grow(func([]*node) {}) },
		"grow-and-kill":      func(e *episode) { e.grow(e.killDuringChange) },
		"replace-certifier":  replaceCertifier,
		"replace-and-cancel": cancelStalledReplacement,
		"rotate-operator":    func(e *episode) { e.rotate(nil) },
		"rotate-and-kill":    func(e *episode) { e.rotate(append(e.pick(2, e.Nodes("certifier")), e.Leader(e.anyShard()))) },
	})
}

// change runs an operator's command, and starts the nodes that it writes.
// meanwhile gets them once all of the expected number are started.
func (e *episode) change(expected int, meanwhile func(joined []*node), args ...string) {
	e.logf("%s", strings.Join(args, " "))
	job := e.Go(append(args, "--dir", e.Folder())...)
	var joined []*node
	e.Await("the new nodes' folders", func() bool {
		done := job.Done()
		joined = append(joined, e.Adopt()...)
		return len(joined) == expected || done
	})
	if len(joined) == expected {
		meanwhile(joined)
	}
	e.Await("the command to end", job.Done)
	e.Adopt() // learners have their replicas' names now
	if out := job.Wait(); out.Code != 0 {
		e.Fatalf("keelstone %s exited with %d: %s", args[0], out.Code, out.Stderr)
	}
}

func (e *episode) split(meanwhile func([]*node)) {
	if e.Shards() >= maxShards {
		e.move(meanwhile)
		return
	}
	e.change(e.replicas, meanwhile, "split", "--shard", strconv.Itoa(e.rng.IntN(e.Shards())), "--replicas", strconv.Itoa(e.replicas))
}

// grow adds two replicas to a shard that has not grown yet.
func (e *episode) grow(meanwhile func([]*node)) {
	shard := e.anyShard()
	if len(e.Replicas(shard)) > e.replicas {
		e.move(meanwhile)
		return
	}
	e.change(2, meanwhile, "grow", "--shard", strconv.Itoa(shard), "--replicas", strconv.Itoa(e.replicas+2))
}

func (e *episode) move(meanwhile func([]*node)) {
	old := e.pick(1, e.Nodes("aggregator"))[0]
	old.MayDie()
	e.change(1, meanwhile, "move", "--node", old.Name)
}

// killDuringChange crashes a new node and any old replica, a few times.
func (e *episode) killDuringChange(joined []*node) {
	e.mayExpire(false)
	for range 3 {
		e.linger(time.Second)
		victims := append(e.pick(1, without(e.Nodes("aggregator"), joined...)), e.pick(1, joined)[0])
		e.logf("killing %s", names(victims))
		e.noteDown(e.lackingAMajority(without(e.Nodes("aggregator"), slices.Concat(victims, joined)...))...)
		testnet.Kill(victims...)
		for _, n := range victims {
			n.Start()
		}
	}
}

// beginReplacement has a seat's key shut out, and its successor's folder written.
func (e *episode) beginReplacement(seat int) *testnet.Job {
	e.logf("certifier replace --seat %d", seat)
	e.Nodes("certifier")[seat].MayDie()
	replace := e.Go("certifier", "replace", "--dir", e.Folder(), "--seat", strconv.Itoa(seat))
	e.ApproveNewcomer(replace, seat)
	return replace
}

func replaceCertifier(e *episode) {
	replace := e.beginReplacement(e.rng.IntN(7))
	if newcomer := e.AwaitNewcomer(); e.checkers {
		e.approveCheckers(newcomer, e.checkersOf(newcomer)...)
	}
	e.Await("the command to end", replace.Done)
	if out := replace.Wait(); out.Code != 0 {
		e.Fatalf("keelstone certifier replace exited with %d: %s", out.Code, out.Stderr)
	}
}

// cancelStalledReplacement has two certifiers fail beside a seat whose newcomer never starts, so
// that rounds stop. Once one is back, calling the replacement off must let the rounds do without the other.
func cancelStalledReplacement(e *episode) {
	number := e.rng.IntN(7)
	sitting := e.Nodes("certifier")[number]
	replace := e.beginReplacement(number)
	e.Await("the newcomer's folder", func() bool { return strings.Contains(replace.Stdout.String(), "wrote ") })
	replace.Interrupt()
	others := e.pick(2, without(e.Nodes("certifier"), sitting))
	e.logf("%s is being replaced, and %s fail", sitting.Name, names(others))
	testnet.Kill(others...)
	pause := promises.Window{From: time.Now()}
	if !e.strict {
		pause.From = pause.From.Add(loggedAfterLoss)
	}
	time.Sleep(noticeTime)
	e.probes.refused(client.NoQuorum)
	pause.To = time.Now()
	e.pauses = append(e.pauses, pause)
	e.healNodes(others[:1])
	e.MustRun("certifier", "replace", "--dir", e.Folder(), "--seat", strconv.Itoa(number), "--cancel")
	sitting.AwaitExit()
	sitting.Start()
	e.AwaitReady(sitting)
	testnet.Kill(others[0])
	e.progress()
}

// rotate replaces the operator's keys, while victims crash and miss it. The new keys must then move a replica.
func (e *episode) rotate(victims []*node) {
	e.change(0, func([]*node) {
		e.linger(200 * time.Millisecond)
		e.logf("killing %s", names(victims))
		testnet.Kill(victims...)
	}, "operator", "rotate")
	e.progress()
	e.healNodes(victims)
	e.move(func([]*node) {})
}
