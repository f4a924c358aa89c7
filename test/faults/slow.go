package main

import (
	"maps"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

// These faults stop nothing, but make every slice late. They last until a spend
// that was accepted after they began has passed its deadline, as none may expire.
func init() {
	late := fault{Duration: "600ms"}
	maps.Copy(scenarios, map[string]scenario{
		"slow-committee": func(e *episode) {
			set(e.Nodes("certifier"), "certifier.slow", late)
			e.outlastDeadline()
		},
		"slow-fifth-beside-dead": func(e *episode) {
			three := e.pick(3, e.Nodes("certifier"))
			e.logf("%s", names(three))
			set(three[:1], "certifier.slow", late)
			testnet.Kill(three[1:]...)
			e.outlastDeadline()
		},
		"slow-fifth-beside-liars": func(e *episode) {
			three := e.pick(3, e.Nodes("certifier"))
			e.logf("%s", names(three))
			set(three[:1], "certifier.slow", late)
			set(three[1:], "certifier.garbage", fault{})
			e.outlastDeadline()
		},
		"slow-disk-shard": func(e *episode) {
			replicas := e.Replicas(e.Shards() - 1)
			e.logf("%s", names(replicas))
			set(replicas, "disk.slow", fault{Duration: "100ms"})
			e.outlastDeadline()
		},
		"stutter-leader": func(e *episode) {
			leader := e.Leader(e.Shards() - 1)
			e.logf("%s", leader.Name)
			end := e.round() + 2*deadlineRounds
			e.Await("rounds to go on", func() bool {
				leader.Pause()
				time.Sleep(400 * time.Millisecond)
				leader.Resume()
				e.linger(200 * time.Millisecond)
				return e.round() >= end
			})
		},
	})
}

func (e *episode) outlastDeadline() {
	end := e.round() + 2*deadlineRounds
	e.Await("rounds to go on", func() bool { return e.round() >= end })
	e.progress()
}
