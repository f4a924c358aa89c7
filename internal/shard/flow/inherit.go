package flow

import "time"

// switchOutage is a switch of programs, with the cold caches and new connections that follow it.
const switchOutage = 2 * time.Second

// Inherit starts the gauges of a program that has just taken over a shard with this throughput.
// With none, the usual traffic and its backlog would look like a flood.
func (g *Gauges) Inherit(throughput float64, round, now time.Duration) {
	g.throughput, g.lasting = throughput, throughput
	g.NoteOutage(switchOutage, round, now)
}
